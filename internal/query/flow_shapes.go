package query

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// shapedFlow is a flow that has a Shape, and a record in a range of buckets.
type shapedFlow struct {
	registry.Flow
	presence
}

// newShapeSource returns the flows that have a record in buckets. Its cost depends on the number of distinct flows, not on
// the number of buckets.
func (r *reader) newShapeSource(buckets model.TimeRange) pageSource[shapedFlow] {
	return func(ctx context.Context, shard model.Shard, emit func([]shapedFlow) error) error {
		return r.Registry.VisitFlowsWithShapes(ctx, shard, func(flows []registry.Flow) error {
			for batch := range slices.Chunk(flows, 2*lookupBatchSize) {
				page, err := r.listShapedFlows(ctx, batch, buckets)
				if err == nil {
					err = emit(page)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// listShapedFlows takes the shapes that the flow table lacks from the newest records. It is safe for concurrent use.
func (r *reader) listShapedFlows(
	ctx context.Context, flows []registry.Flow, buckets model.TimeRange,
) ([]shapedFlow, error) {
	page := make([]shapedFlow, 0, len(flows))
	var missingKeys []registry.RecordKey
	var missingIndexes []int
	for index := range flows {
		flow := shapedFlow{flows[index], r.getPresence(&flows[index], buckets)}
		if flow.bucketCount == 0 {
			continue
		}
		if flow.Shape == nil {
			missingKeys, missingIndexes = append(missingKeys, flow.newest), append(missingIndexes, len(page))
		}
		page = append(page, flow)
	}
	records, err := r.lookUpRecords(ctx, missingKeys, registry.WithoutCounts)
	if err != nil {
		return nil, err
	}
	for position, index := range missingIndexes {
		page[index].Shape = records[position].Shape
	}
	return page, nil
}

// scanShapes passes each flow that has a record in buckets to visit, with its shape, which is valid during the call.
func (r *reader) scanShapes(
	ctx context.Context, buckets model.TimeRange, visit func(shapedFlow, *shape.Shape) error,
) error {
	return scanShards(ctx, r, scanConcurrency, r.newShapeSource(buckets), func(flow shapedFlow) error {
		decoded, err := r.decoder.Decode(flow.Shape)
		if err != nil {
			return err
		}
		return visit(flow, decoded)
	})
}
