package materialize

import (
	"context"
	"fmt"

	"flowdedup/internal/store/registry"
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
	found, err := w.searcher.FindMatches(ctx, set.Candidates)
	if err != nil {
		return err
	}
	candidates, matches := found.Candidates, found.Matches
	judgement, subsetCount := registry.Judgement{Finished: set.ListFinished(found.StoredTo)}, 0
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
