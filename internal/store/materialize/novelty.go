package materialize

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/subset"
)

const (
	// maxConcurrentSearches bounds the copies of one shard's candidates that are in transit.
	maxConcurrentSearches = 4
	maxConcurrentWaits    = 32
)

// runShapeIndex divides Config.ShapeIndexBudget among the shards that this node leads.
func (w *worker) runShapeIndex(ctx context.Context) error {
	return w.shard.RunShapeIndex(ctx, registry.IndexConfig{
		GetBudget: func() int { return int(w.config.ShapeIndexBudget / int64(w.ledShardCount.Load())) },
		Disk:      w.config.Disk, Gate: w.config.Gate,
		ScratchPath: w.config.Disk.PathJoin(w.config.ScratchDirectory, fmt.Sprint("shapes-", w.shardID)),
	})
}

// runNovelty decides for the first record of each flow whether it is new or a subset, until an error occurs.
func (w *worker) runNovelty(ctx context.Context) error {
	for {
		set, err := w.shard.WaitForCandidates(ctx)
		if err == nil {
			err = w.judgeCandidates(ctx, set)
		}
		if err != nil {
			return err
		}
	}
}

// judgeCandidates commits the verdicts on the oldest candidate of set, and on the others that need no further wait.
func (w *worker) judgeCandidates(ctx context.Context, set *registry.CandidateSet) error {
	storedTo, err := w.waitForEarlierRecords(ctx, set.Candidates)
	if err != nil {
		return err
	}
	candidates := slices.DeleteFunc(set.Candidates, func(c subset.Candidate) bool { return c.Start >= storedTo })
	matches, err := w.findContainers(ctx, candidates)
	if err != nil {
		return err
	}
	judgement, subsetCount := registry.Judgement{Finished: set.ListFinished(storedTo)}, 0
	for index, candidate := range candidates {
		bucket := w.settings.GetBucket(candidate.Start).From
		verdict := registry.Verdict{Record: registry.RecordKey{Bucket: bucket, Fingerprint: candidate.Fingerprint}}
		if matches[index].IsFound() {
			verdict.SubsetOf, subsetCount = &matches[index].Fingerprint, subsetCount+1
		}
		judgement.Verdicts = append(judgement.Verdicts, verdict)
	}
	if err := w.markLimitedSubsets(ctx, judgement.Verdicts, candidates, matches); err != nil {
		return err
	}
	if err := w.shard.CommitJudgement(ctx, judgement); err != nil {
		return err
	}
	w.newFlows.Add(float64(len(candidates) - subsetCount))
	w.subsetFlows.Add(float64(subsetCount))
	return nil
}

// waitForEarlierRecords returns a window start before which all shards have every record. It is after the start of the
// oldest of candidates.
func (w *worker) waitForEarlierRecords(ctx context.Context, candidates []subset.Candidate) (model.Time, error) {
	oldest := model.Time(math.MaxInt64)
	if len(candidates) == 0 {
		return oldest, nil
	}
	for index := range candidates {
		oldest = min(oldest, candidates[index].Start)
	}
	ends := make([]model.Time, w.settings.ShardCount)
	err := w.callShards(ctx, maxConcurrentWaits, func(ctx context.Context, shard model.Shard) (err error) {
		ends[shard], err = w.config.Shards.WaitForRecords(ctx, shard, oldest)
		return err
	})
	return slices.Min(ends), err
}

// findContainers returns the best match in all shards for each of candidates.
func (w *worker) findContainers(ctx context.Context, candidates []subset.Candidate) ([]subset.Match, error) {
	var mutex sync.Mutex
	best := make([]subset.Match, len(candidates))
	err := w.callShards(ctx, maxConcurrentSearches, func(ctx context.Context, shard model.Shard) error {
		matches, err := w.config.Shards.FindContainers(ctx, shard, candidates)
		mutex.Lock()
		defer mutex.Unlock()
		subset.MergeMatches(best, matches)
		return err
	})
	return best, err
}

// callShards runs call for every shard. It starts with the worker's own, so that the workers do not all call one shard
// at the same time.
func (w *worker) callShards(ctx context.Context, concurrency int, call func(context.Context, model.Shard) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	for offset := range w.settings.ShardCount {
		calls.Go(func() error { return call(ctx, model.Shard((int(w.shardID)+offset)%w.settings.ShardCount)) })
	}
	return calls.Wait()
}
