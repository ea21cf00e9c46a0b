package jaeger

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/viewer"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// listRecentNames returns the distinct results of getName, other than "", for the labels of recent flows.
func (r *reader) listRecentNames(
	ctx context.Context, kind registry.NameKind, service string, getName func(*shape.Label) string,
) ([]string, error) {
	times := model.TimeRange{From: r.GetTime().Add(-viewer.DefaultRange), To: query.MaxTime}
	names, err := viewer.FindNames(ctx, &r.Reader, times, kind, service, getName)
	return slices.Sorted(maps.Keys(names)), err
}

func (r *reader) listServices(ctx context.Context) ([]string, error) {
	return r.listRecentNames(ctx, registry.ServiceNames, "", func(label *shape.Label) string { return label.Service })
}

func (r *reader) listOperations(ctx context.Context) ([]string, error) {
	service := r.Parameters.GetText("service")
	return r.listRecentNames(ctx, registry.SpanNames, service, func(label *shape.Label) string {
		if label.Service != service {
			return ""
		}
		return label.Name
	})
}

func (r *reader) getJaegerServices(ctx context.Context) (any, error) {
	names, err := r.listServices(ctx)
	return NewResponse(names...), err
}

func (r *reader) getJaegerOperations(ctx context.Context) (any, error) {
	names, err := r.listOperations(ctx)
	return NewResponse(names...), err
}

// getJaegerDependencies returns the calls between services. It estimates a flow's traces as those of
// its newest bucket times its number of buckets, which is exact for a range of one bucket.
func (r *reader) getJaegerDependencies(ctx context.Context) (any, error) {
	end := model.Time(r.Parameters.GetCount("endTs", int(r.GetTime())))
	length := model.Time(r.Parameters.GetCount("lookback", int(viewer.DefaultRange.Milliseconds())))
	if r.Parameters.Err != nil {
		return nil, r.Parameters.Err
	}
	buckets := query.AlignToBuckets(model.TimeRange{From: max(end-length, 0), To: end}, r.State.Settings)
	return records.RepeatAfterExpiry(func() (any, error) { return r.sumServiceCalls(ctx, buckets) })
}

func (r *reader) sumServiceCalls(ctx context.Context, buckets model.TimeRange) (any, error) {
	buckets, err := r.OmitExpiredBuckets(ctx, buckets)
	if err != nil {
		return nil, err
	}
	indexes := map[xxh3.Uint128]int{}
	var dependencies []Dependency
	err = records.ScanShapes(ctx, &r.Reader, buckets, r.listServiceCalls, func(call serviceCall) error {
		if index, isKnown := indexes[call.hash]; isKnown {
			dependencies[index].CallCount += call.CallCount
			return nil
		}
		call.Parent, call.Child = strings.Clone(call.Parent), strings.Clone(call.Child)
		indexes[call.hash], dependencies = len(dependencies), append(dependencies, call.Dependency)
		return r.RetainMemory(ctx, 2*query.EntryMemory+query.NameCopyCount*(len(call.Parent)+len(call.Child)))
	})
	if err == nil && buckets.From < buckets.To {
		err = r.ConfirmRetained(ctx, buckets.From)
	}
	slices.SortFunc(dependencies, func(left, right Dependency) int {
		return cmp.Or(strings.Compare(left.Parent, right.Parent), strings.Compare(left.Child, right.Child))
	})
	return NewResponse(dependencies...), err
}

// serviceCall is a call in one flow. hash identifies its two services.
type serviceCall struct {
	Dependency
	hash     xxh3.Uint128
	keyIndex int
}

// listServiceCalls is safe for concurrent use.
func (r *reader) listServiceCalls(ctx context.Context, flows records.DecodedFlows) ([]serviceCall, error) {
	var keys []registry.RecordKey
	var calls []serviceCall
	err := r.VisitWholeFlows(ctx, flows, func(flow *records.ShapedFlow, decoded *shape.Shape) {
		for _, node := range decoded.Nodes {
			if node.Parent < 0 {
				continue
			}
			parent, child := decoded.Labels[decoded.Nodes[node.Parent].Label].Service, decoded.Labels[node.Label].Service
			if parent != child {
				calls = append(calls, serviceCall{
					Dependency: Dependency{Parent: parent, Child: child, CallCount: uint64(flow.BucketCount)},
					hash:       xxh3.HashString128Seed(child, xxh3.HashString(parent)), keyIndex: len(keys),
				})
			}
		}
		keys = append(keys, flow.Newest)
	})
	if err != nil {
		return nil, err
	}
	records, err := r.LookUpRecords(ctx, keys, registry.CountsOnly)
	if err != nil {
		return nil, err
	}
	for index := range calls {
		calls[index].CallCount *= records[calls[index].keyIndex].Counts.TraceCount
	}
	return calls, nil
}
