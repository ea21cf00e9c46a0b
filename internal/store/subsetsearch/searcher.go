// Package subsetsearch searches the shape indexes of all shards for the containers of never-seen flows.
//
// A search first waits until every shard has the earlier records, and then sends each its candidates. That takes two
// calls of every shard, however few candidates it has, so the shards that a node leads search together.
package subsetsearch

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/subset"
)

const (
	// maxConcurrentSearches bounds the copies of the candidates that are in transit.
	maxConcurrentSearches = 4
	maxConcurrentWaits    = 32
	// A combined search takes no further shard's candidates once it has maxCombinedTokens, of 8 bytes each.
	maxCombinedTokens = 128 << 10
)

// Shards reaches the shards that any node leads. registry.Client implements it.
type Shards interface {
	WaitForRecords(ctx context.Context, shard model.Shard, start model.Time) (storedTo model.Time, err error)
	FindContainers(ctx context.Context, shard model.Shard, candidates []subset.Candidate) ([]subset.Match, error)
}

// Result has the candidates that opened before StoredTo, and the best match of each.
type Result struct {
	StoredTo   model.Time
	Candidates []subset.Candidate
	Matches    []subset.Match
}

// containerSearch is one call of FindMatches.
type containerSearch struct {
	Result
	lifetime    context.Context
	oldestStart model.Time
	finished    chan error
}

// Searcher serves the shards that one node leads.
type Searcher struct {
	shards   Shards
	settings model.Settings
	searches chan *containerSearch
	// pending belongs to Run.
	pending []*containerSearch
}

// New returns a Searcher, which needs Run.
func New(shards Shards, settings model.Settings) *Searcher {
	return &Searcher{shards: shards, settings: settings, searches: make(chan *containerSearch, settings.ShardCount)}
}

// FindMatches consumes candidates. It waits until the result has at least the oldest.
func (r *Searcher) FindMatches(ctx context.Context, candidates []subset.Candidate) (Result, error) {
	if len(candidates) == 0 {
		return Result{StoredTo: math.MaxInt64}, nil
	}
	search := &containerSearch{lifetime: ctx, oldestStart: math.MaxInt64, finished: make(chan error, 1)}
	search.Candidates = candidates
	for index := range search.Candidates {
		search.oldestStart = min(search.oldestStart, search.Candidates[index].Start)
	}
	for searches := r.searches; ; searches = nil {
		select {
		case searches <- search:
		case err := <-search.finished:
			return search.Result, err
		case <-ctx.Done():
			return Result{}, ctx.Err()
		}
	}
}

// Run serves FindMatches until ctx ends.
func (r *Searcher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		r.pending = slices.DeleteFunc(r.pending, func(search *containerSearch) bool { return search.lifetime.Err() != nil })
		if len(r.pending) > 0 {
			r.runRound(ctx)
			continue
		}
		select {
		case search := <-r.searches:
			r.pending = append(r.pending, search)
		case <-ctx.Done():
		}
	}
}

// runRound finishes the oldest pending search, and the others that need no further wait.
func (r *Searcher) runRound(ctx context.Context) {
	oldest := slices.MinFunc(r.pending,
		func(a, b *containerSearch) int { return cmp.Compare(a.oldestStart, b.oldestStart) })
	storedTo, isInterrupted, err := r.waitForEarlierRecords(oldest)
	if isInterrupted {
		return
	}
	if err != nil {
		r.pending = slices.DeleteFunc(r.pending, func(search *containerSearch) bool { return search == oldest })
		oldest.finished <- err
		return
	}
	for ready := r.takeReady(storedTo); len(ready) > 0; ready = r.takeReady(storedTo) {
		var candidates []subset.Candidate
		for _, search := range ready {
			candidates = append(candidates, search.Candidates...)
		}
		matches, err := r.findContainers(ctx, candidates)
		for _, search := range ready {
			search.Matches, matches = matches[:len(search.Candidates)], matches[len(search.Candidates):]
			search.finished <- err
		}
	}
}

// waitForEarlierRecords returns a window start after oldest.oldestStart, before which all shards have every record. It
// is interrupted by a search from an earlier interval, which a large trace between the two must not delay.
func (r *Searcher) waitForEarlierRecords(oldest *containerSearch) (storedTo model.Time, isInterrupted bool, err error) {
	ctx, cancel := context.WithCancel(oldest.lifetime)
	defer cancel()
	ends, finished := make([]model.Time, r.settings.ShardCount), notify.NewSignal()
	go func() {
		defer finished.NotifyOne()
		err = r.callShards(ctx, maxConcurrentWaits, func(ctx context.Context, shard model.Shard) (err error) {
			ends[shard], err = r.shards.WaitForRecords(ctx, shard, oldest.oldestStart)
			return err
		})
	}()
	for {
		select {
		case <-finished:
			return slices.Min(ends), isInterrupted, err
		case search := <-r.searches:
			r.pending = append(r.pending, search)
			if search.oldestStart < r.settings.GetInterval(oldest.oldestStart).From {
				isInterrupted = true
				cancel()
			}
		}
	}
}

// takeReady removes the searches that have candidates before storedTo, and returns them with only those.
func (r *Searcher) takeReady(storedTo model.Time) (ready []*containerSearch) {
	for len(r.searches) > 0 {
		r.pending = append(r.pending, <-r.searches)
	}
	tokenCount := 0
	r.pending = slices.DeleteFunc(r.pending, func(search *containerSearch) bool {
		if search.oldestStart >= storedTo || tokenCount >= maxCombinedTokens {
			return false
		}
		search.Candidates = slices.DeleteFunc(search.Candidates, func(c subset.Candidate) bool { return c.Start >= storedTo })
		for index := range search.Candidates {
			tokenCount += len(search.Candidates[index].Tokens)
		}
		search.StoredTo, ready = storedTo, append(ready, search)
		return true
	})
	return ready
}

// findContainers returns the best match in all shards for each of candidates.
func (r *Searcher) findContainers(ctx context.Context, candidates []subset.Candidate) ([]subset.Match, error) {
	var mutex sync.Mutex
	best := make([]subset.Match, len(candidates))
	err := r.callShards(ctx, maxConcurrentSearches, func(ctx context.Context, shard model.Shard) error {
		matches, err := r.shards.FindContainers(ctx, shard, candidates)
		mutex.Lock()
		defer mutex.Unlock()
		subset.MergeMatches(best, matches)
		return err
	})
	return best, err
}

// callShards runs call for every shard. It starts with a random one, so that the nodes do not all call one shard at the
// same time.
func (r *Searcher) callShards(
	ctx context.Context, concurrency int, call func(context.Context, model.Shard) error,
) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	first := rand.N(r.settings.ShardCount)
	for offset := range r.settings.ShardCount {
		calls.Go(func() error { return call(ctx, model.Shard((first+offset)%r.settings.ShardCount)) })
	}
	return calls.Wait()
}
