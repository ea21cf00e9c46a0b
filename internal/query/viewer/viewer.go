// Package viewer has what the routes for external trace viewers, in packages jaeger and tempo, share: the lookup of a
// trace, its adaptation to what viewers assume, and the lists of names.
package viewer

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// DefaultRange is the recent time that a route covers when a request names no range.
const DefaultRange = 24 * time.Hour

// ReadTrace reads or recovers the trace that the parameter trace_id names, with or without leading zeros. It prefers a
// window that opened in searched.
func ReadTrace(ctx context.Context, r *records.Reader, searched model.TimeRange) (*records.Trace, error) {
	var id model.TraceID
	if err := id.UnmarshalText(fmt.Appendf(nil, "%032s", r.Parameters.GetText("trace_id"))); err != nil {
		return nil, query.NewError(http.StatusBadRequest, "%v", err)
	}
	if r.Parameters.Err != nil {
		return nil, r.Parameters.Err
	}
	if searched.From == 0 && searched.To >= query.MaxTime {
		return r.ReadTrace(ctx, id, true, searched)
	}
	return r.ReadTrace(ctx, id, true, searched, model.TimeRange{To: query.MaxTime})
}

// ListResourceTags returns the tags of the record of trace, if it has one, and its state unless it is stored. The
// result is never empty.
func ListResourceTags(trace *records.Trace, settings model.Settings) (tags []otlp.Tag) {
	if trace.State != api.OpenTrace {
		tags = query.ListRecordTags(trace.Member.Record, settings)
	}
	if trace.State != api.StoredTrace {
		tags = append(tags, otlp.Tag{Key: api.TraceStateKey, Value: string(trace.State)})
	}
	return tags
}

// RetainIDRewriter is NewIDRewriter in the memory of r. The caller must call freeMemory, also after an error.
func RetainIDRewriter(
	ctx context.Context, r *query.Request, trace stored.Trace,
) (rewriter *IDRewriter, freeMemory func(), err error) {
	retainedSize := 0
	rewriter, err = NewIDRewriter(trace, records.MaxPartSize, func(size int) error {
		r.Gate.YieldToRequests()
		retainedSize += size
		return r.RetainMemory(ctx, size)
	})
	return rewriter, func() { r.FreeMemory(retainedSize) }, err
}

// FindNames returns the distinct results of getName, other than "", for the labels of the flows in the buckets that
// overlap times. Each has a record with such a label. getName must be safe for concurrent use, and read only
// the names of kind. If service is set, it must return "" for the labels of other services.
func FindNames(
	ctx context.Context, r *records.Reader, times model.TimeRange, kind registry.NameKind, service string,
	getName func(*shape.Label) string,
) (map[string]registry.RecordKey, error) {
	type nameMap = map[string]registry.RecordKey
	listNames := func(ctx context.Context, flows records.DecodedFlows) ([]nameMap, error) {
		distinct := nameMap{}
		err := r.VisitWholeFlows(ctx, flows, func(flow *records.ShapedFlow, whole *shape.Shape) {
			previous := ""
			for index := range whole.Labels {
				// Comparing a name that labels share is faster than hashing it, and it can have megabytes.
				if name := getName(&whole.Labels[index]); name != previous && name != "" {
					distinct[name], previous = flow.Newest, name
				}
			}
		})
		return []nameMap{distinct}, err
	}
	names := nameMap{}
	selection := registry.FlowSelection{
		Buckets: query.AlignToBuckets(times, r.State.Settings), Labels: shape.Filter{Service: service}, Distinct: kind,
	}
	source := func(ctx context.Context, shard model.Shard, emit func([]registry.Flow) error) error {
		return r.Registry.VisitSelectedFlows(ctx, shard, selection, emit)
	}
	selectAny := func(*registry.Flow) bool { return true }
	err := records.ScanSelectedShapes(ctx, r, source, selection.Buckets, selectAny, listNames, func(page nameMap) error {
		size := 0
		for name, record := range page {
			if _, isKnown := names[name]; !isKnown {
				names[strings.Clone(name)], size = record, size+query.EntryMemory+query.NameCopyCount*len(name)
			}
		}
		return r.RetainMemory(ctx, size)
	})
	return names, err
}
