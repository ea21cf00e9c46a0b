package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/jaeger"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// jaegerDefaultRange is the recent time that the Jaeger routes cover when a request names no range.
const jaegerDefaultRange = 24 * time.Hour

// nameCopyCount counts a name, its JSON, and that in the response's buffer.
const nameCopyCount = 3

// listRecentNames returns the distinct results of getName, other than "", for the labels of recent flows.
func (r *reader) listRecentNames(ctx context.Context, getName func(*shape.Label) string) (any, error) {
	buckets := alignToBuckets(model.TimeRange{From: r.getTime().Add(-jaegerDefaultRange), To: maxTime}, r.state.Settings)
	names := map[string]bool{}
	listNames := func(ctx context.Context, flows decodedFlows) ([]string, error) {
		distinct := map[string]bool{}
		err := r.visitWholeFlows(ctx, flows, func(_ *shapedFlow, whole *shape.Shape) {
			previous := ""
			for index := range whole.Labels {
				// Comparing a name that labels share is faster than hashing it, and it can have megabytes.
				if name := getName(&whole.Labels[index]); name != previous {
					distinct[name], previous = true, name
				}
			}
		})
		return slices.Collect(maps.Keys(distinct)), err
	}
	err := scanShapes(ctx, r, buckets, listNames, func(name string) error {
		if name == "" || names[name] {
			return nil
		}
		names[strings.Clone(name)] = true
		return r.retainMemory(ctx, entryMemory+nameCopyCount*len(name))
	})
	return jaeger.NewResponse(slices.Sorted(maps.Keys(names))...), err
}

func (r *reader) getJaegerServices(ctx context.Context) (any, error) {
	return r.listRecentNames(ctx, func(label *shape.Label) string { return label.Service })
}

func (r *reader) getJaegerOperations(ctx context.Context) (any, error) {
	service := r.parameters.getText("service")
	return r.listRecentNames(ctx, func(label *shape.Label) string {
		if label.Service != service {
			return ""
		}
		return label.Name
	})
}

// getJaegerDependencies returns the calls between services. It estimates a flow's traces as those of
// its newest bucket times its number of buckets, which is exact for a range of one bucket.
func (r *reader) getJaegerDependencies(ctx context.Context) (any, error) {
	end := model.Time(r.parameters.getCount("endTs", int(r.getTime())))
	length := model.Time(r.parameters.getCount("lookback", int(jaegerDefaultRange.Milliseconds())))
	if r.parameters.err != nil {
		return nil, r.parameters.err
	}
	buckets := alignToBuckets(model.TimeRange{From: max(end-length, 0), To: end}, r.state.Settings)
	return repeatAfterExpiry(func() (any, error) { return r.sumServiceCalls(ctx, buckets) })
}

func (r *reader) sumServiceCalls(ctx context.Context, buckets model.TimeRange) (any, error) {
	buckets, err := r.omitExpiredBuckets(ctx, buckets)
	if err != nil {
		return nil, err
	}
	indexes := map[xxh3.Uint128]int{}
	var dependencies []jaeger.Dependency
	err = scanShapes(ctx, r, buckets, r.listServiceCalls, func(call serviceCall) error {
		if index, isKnown := indexes[call.hash]; isKnown {
			dependencies[index].CallCount += call.CallCount
			return nil
		}
		call.Parent, call.Child = strings.Clone(call.Parent), strings.Clone(call.Child)
		indexes[call.hash], dependencies = len(dependencies), append(dependencies, call.Dependency)
		return r.retainMemory(ctx, 2*entryMemory+nameCopyCount*(len(call.Parent)+len(call.Child)))
	})
	if err == nil && buckets.From < buckets.To {
		err = r.confirmRetained(ctx, buckets.From)
	}
	slices.SortFunc(dependencies, func(left, right jaeger.Dependency) int {
		return cmp.Or(strings.Compare(left.Parent, right.Parent), strings.Compare(left.Child, right.Child))
	})
	return jaeger.NewResponse(dependencies...), err
}

// serviceCall is a call in one flow. hash identifies its two services.
type serviceCall struct {
	jaeger.Dependency
	hash     xxh3.Uint128
	keyIndex int
}

// listServiceCalls is safe for concurrent use.
func (r *reader) listServiceCalls(ctx context.Context, flows decodedFlows) ([]serviceCall, error) {
	var keys []registry.RecordKey
	var calls []serviceCall
	err := r.visitWholeFlows(ctx, flows, func(flow *shapedFlow, decoded *shape.Shape) {
		for _, node := range decoded.Nodes {
			if node.Parent < 0 {
				continue
			}
			parent, child := decoded.Labels[decoded.Nodes[node.Parent].Label].Service, decoded.Labels[node.Label].Service
			if parent != child {
				calls = append(calls, serviceCall{
					Dependency: jaeger.Dependency{Parent: parent, Child: child, CallCount: uint64(flow.bucketCount)},
					hash:       xxh3.HashString128Seed(child, xxh3.HashString(parent)), keyIndex: len(keys),
				})
			}
		}
		keys = append(keys, flow.newest)
	})
	if err != nil {
		return nil, err
	}
	records, err := r.lookUpRecords(ctx, keys, registry.CountsOnly)
	if err != nil {
		return nil, err
	}
	for index := range calls {
		calls[index].CallCount *= records[calls[index].keyIndex].Counts.TraceCount
	}
	return calls, nil
}
