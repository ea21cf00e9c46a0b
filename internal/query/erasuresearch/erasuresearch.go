// Package erasuresearch records in an erasure the selected windows that have late spans (model.LateSearch).
//
// A filter can match only a window or only one of its late spans, and must then erase both. They are in different
// places and are released at different times, and a shard sees only one of them. So two searches compare them while
// both exist: one follows the late spans in the logs (logs.go), which the owners of their partitions read
// (partitions.go), and one visits the stored windows whose late spans are pinned or archived (store.go).
//
// One member runs each. Their results only accumulate, so two at once do no harm, and a successor continues from the
// metadata.
package erasuresearch

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/query"
)

const (
	// concurrentWindowCount is the number of windows that one search reads at a time.
	concurrentWindowCount = 8
	checkTimeout          = time.Minute
	commitTimeout         = 10 * time.Second
	retryDelay            = time.Second
)

// Config holds the dependencies of Run.
type Config struct {
	query.Clients
	Node      model.NodeID
	View      state.View
	Queries   *query.Handler
	Transport *transport.Transport
	// Commit adds updates to the metadata, and returns once View has the result.
	Commit func(ctx context.Context, updates []model.ErasureProgress) error
	Logger *slog.Logger
}

// Run returns nil after ctx ends.
func Run(ctx context.Context, config Config) error {
	checker := &partitionChecker{Config: config}
	checkMethod.Handle(config.Transport, checker.handleCheck)
	var searches sync.WaitGroup
	searches.Go(func() {
		isPending := func(e *model.Erasure) bool { return e.Search != nil && e.Search.CheckedTo < e.Search.End }
		runRounds(ctx, config, isPending, isFirstLiveMember, new(logSearch).runRound, checker.forgetWindows)
	})
	isPending := func(e *model.Erasure) bool { return e.Search != nil && !e.Search.HasCheckedStore }
	runRounds(ctx, config, isPending, isStoreSearcher, searchStore, func() {})
	searches.Wait()
	return nil
}

// runRounds calls run while this node satisfies isSearcher and an erasure satisfies isPending. It calls finish for
// each state in which none does.
func runRounds(
	ctx context.Context, config Config, isPending func(*model.Erasure) bool,
	isSearcher func(*state.State, model.NodeID) bool, run func(context.Context, *round) error, finish func(),
) {
	for ctx.Err() == nil {
		current, changed := config.View.WatchState()
		hasWork := slices.ContainsFunc(current.Erasures.ListErasures(), isPending)
		if !hasWork {
			finish()
		}
		if !hasWork || !isSearcher(current, config.Node) {
			_ = notify.Wait(ctx, changed) // The loop checks ctx.
		} else if err := run(ctx, newRound(config, current, isPending)); err != nil && ctx.Err() == nil {
			config.Logger.Warn("an erasure's search of late spans will be repeated", "error", err)
			_ = host.Sleep(ctx, retryDelay) // The loop checks ctx.
		}
	}
}

func isFirstLiveMember(current *state.State, node model.NodeID) bool {
	members := current.ListMembers()
	index := slices.IndexFunc(members, (*state.Member).IsLive)
	return index >= 0 && members[index].Process.Node == node
}

// isStoreSearcher prefers the archive's coordinator, which can read the archive if any member can.
func isStoreSearcher(current *state.State, node model.NodeID) bool {
	if archive := current.Archive; archive.IsEnabled() && len(archive.Nodes) > 0 && current.IsLive(archive.Nodes[0]) {
		return archive.Nodes[0] == node
	}
	return isFirstLiveMember(current, node)
}

// round is one step of a search, for all erasures that need it.
type round struct {
	Config
	current *state.State
	// erasures is in ascending order, and set has the same ones.
	erasures []*model.Erasure
	set      *erasure.Set

	// windowCount counts the calls of addWindow.
	windowCount atomic.Int64

	mutex sync.Mutex
	// updates is indexed by the number of the erasure.
	updates map[uint64]*model.ErasureProgress
}

func newRound(config Config, current *state.State, isIncluded func(*model.Erasure) bool) *round {
	r := &round{Config: config, current: current, updates: map[uint64]*model.ErasureProgress{}}
	for _, e := range current.Erasures.ListErasures() {
		if isIncluded(e) {
			r.erasures = append(r.erasures, e)
		}
	}
	r.set = erasure.NewSet(r.erasures)
	return r
}

// matcher reports whether erasures select a window.
type matcher func(ctx context.Context, request *query.Request, erasures *erasure.Set) (bool, error)

// findErasure returns the first of r.erasures for which match is true, or nil.
func (r *round) findErasure(ctx context.Context, match matcher) (*model.Erasure, error) {
	var err error
	isMatch := func(erasures *erasure.Set) (result bool) {
		if err == nil {
			err = r.Queries.RunRequest(ctx, func(ctx context.Context, request *query.Request) (err error) {
				result, err = match(ctx, request, erasures)
				return err
			})
		}
		return result
	}
	if !isMatch(r.set) {
		return nil, err
	}
	index := sort.Search(len(r.erasures)-1, func(index int) bool { return isMatch(erasure.NewSet(r.erasures[:index+1])) })
	return r.erasures[index], err
}

func (r *round) addUpdate(added model.ErasureProgress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update := cmp.Or(r.updates[added.Number], &model.ErasureProgress{Number: added.Number})
	update.Search, update.Windows = update.Search.Merge(added.Search), append(update.Windows, added.Windows...)
	r.updates[added.Number] = update
}

// getFreeCount returns the number of windows that the metadata takes before it has maxCount. It may be negative.
func (r *round) getFreeCount(maxCount int) int { return maxCount - r.current.Erasures.CountWindows() }

// addWindow adds window to e, if it is among the first maxCount of r. Otherwise the reads omit its late spans once it
// is released, and the status says if a match is missing.
func (r *round) addWindow(e *model.Erasure, window model.TraceKey, maxCount int, isLateMatch bool) {
	update := model.ErasureProgress{Number: e.Number, Windows: []model.TraceKey{window}}
	if r.windowCount.Add(1) > int64(maxCount) {
		update.Windows, update.Search = nil, model.LateSearch{UncheckedBefore: window.Start + 1, HasGap: isLateMatch}
	}
	r.addUpdate(update)
}

func (r *round) listUpdates() (updates []model.ErasureProgress) {
	for _, number := range slices.Sorted(maps.Keys(r.updates)) {
		updates = append(updates, *r.updates[number])
	}
	return updates
}

// commitUpdates does nothing if there are none.
func (r *round) commitUpdates(ctx context.Context) error {
	if len(r.updates) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	return r.Commit(ctx, r.listUpdates())
}
