package query

import (
	"context"
	"math"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// nearestFlowRange is the time before a flow's first bucket in which its nearest flow is sought.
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

// nearestSearch reads the record of a candidate only if its counts could make it the nearest flow.
type nearestSearch struct {
	*reader
	isTargetFailing bool
	nearest         *registry.Record
	lowestCosts     flowCosts
	// keys and lowerBounds describe the candidates whose records have not been read.
	keys        []registry.RecordKey
	lowerBounds []flowCosts
}

// findNearestFlow returns the announced flow at the least distance from target, the most frequent on a
// tie, or nil. If target fails, the flows of its root operation that succeed precede all others, because
// a failing baseline would hide the failure. Then flows first seen before target precede those that
// appeared with it.
func (r *reader) findNearestFlow(
	ctx context.Context, target flowRecord, targetShape *shape.Shape,
) (*registry.Record, error) {
	first := r.state.Settings.GetBucket(target.flow.Runs[0].From)
	buckets := alignToBuckets(model.TimeRange{From: first.From.Add(-nearestFlowRange), To: first.To}, r.state.Settings)
	meter, targetRoot := shape.NewDistanceMeter(targetShape), targetShape.GetRoot()
	search := &nearestSearch{reader: r, isTargetFailing: isAlwaysFailing(target.record), lowestCosts: flowCosts{math.MaxInt}}
	err := r.scanShapes(ctx, buckets, func(candidate shapedFlow, candidateShape *shape.Shape) error {
		if !candidate.IsAnnounced || candidate.Fingerprint == target.flow.Fingerprint {
			return nil
		}
		distance, isRelated := meter.MeasureDistance(candidateShape)
		if !isRelated {
			return nil
		}
		costs := flowCosts{distanceCost: distance, bucketCountCost: -candidate.bucketCount, traceCountCost: math.MinInt}
		root := candidateShape.GetRoot()
		if search.isTargetFailing && (root.Service != targetRoot.Service || root.Name != targetRoot.Name) {
			costs[failureCost] = 1
		}
		if candidate.FirstSeen >= target.flow.FirstSeen {
			costs[noveltyCost] = 1
		}
		return search.addCandidate(ctx, candidate.newest, costs)
	})
	if err == nil {
		err = search.compareCandidates(ctx)
	}
	return search.nearest, err
}

func (s *nearestSearch) addCandidate(ctx context.Context, key registry.RecordKey, lowerBound flowCosts) error {
	if slices.Compare(lowerBound[:], s.lowestCosts[:]) > 0 {
		return nil
	}
	if s.keys, s.lowerBounds = append(s.keys, key), append(s.lowerBounds, lowerBound); len(s.keys) < lookupBatchSize/4 {
		return nil
	}
	return s.compareCandidates(ctx)
}

func (s *nearestSearch) compareCandidates(ctx context.Context) error {
	keys, lowerBounds := s.keys, s.lowerBounds
	s.keys, s.lowerBounds = keys[:0], lowerBounds[:0]
	return s.visitKeys(ctx, keys, registry.HeaderOnly, func(record *registry.Record) error {
		costs := lowerBounds[0]
		lowerBounds, costs[traceCountCost] = lowerBounds[1:], -int(record.Counts.TraceCount)
		if s.isTargetFailing && isAlwaysFailing(record) {
			costs[failureCost] = 1
		}
		if slices.Compare(costs[:], s.lowestCosts[:]) < 0 {
			s.nearest, s.lowestCosts = record, costs
		}
		return nil
	})
}

func isAlwaysFailing(record *registry.Record) bool {
	return record.Counts.ErrorCount > 0 && record.Counts.ErrorCount == record.Counts.TraceCount
}
