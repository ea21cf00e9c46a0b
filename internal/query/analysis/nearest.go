package analysis

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// nearestFlowRange is the time before a flow's first and its newest bucket in which its nearest flow is sought.
const nearestFlowRange = 24 * time.Hour

type nearestCandidate struct {
	key        registry.RecordKey
	lowerBound registry.FlowCosts
}

// nearestSearch reads the record of a candidate only if its counts could make it the nearest flow.
type nearestSearch struct {
	*reader
	query       registry.NearestQuery
	targetShape *shape.Shape
	nearest     registry.NearestRecord
	// keys and lowerBounds describe the candidates whose records have not been read.
	keys        []registry.RecordKey
	lowerBounds []registry.FlowCosts
}

// findNearestFlow returns the newest record of the flow with the lowest registry.FlowCosts, or nil.
func (r *reader) findNearestFlow(
	ctx context.Context, target records.FlowRecord, targetShape *shape.Shape,
) (*registry.Record, error) {
	search := &nearestSearch{reader: r, targetShape: targetShape, query: registry.NearestQuery{
		Fingerprint: target.Flow.Fingerprint, FirstSeen: target.Flow.FirstSeen, Shape: target.Record.Shape,
		IsAlwaysFailing: target.Record.Counts.IsAlwaysFailing(),
	}}
	for _, last := range slices.Compact([]model.Time{target.Flow.Runs[0].From, target.Record.Key.Bucket}) {
		buckets := model.TimeRange{From: max(last.Add(-nearestFlowRange), search.query.Buckets.To), To: last + 1}
		search.query.Buckets = query.AlignToBuckets(buckets, r.State.Settings)
		if err := search.scanCandidates(ctx); err != nil {
			return nil, err
		}
	}
	err := search.compareCandidates(ctx)
	return search.nearest.Record, err
}

func (s *nearestSearch) scanCandidates(ctx context.Context) error {
	source := func(ctx context.Context, shard model.Shard, emit func([]registry.Flow) error) error {
		return s.Registry.VisitNearFlows(ctx, shard, &s.query, emit)
	}
	addCandidate := func(candidate nearestCandidate) error { return s.addCandidate(ctx, candidate) }
	return records.ScanSelectedShapes(
		ctx, &s.Reader, source, s.query.Buckets, s.query.IsCandidate, s.listCandidates, addCandidate)
}

// listCandidates is safe for concurrent use.
func (s *nearestSearch) listCandidates(
	_ context.Context, flows records.DecodedFlows,
) (candidates []nearestCandidate, _ error) {
	meter := s.query.NewCostMeter(s.targetShape)
	for flow, decoded := range flows {
		if lowerBound, isRelated := meter.ComputeLowerBound(flow.Presence, flow.FirstSeen, decoded); isRelated {
			candidates = append(candidates, nearestCandidate{flow.Newest, lowerBound})
		}
	}
	return candidates, nil
}

func (s *nearestSearch) addCandidate(ctx context.Context, candidate nearestCandidate) error {
	if s.nearest.MayImprove(candidate.lowerBound) {
		s.keys, s.lowerBounds = append(s.keys, candidate.key), append(s.lowerBounds, candidate.lowerBound)
	}
	if len(s.keys) < records.LookupBatchSize/4 {
		return nil
	}
	return s.compareCandidates(ctx)
}

func (s *nearestSearch) compareCandidates(ctx context.Context) error {
	keys, lowerBounds := s.keys, s.lowerBounds
	s.keys, s.lowerBounds = keys[:0], lowerBounds[:0]
	return s.VisitKeys(ctx, keys, registry.HeaderOnly, func(record *registry.Record) error {
		s.nearest.OfferRecord(&s.query, record, lowerBounds[0])
		lowerBounds = lowerBounds[1:]
		return nil
	})
}
