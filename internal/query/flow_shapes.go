package query

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// shapedFlow is a flow that has a Shape, and a record in a range of buckets.
type shapedFlow struct {
	registry.Flow
	presence
}

// newShapeSource returns the selected flows that have a record in buckets. Its cost depends on the number of distinct
// flows, not on the number of buckets.
func (r *reader) newShapeSource(buckets model.TimeRange, isSelected func(*registry.Flow) bool) pageSource[shapedFlow] {
	return func(ctx context.Context, shard model.Shard, emit func([]shapedFlow) error) error {
		return r.Registry.VisitFlowsWithShapes(ctx, shard, func(flows []registry.Flow) error {
			for batch := range slices.Chunk(flows, 2*lookupBatchSize) {
				page, err := r.listShapedFlows(ctx, batch, buckets, isSelected)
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
	ctx context.Context, flows []registry.Flow, buckets model.TimeRange, isSelected func(*registry.Flow) bool,
) ([]shapedFlow, error) {
	page := make([]shapedFlow, 0, len(flows))
	var missingKeys []registry.RecordKey
	var missingIndexes []int
	for index := range flows {
		flow := shapedFlow{flows[index], r.getPresence(&flows[index], buckets)}
		if flow.bucketCount == 0 || !isSelected(&flows[index]) {
			continue
		}
		// The records of one flow can differ in their ignored spans.
		if flow.Shape == nil || hasIgnoreRule(r.state.Identity.GetRules(flow.newest.Bucket)) {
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

// decodedFlows yields flows with their shapes, whose slices are valid until the next one.
type decodedFlows = iter.Seq2[*shapedFlow, *shape.Shape]

// scanShapes passes the flows that have a record in buckets to convert, in pages and on the goroutines of their shards,
// and its results to visit.
func scanShapes[Item any](
	ctx context.Context, r *reader, buckets model.TimeRange,
	convert func(context.Context, decodedFlows) ([]Item, error), visit func(Item) error,
) error {
	return scanSelectedShapes(ctx, r, buckets, func(*registry.Flow) bool { return true }, convert, visit)
}

// scanSelectedShapes is scanShapes for some flows. isSelected runs on the goroutines of the shards.
func scanSelectedShapes[Item any](
	ctx context.Context, r *reader, buckets model.TimeRange, isSelected func(*registry.Flow) bool,
	convert func(context.Context, decodedFlows) ([]Item, error), visit func(Item) error,
) error {
	convertPage := func(ctx context.Context, page []shapedFlow) ([]Item, error) {
		var decodeError error
		items, err := convert(ctx, func(yield func(*shapedFlow, *shape.Shape) bool) {
			var decoder shape.Decoder
			for index := range page {
				r.handler.config.Gate.YieldToRequests()
				decoded, err := decoder.Decode(page[index].Shape)
				if decodeError = err; err != nil || !yield(&page[index], decoded) {
					return
				}
			}
		})
		return items, cmp.Or(decodeError, err)
	}
	return scanShards(ctx, r, unorderedScan, convertPages(r.newShapeSource(buckets, isSelected), convertPage), visit)
}
