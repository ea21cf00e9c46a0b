// Package erasuresearch records in an erasure the selected windows that have late spans (model.LateSearch).
//
// A filter can match only a window or only one of its late spans, and must then erase both. They are in different
// places and are released at different times, and a shard sees only one of them. So two searches compare them while
// both exist: one follows the late spans in the logs (logs.go), and one visits the stored windows whose late spans are
// pinned or archived (store.go).
//
// The first live member runs both. Their results only accumulate, so two at once do no harm, and a successor continues
// from the metadata.
package erasuresearch

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/query"
)

const (
	// concurrentWindowCount is the number of windows that one search reads at a time.
	concurrentWindowCount = 8
	commitTimeout         = 10 * time.Second
	retryDelay            = time.Second
)

// Config holds the dependencies of Run.
type Config struct {
	query.Clients
	Node    model.NodeID
	View    state.View
	Queries *query.Handler
	// Commit adds updates to the metadata, and returns once View has the result.
	Commit func(ctx context.Context, updates []model.ErasureProgress) error
	Logger *slog.Logger
}

// Run returns nil after ctx ends.
func Run(ctx context.Context, config Config) error {
	var searches sync.WaitGroup
	logs := new(logSearch)
	searches.Go(func() {
		runRounds(ctx, config, func(search *model.LateSearch) bool { return search.CheckedTo < search.End }, logs.runRound)
	})
	runRounds(ctx, config, func(search *model.LateSearch) bool { return !search.HasCheckedStore }, searchStore)
	searches.Wait()
	return nil
}

// runRounds calls run whenever this node is the first live member, and an erasure satisfies isPending.
func runRounds(
	ctx context.Context, config Config, isPending func(*model.LateSearch) bool, run func(context.Context, *round) error,
) {
	for ctx.Err() == nil {
		current, changed := config.View.WatchState()
		var pending []*model.Erasure
		for _, e := range current.Erasures.ListErasures() {
			if e.Search != nil && isPending(e.Search) {
				pending = append(pending, e)
			}
		}
		if len(pending) == 0 || !isFirstLiveMember(current, config.Node) {
			_ = notify.Wait(ctx, changed) // The loop checks ctx.
			continue
		}
		r := &round{
			Config: config, current: current, erasures: pending, set: erasure.NewSet(pending),
			updates: map[uint64]*model.ErasureProgress{},
		}
		if err := run(ctx, r); err != nil && ctx.Err() == nil {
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

// round is one step of a search, for all erasures that need it.
type round struct {
	Config
	current *state.State
	// erasures is in ascending order, and set has the same ones.
	erasures []*model.Erasure
	set      *erasure.Set

	mutex sync.Mutex
	// updates is indexed by the number of the erasure. windowCount is the number of their windows.
	updates     map[uint64]*model.ErasureProgress
	windowCount int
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

// updateErasure calls update with the pending addition to e.
func (r *round) updateErasure(e *model.Erasure, update func(*model.ErasureProgress)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.updates[e.Number] == nil {
		r.updates[e.Number] = &model.ErasureProgress{Number: e.Number}
	}
	update(r.updates[e.Number])
}

// addWindow adds window to e while the metadata has fewer than maxCount. Beyond that, the reads omit its late spans
// once it is released, and the status says if a match is missing.
func (r *round) addWindow(e *model.Erasure, window model.TraceKey, maxCount int, isLateMatch bool) {
	r.updateErasure(e, func(update *model.ErasureProgress) {
		if r.current.Erasures.CountWindows()+r.windowCount < maxCount {
			update.Windows = append(update.Windows, window)
			r.windowCount++
			return
		}
		update.Search.UncheckedBefore = max(update.Search.UncheckedBefore, window.Start+1)
		update.Search.HasGap = update.Search.HasGap || isLateMatch
	})
}

// commitUpdates does nothing if there are none.
func (r *round) commitUpdates(ctx context.Context) error {
	var updates []model.ErasureProgress
	for _, number := range slices.Sorted(maps.Keys(r.updates)) {
		updates = append(updates, *r.updates[number])
	}
	if len(updates) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	return r.Commit(ctx, updates)
}
