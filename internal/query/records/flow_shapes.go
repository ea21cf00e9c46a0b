package records

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// ShapedFlow is a flow that has a Shape, and a record in a range of buckets.
type ShapedFlow struct {
	registry.Flow
	Presence
}

// newShapeSource returns the selected flows of flowSource that have a record in buckets. Its cost depends on the number
// of distinct flows, not on the number of buckets.
func (r *Reader) newShapeSource(
	flowSource query.PageSource[registry.Flow], buckets model.TimeRange, isSelected func(*registry.Flow) bool,
) query.PageSource[ShapedFlow] {
	return func(ctx context.Context, shard model.Shard, emit func([]ShapedFlow) error) error {
		return flowSource(ctx, shard, func(flows []registry.Flow) error {
			for batch := range slices.Chunk(flows, 2*LookupBatchSize) {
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
func (r *Reader) listShapedFlows(
	ctx context.Context, flows []registry.Flow, buckets model.TimeRange, isSelected func(*registry.Flow) bool,
) ([]ShapedFlow, error) {
	page := make([]ShapedFlow, 0, len(flows))
	var missingKeys []registry.RecordKey
	var missingIndexes []int
	for index := range flows {
		flow := ShapedFlow{flows[index], r.GetPresence(&flows[index], buckets)}
		if flow.BucketCount == 0 || !isSelected(&flows[index]) {
			continue
		}
		// The records of one flow can differ in their ignored spans.
		if flow.Shape == nil || r.State.Identity.GetRules(flow.Newest.Bucket).HasIgnoreRule() {
			missingKeys, missingIndexes = append(missingKeys, flow.Newest), append(missingIndexes, len(page))
		}
		page = append(page, flow)
	}
	records, err := r.LookUpRecords(ctx, missingKeys, registry.WithoutCounts)
	if err != nil {
		return nil, err
	}
	for position, index := range missingIndexes {
		page[index].Shape = records[position].Shape
	}
	return page, nil
}

// DecodedFlows yields flows with their shapes, whose slices are valid until the next one.
type DecodedFlows = iter.Seq2[*ShapedFlow, *shape.Shape]

// ScanShapes passes the flows that have a record in buckets to convert, in pages and on the goroutines of their shards,
// and its results to visit.
func ScanShapes[Item any](
	ctx context.Context, r *Reader, buckets model.TimeRange,
	convert func(context.Context, DecodedFlows) ([]Item, error), visit func(Item) error,
) error {
	selectAny := func(*registry.Flow) bool { return true }
	return ScanSelectedShapes(ctx, r, r.Registry.VisitFlowsWithShapes, buckets, selectAny, convert, visit)
}

// ScanSelectedShapes is ScanShapes for some flows of flowSource. isSelected runs on the goroutines of the shards.
func ScanSelectedShapes[Item any](
	ctx context.Context, r *Reader, flowSource query.PageSource[registry.Flow], buckets model.TimeRange,
	isSelected func(*registry.Flow) bool,
	convert func(context.Context, DecodedFlows) ([]Item, error), visit func(Item) error,
) error {
	convertPage := func(ctx context.Context, page []ShapedFlow) ([]Item, error) {
		var decodeError error
		items, err := convert(ctx, func(yield func(*ShapedFlow, *shape.Shape) bool) {
			var decoder shape.Decoder
			for index := range page {
				r.Gate.YieldToRequests()
				decoded, err := decoder.Decode(page[index].Shape)
				decodeError = err
				if err != nil || !yield(&page[index], decoded) {
					return
				}
			}
		})
		return items, cmp.Or(decodeError, err)
	}
	source := query.ConvertPages(r.newShapeSource(flowSource, buckets, isSelected), convertPage)
	return query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, visit)
}
