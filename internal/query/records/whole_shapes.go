package records

import (
	"cmp"
	"context"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// A stored shape omits the lower levels of a large flow, the ends of long strings, and the spans that a name rule
// ignores. A read that needs those takes them from the representative.

const (
	// maxWholeShapeSize is the memory from which visitWholeShapes starts another part of a trace.
	maxWholeShapeSize = 128 << 20
	// describedSpanMemory is for a span's description, its node and its label, without their strings.
	describedSpanMemory = 512
)

// omitsLabels reports whether stored, the shape of a record of bucket, may lack a label of its representative.
func (r *Reader) omitsLabels(stored *shape.Shape, bucket model.Time) bool {
	return stored.MayOmitLabels(r.State.Identity.GetRules(bucket).HasIgnoreRule())
}

// visitWholeShapes passes the shape of the representative of each of keys, which are in one shard, to visit. It has
// every label. A trace of more than about 200,000 spans gives several shapes. It is safe for concurrent use.
func (r *Reader) visitWholeShapes(
	ctx context.Context, keys []registry.RecordKey, visit func(index int, whole *shape.Shape),
) error {
	return r.VisitRebuiltShapes(ctx, keys, true, func(index int, whole *shape.Shape, _ bool) { visit(index, whole) })
}

// VisitRebuiltShapes is visitWholeShapes. Without keepsIgnored, it omits ignored spans as a stored shape does.
// isPart is true for each of several shapes of one trace.
func (r *Reader) VisitRebuiltShapes(
	ctx context.Context, keys []registry.RecordKey, keepsIgnored bool,
	visit func(index int, whole *shape.Shape, isPart bool),
) error {
	if len(keys) == 0 {
		return nil
	}
	var describer otlp.Describer
	account := readbudget.GetAccount(ctx)
	return r.Registry.VisitRepresentatives(ctx, keys, func(index int, start model.Time, trace stored.Trace) error {
		var spans []otlp.SpanDescription
		var reservedSize int64
		isPart := false
		rules := r.State.Identity.GetRules(start)
		flushSpans := func() {
			if len(spans) > 0 {
				visit(index, shape.Build(spans, rules.MaxSiblingCount), isPart)
			}
			account.Release(reservedSize)
			spans, reservedSize = nil, 0
		}
		defer flushSpans()
		return trace.VisitParts(MaxPartSize, func(part []byte) error {
			r.Gate.YieldToRequests()
			r.RecordProgress()
			if reservedSize > maxWholeShapeSize {
				isPart = true
				flushSpans()
			}
			oldCount, textSize := len(spans), 0
			err := describer.VisitSpans(part, rules, func(span *otlp.SpanDescription) {
				span.IsIgnored = span.IsIgnored && !keepsIgnored
				spans = append(spans, *span)
				textSize += len(span.Service) + len(span.Name) + len(span.Operation)
				for _, tag := range span.Tags {
					textSize += query.EntryMemory + len(tag.Value)
				}
			})
			size := int64(min(len(part), textSize) + (len(spans)-oldCount)*describedSpanMemory)
			if trace.ReadAt == nil && len(trace.Data) <= MaxPartSize {
				return err // The memory of the scan's pages covers a small trace.
			}
			if min(len(part), textSize) > otlp.MaxRequestSize {
				isPart = true
				flushSpans() // The reservation of VisitParts covers these strings, and leaves no memory for another.
				return err
			}
			if err = cmp.Or(err, account.Reserve(ctx, size)); err == nil {
				reservedSize += size
			}
			return err
		})
	})
}

// VisitWholeFlows passes each of flows to visit, with a shape that has every label of its newest representative. It
// is safe for concurrent use.
func (r *Reader) VisitWholeFlows(ctx context.Context, flows DecodedFlows, visit func(*ShapedFlow, *shape.Shape)) error {
	var omitting []*ShapedFlow
	var keys []registry.RecordKey
	for flow, stored := range flows {
		if r.omitsLabels(stored, flow.Newest.Bucket) {
			omitting, keys = append(omitting, flow), append(keys, flow.Newest)
		} else {
			visit(flow, stored)
		}
	}
	return r.visitWholeShapes(ctx, keys, func(index int, whole *shape.Shape) { visit(omitting[index], whole) })
}

// VisitCompletedShapes passes the stored shape of each of keys, as it would be without its size limit, to visit.
// thresholds has their Shape.DurationThreshold. See VisitRebuiltShapes.
func (r *Reader) VisitCompletedShapes(
	ctx context.Context, keys []registry.RecordKey, thresholds []time.Duration,
	visit func(index int, whole *shape.Shape, isPart bool),
) error {
	return r.VisitRebuiltShapes(ctx, keys, false, func(index int, whole *shape.Shape, isPart bool) {
		whole.DurationThreshold = thresholds[index]
		whole.CutStrings()
		visit(index, whole, isPart)
	})
}

// VisitCompletedFlows is VisitCompletedShapes for the selected flows, of which it reads only those with a truncated
// shape. It is safe for concurrent use.
func (r *Reader) VisitCompletedFlows(
	ctx context.Context, flows DecodedFlows, isSelected func(*ShapedFlow, *shape.Shape) bool,
	visit func(flow *ShapedFlow, whole *shape.Shape, isPart bool),
) error {
	var truncated []*ShapedFlow
	var keys []registry.RecordKey
	var thresholds []time.Duration
	for flow, stored := range flows {
		switch {
		case !isSelected(flow, stored):
		case stored.IsTruncated():
			truncated, keys = append(truncated, flow), append(keys, flow.Newest)
			thresholds = append(thresholds, stored.DurationThreshold)
		default:
			visit(flow, stored, false)
		}
	}
	return r.VisitCompletedShapes(ctx, keys, thresholds, func(index int, whole *shape.Shape, isPart bool) {
		visit(truncated[index], whole, isPart)
	})
}
