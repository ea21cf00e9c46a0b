package materialize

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

// A search calls every shard twice, however few candidates it has. So the shards that a node leads search together.

const (
	// maxConcurrentSearches bounds the copies of the candidates that are in transit.
	maxConcurrentSearches = 4
	maxConcurrentWaits    = 32
	// A combined search takes no further shard's candidates once it has maxCombinedTokens, of 8 bytes each.
	maxCombinedTokens = 128 << 10
)

// containerSearch is one shard's part of a search.
type containerSearch struct {
	lifetime    context.Context
	oldestStart model.Time
	// The search removes the candidates that opened at or after storedTo, and finds the best match of each other one.
	candidates []subset.Candidate
	storedTo   model.Time
	matches    []subset.Match
	result     chan error
}

// submitSearch returns when search has finished for at least its oldest candidate.
func (s *Service) submitSearch(search *containerSearch) error {
	if len(search.candidates) == 0 {
		return nil
	}
	search.oldestStart, search.result = math.MaxInt64, make(chan error, 1)
	for index := range search.candidates {
		search.oldestStart = min(search.oldestStart, search.candidates[index].Start)
	}
	for searches := s.searches; ; searches = nil {
		select {
		case searches <- search:
		case err := <-search.result:
			return err
		case <-search.lifetime.Done():
			return search.lifetime.Err()
		}
	}
}

// searcher is the state of runSearches.
type searcher struct {
	*Service
	pending []*containerSearch
}

// runSearches serves submitSearch until ctx ends.
func (s *Service) runSearches(ctx context.Context) {
	for r := (&searcher{Service: s}); ctx.Err() == nil; {
		r.pending = slices.DeleteFunc(r.pending, func(search *containerSearch) bool { return search.lifetime.Err() != nil })
		if len(r.pending) > 0 {
			r.runRound(ctx)
			continue
		}
		select {
		case search := <-s.searches:
			r.pending = append(r.pending, search)
		case <-ctx.Done():
		}
	}
}

// runRound finishes the oldest pending search, and the others that need no further wait.
func (r *searcher) runRound(ctx context.Context) {
	oldest := slices.MinFunc(r.pending, func(a, b *containerSearch) int { return cmp.Compare(a.oldestStart, b.oldestStart) })
	storedTo, isInterrupted, err := r.waitForEarlierRecords(oldest)
	if isInterrupted {
		return
	}
	if err != nil {
		r.pending = slices.DeleteFunc(r.pending, func(search *containerSearch) bool { return search == oldest })
		oldest.result <- err
		return
	}
	for ready := r.takeReady(storedTo); len(ready) > 0; ready = r.takeReady(storedTo) {
		var candidates []subset.Candidate
		for _, search := range ready {
			candidates = append(candidates, search.candidates...)
		}
		matches, err := r.findContainers(ctx, candidates)
		for _, search := range ready {
			search.matches, matches = matches[:len(search.candidates)], matches[len(search.candidates):]
			search.result <- err
		}
	}
}

// waitForEarlierRecords returns a window start after oldest.oldestStart, before which all shards have every record. It
// is interrupted by a search from an earlier interval, which a large trace between the two must not delay.
func (r *searcher) waitForEarlierRecords(oldest *containerSearch) (storedTo model.Time, isInterrupted bool, err error) {
	ctx, cancel := context.WithCancel(oldest.lifetime)
	defer cancel()
	ends, finished := make([]model.Time, r.settings.ShardCount), notify.NewSignal()
	go func() {
		defer finished.NotifyOne()
		err = r.callShards(ctx, maxConcurrentWaits, func(ctx context.Context, shard model.Shard) (err error) {
			ends[shard], err = r.config.Shards.WaitForRecords(ctx, shard, oldest.oldestStart)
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

// takeReady removes pending or submitted searches that have candidates before storedTo, and returns them with only those.
func (r *searcher) takeReady(storedTo model.Time) (ready []*containerSearch) {
	for len(r.searches) > 0 {
		r.pending = append(r.pending, <-r.searches)
	}
	tokenCount := 0
	r.pending = slices.DeleteFunc(r.pending, func(search *containerSearch) bool {
		if search.oldestStart >= storedTo || tokenCount >= maxCombinedTokens {
			return false
		}
		search.candidates = slices.DeleteFunc(search.candidates, func(c subset.Candidate) bool { return c.Start >= storedTo })
		for index := range search.candidates {
			tokenCount += len(search.candidates[index].Tokens)
		}
		search.storedTo, ready = storedTo, append(ready, search)
		return true
	})
	return ready
}

// findContainers returns the best match in all shards for each of candidates.
func (s *Service) findContainers(ctx context.Context, candidates []subset.Candidate) ([]subset.Match, error) {
	var mutex sync.Mutex
	best := make([]subset.Match, len(candidates))
	err := s.callShards(ctx, maxConcurrentSearches, func(ctx context.Context, shard model.Shard) error {
		matches, err := s.config.Shards.FindContainers(ctx, shard, candidates)
		mutex.Lock()
		defer mutex.Unlock()
		subset.MergeMatches(best, matches)
		return err
	})
	return best, err
}

// callShards runs call for every shard. It starts with a random one, so that the nodes do not all call one shard at the
// same time.
func (s *Service) callShards(ctx context.Context, concurrency int, call func(context.Context, model.Shard) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	first := rand.N(s.settings.ShardCount)
	for offset := range s.settings.ShardCount {
		calls.Go(func() error { return call(ctx, model.Shard((first+offset)%s.settings.ShardCount)) })
	}
	return calls.Wait()
}
