package analysis

import (
	"context"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/subset"
)

// maxJudgedRecords limits the candidates of one search, which every shard receives.
const maxJudgedRecords = 256

// readRangeVerdicts returns the verdict of each of flows, which have records in current. A verdict expires with its
// record, so the flow's first record in current is then judged instead. It is safe for concurrent use.
func (r *reader) readRangeVerdicts(
	ctx context.Context, flows []registry.Flow, current model.TimeRange,
) ([]records.FlowVerdict, error) {
	verdicts, err := r.ReadVerdicts(ctx, flows)
	if err != nil || !r.State.AllowsFormat(model.FormatVersion6) {
		return verdicts, err
	}
	var expired []int
	for index, verdict := range verdicts {
		if verdict.IsAbsent {
			expired = append(expired, index)
		}
	}
	for indexes := range slices.Chunk(expired, maxJudgedRecords) {
		keys := make([]registry.RecordKey, len(indexes))
		for position, index := range indexes {
			keys[position] = getFirstKey(&flows[index], current)
		}
		matches, err := r.findContainers(ctx, keys)
		if err != nil {
			return nil, err
		}
		for position, match := range matches {
			if match.IsFound() {
				verdicts[indexes[position]] = records.FlowVerdict{Novelty: registry.SubsetFlow, SubsetOf: match.Fingerprint}
			}
		}
	}
	return verdicts, nil
}

// findContainers returns the smallest retained shape that contains each record of keys.
func (r *reader) findContainers(ctx context.Context, keys []registry.RecordKey) ([]subset.Match, error) {
	candidates, err := r.readCandidates(ctx, keys)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	best := make([]subset.Match, len(candidates))
	return best, r.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		matches, err := r.Registry.FindContainers(ctx, shard, candidates)
		mutex.Lock()
		defer mutex.Unlock()
		subset.MergeMatches(best, matches)
		return err
	})
}

// readCandidates moves the start of an unsealed record before the unsealed buckets, for which a search would wait.
func (r *reader) readCandidates(ctx context.Context, keys []registry.RecordKey) ([]subset.Candidate, error) {
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err != nil {
		return nil, err
	}
	stored, err := r.LookUpRecords(ctx, keys, registry.WithoutCounts)
	if err != nil {
		return nil, err
	}
	var shapes shape.Decoder
	candidates := make([]subset.Candidate, len(stored))
	sealedTo := slices.Min(append(summary.UnsealedStarts, summary.SealedTo))
	for index, record := range stored {
		flow, err := shapes.Decode(record.Shape)
		if err != nil {
			return nil, err
		}
		start := record.Representative.Start
		rules := r.State.Identity.GetRules(start)
		labels, err := r.countKeys(ctx, record, flow, rules)
		if err != nil {
			return nil, err
		}
		candidates[index] = subset.NewCandidate(record.Key.Fingerprint, min(start, sealedTo-1), flow, labels, rules)
	}
	return candidates, nil
}

// countKeys reads the representative of record if flow, its shape, is truncated.
func (r *reader) countKeys(
	ctx context.Context, record *registry.Record, flow *shape.Shape, rules *model.IdentityRules,
) ([]shape.KeyCount, error) {
	if !flow.IsTruncated() {
		return flow.CountKeys(), nil
	}
	var counter shape.KeyCounter
	defer r.FreeMemory(getBuilderMemory(record))
	if err := r.loadSpans(ctx, record, rules, counter.AddSpans); err != nil {
		return nil, err
	}
	return counter.CountKeys(), nil
}
