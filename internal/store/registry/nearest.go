package registry

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// The indexes of FlowCosts, in order of precedence.
const (
	failureCost = iota
	noveltyCost
	distanceCost
	bucketCountCost
	traceCountCost
	costCount
)

// FlowCosts are lowest for the announced flow at the least distance from a target, the most frequent on a tie. If the
// target fails, the flows of its root operation that succeed precede all others, because a failing baseline would hide
// the failure. Then flows first seen before the target precede those that appeared with it.
type FlowCosts [costCount]int

// NearestQuery seeks the flow with the lowest FlowCosts among those that have a record in Buckets.
type NearestQuery struct {
	Buckets model.TimeRange
	// The other fields describe the target.
	Fingerprint     model.Fingerprint
	FirstSeen       model.Time
	Shape           []byte
	IsAlwaysFailing bool
}

// IsAlwaysFailing reports whether every trace has an error.
func (c *Counts) IsAlwaysFailing() bool { return c.ErrorCount > 0 && c.ErrorCount == c.TraceCount }

// IsCandidate reports whether flow can be the result of q.
func (q *NearestQuery) IsCandidate(flow *Flow) bool {
	return flow.IsAnnounced && flow.Fingerprint != q.Fingerprint
}

// CostMeter computes lower bounds of FlowCosts. It is not safe for concurrent use.
type CostMeter struct {
	query      *NearestQuery
	distances  *shape.DistanceMeter
	targetRoot shape.Label
}

// NewCostMeter takes the decoded q.Shape, to whose slices it does not refer.
func (q *NearestQuery) NewCostMeter(target *shape.Shape) *CostMeter {
	return &CostMeter{query: q, distances: shape.NewDistanceMeter(target), targetRoot: target.GetRoot()}
}

// ComputeLowerBound returns the costs of flow without those that depend on its counts, unless it is unrelated.
func (m *CostMeter) ComputeLowerBound(
	flow FlowPresence, firstSeen model.Time, decoded *shape.Shape,
) (costs FlowCosts, isRelated bool) {
	distance, isRelated := m.distances.MeasureDistance(decoded)
	costs = FlowCosts{distanceCost: distance, bucketCountCost: -flow.BucketCount, traceCountCost: math.MinInt}
	root := decoded.GetRoot()
	if m.query.IsAlwaysFailing && (root.Service != m.targetRoot.Service || root.Name != m.targetRoot.Name) {
		costs[failureCost] = 1
	}
	if firstSeen >= m.query.FirstSeen {
		costs[noveltyCost] = 1
	}
	return costs, isRelated
}

// NearestRecord is the best record so far. The zero value has none.
type NearestRecord struct {
	Record *Record
	costs  FlowCosts
}

// MayImprove reports whether a flow with lowerBound can replace n.Record.
func (n *NearestRecord) MayImprove(lowerBound FlowCosts) bool {
	return n.Record == nil || slices.Compare(lowerBound[:], n.costs[:]) < 0
}

// OfferRecord takes the newest record of a flow, with its counts and its lower bound costs.
func (n *NearestRecord) OfferRecord(q *NearestQuery, record *Record, costs FlowCosts) {
	costs[traceCountCost] = -int(record.Counts.TraceCount)
	if q.IsAlwaysFailing && record.Counts.IsAlwaysFailing() {
		costs[failureCost] = 1
	}
	if n.MayImprove(costs) || costs == n.costs && record.Key.Fingerprint.Compare(n.Record.Key.Fingerprint) < 0 {
		n.Record, n.costs = record, costs
	}
}

// VisitNearFlows is VisitFlowsWithShapes for a superset of the result of query.
func (c *Client) VisitNearFlows(
	ctx context.Context, shard model.Shard, query *NearestQuery, visit func([]Flow) error,
) error {
	rows := newFlowScan(newKey(flowTable), true)
	rows.Nearest = query
	return c.visitFlowRows(ctx, shard, rows, visit)
}

// listNearestFlow returns the nearest flow of one page.
func (s *Snapshot) listNearestFlow(rows scan) page[flowPage] {
	query, meter := rows.Nearest, rows.Nearest.NewCostMeter(s.decodeShape(rows.Nearest.Shape))
	type candidate struct {
		key        RecordKey
		lowerBound FlowCosts
	}
	var candidates []candidate
	addCandidate := func(flow FlowPresence, firstSeen model.Time, encoded []byte) {
		if !meter.distances.MayBeRelated(encoded) {
			return
		}
		if lowerBound, isRelated := meter.ComputeLowerBound(flow, firstSeen, s.decodeShape(encoded)); isRelated {
			candidates = append(candidates, candidate{flow.Newest, lowerBound})
		}
	}
	next := s.visitFlowShapes(rows, query.Buckets, query.IsCandidate, addCandidate)
	slices.SortFunc(candidates, func(a, b candidate) int { return slices.Compare(a.lowerBound[:], b.lowerBound[:]) })
	var nearest NearestRecord
	for ; len(candidates) > 0 && nearest.MayImprove(candidates[0].lowerBound); candidates = candidates[1:] {
		record := &Record{Key: candidates[0].key}
		s.lookUpCounts([]*Record{record})
		nearest.OfferRecord(query, record, candidates[0].lowerBound)
	}
	if nearest.Record == nil {
		return page[flowPage]{Next: next}
	}
	result := s.listFlows(newFlowScan(newKey(flowTable).addID(nearest.Record.Key.Fingerprint), true))
	result.Next = next
	return result
}
