package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/jaeger"
	"flowdedup/internal/query/shape"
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
	err := r.scanShapes(ctx, buckets, func(_ shapedFlow, flow *shape.Shape) error {
		addedSize := 0
		for index := range flow.Labels {
			if name := getName(&flow.Labels[index]); name != "" && !names[name] {
				names[strings.Clone(name)], addedSize = true, addedSize+entryMemory+nameCopyCount*len(name)
			}
		}
		return r.retainMemory(ctx, addedSize)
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
	indexes := map[[2]string]int{}
	var dependencies []jaeger.Dependency
	source := convertPages(r.newShapeSource(buckets), r.estimateTraceCounts)
	err := scanShards(ctx, r, scanConcurrency, source, func(counted countedShape) error {
		flow, err := r.decoder.Decode(counted.shape)
		if err != nil {
			return err
		}
		addedSize := 0
		for _, node := range flow.Nodes {
			if node.Parent < 0 {
				continue
			}
			parent, child := flow.Labels[flow.Nodes[node.Parent].Label].Service, flow.Labels[node.Label].Service
			if parent == child {
				continue
			}
			index, isKnown := indexes[[2]string{parent, child}]
			if !isKnown {
				index, parent, child = len(dependencies), strings.Clone(parent), strings.Clone(child)
				indexes[[2]string{parent, child}] = index
				dependencies = append(dependencies, jaeger.Dependency{Parent: parent, Child: child})
				addedSize += 2*entryMemory + nameCopyCount*(len(parent)+len(child))
			}
			dependencies[index].CallCount += counted.traceCount
		}
		return r.retainMemory(ctx, addedSize)
	})
	slices.SortFunc(dependencies, func(left, right jaeger.Dependency) int {
		return cmp.Or(strings.Compare(left.Parent, right.Parent), strings.Compare(left.Child, right.Child))
	})
	return jaeger.NewResponse(dependencies...), err
}

type countedShape struct {
	shape      []byte
	traceCount uint64
}

// estimateTraceCounts is safe for concurrent use.
func (r *reader) estimateTraceCounts(ctx context.Context, flows []shapedFlow) ([]countedShape, error) {
	keys, counted := make([]registry.RecordKey, len(flows)), make([]countedShape, len(flows))
	for index, flow := range flows {
		keys[index] = flow.newest
	}
	records, err := r.lookUpRecords(ctx, keys, registry.CountsOnly)
	if err != nil {
		return nil, err
	}
	for index, flow := range flows {
		counted[index] = countedShape{flow.Shape, records[index].Counts.TraceCount * uint64(flow.bucketCount)}
	}
	return counted, nil
}
