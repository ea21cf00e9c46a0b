package analysis

import (
	"context"
	"math"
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

// The indexes of flowCosts, in order of precedence.
const (
	failureCost = iota
	noveltyCost
	distanceCost
	bucketCountCost
	traceCountCost
	costCount
)

type flowCosts [costCount]int

// nearestCandidate has the costs of a flow without those that depend on its counts.
type nearestCandidate struct {
	key        registry.RecordKey
	lowerBound flowCosts
}

// nearestSearch reads the record of a candidate only if its counts could make it the nearest flow.
type nearestSearch struct {
	*reader
	target      records.FlowRecord
	targetShape *shape.Shape
	nearest     *registry.Record
	lowestCosts flowCosts
	// keys and lowerBounds describe the candidates whose records have not been read.
	keys        []registry.RecordKey
	lowerBounds []flowCosts
}

// findNearestFlow returns the announced flow at the least distance from target, the most frequent on a
// tie, or nil. If target fails, the flows of its root operation that succeed precede all others, because
// a failing baseline would hide the failure. Then flows first seen before target precede those that
// appeared with it.
func (r *reader) findNearestFlow(
	ctx context.Context, target records.FlowRecord, targetShape *shape.Shape,
) (*registry.Record, error) {
	search := &nearestSearch{reader: r, target: target, targetShape: targetShape, lowestCosts: flowCosts{math.MaxInt}}
	var buckets model.TimeRange
	for _, last := range slices.Compact([]model.Time{target.Flow.Runs[0].From, target.Record.Key.Bucket}) {
		buckets = model.TimeRange{From: max(last.Add(-nearestFlowRange), buckets.To), To: last + 1}
		buckets = query.AlignToBuckets(buckets, r.State.Settings)
		if err := records.ScanShapes(ctx, &r.Reader, buckets, search.listCandidates, func(candidate nearestCandidate) error {
			return search.addCandidate(ctx, candidate)
		}); err != nil {
			return nil, err
		}
	}
	err := search.compareCandidates(ctx)
	return search.nearest, err
}

// listCandidates is safe for concurrent use.
func (s *nearestSearch) listCandidates(
	_ context.Context, flows records.DecodedFlows,
) (candidates []nearestCandidate, _ error) {
	meter, targetRoot := shape.NewDistanceMeter(s.targetShape), s.targetShape.GetRoot()
	for flow, decoded := range flows {
		if !flow.IsAnnounced || flow.Fingerprint == s.target.Flow.Fingerprint {
			continue
		}
		distance, isRelated := meter.MeasureDistance(decoded)
		if !isRelated {
			continue
		}
		costs := flowCosts{distanceCost: distance, bucketCountCost: -flow.BucketCount, traceCountCost: math.MinInt}
		root := decoded.GetRoot()
		if isAlwaysFailing(s.target.Record) && (root.Service != targetRoot.Service || root.Name != targetRoot.Name) {
			costs[failureCost] = 1
		}
		if flow.FirstSeen >= s.target.Flow.FirstSeen {
			costs[noveltyCost] = 1
		}
		candidates = append(candidates, nearestCandidate{flow.Newest, costs})
	}
	return candidates, nil
}

func (s *nearestSearch) addCandidate(ctx context.Context, candidate nearestCandidate) error {
	if slices.Compare(candidate.lowerBound[:], s.lowestCosts[:]) < 0 {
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
		costs := lowerBounds[0]
		lowerBounds, costs[traceCountCost] = lowerBounds[1:], -int(record.Counts.TraceCount)
		if isAlwaysFailing(s.target.Record) && isAlwaysFailing(record) {
			costs[failureCost] = 1
		}
		order := slices.Compare(costs[:], s.lowestCosts[:])
		if order < 0 || order == 0 && record.Key.Fingerprint.Compare(s.nearest.Key.Fingerprint) < 0 {
			s.nearest, s.lowestCosts = record, costs
		}
		return nil
	})
}

func isAlwaysFailing(record *registry.Record) bool {
	return record.Counts.ErrorCount > 0 && record.Counts.ErrorCount == record.Counts.TraceCount
}
