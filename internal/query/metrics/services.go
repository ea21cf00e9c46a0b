package metrics

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/counters"
)

const (
	defaultLimit, maxLimit = 100, 5000
	// rowMemory is for a row of api.Traffic, without its names.
	rowMemory = 3 * query.EntryMemory
)

// trafficSums is the state of getTraffic. The keys of edges and operations are their two strings.
type trafficSums struct {
	*reader
	// selected is the parameter service.
	selected   string
	services   map[string]*api.ServiceTraffic
	edges      map[[2]string]*api.EdgeTraffic
	operations map[[2]string]*api.OperationTraffic
	// size is the memory that the maps have taken for the current page.
	size int
}

func (r *reader) getTraffic(ctx context.Context) (any, error) {
	limit := r.Parameters.GetLimit(defaultLimit, maxLimit)
	sums := &trafficSums{
		reader: r, selected: r.Parameters.GetText("service"), services: map[string]*api.ServiceTraffic{},
		edges: map[[2]string]*api.EdgeTraffic{}, operations: map[[2]string]*api.OperationTraffic{},
	}
	if r.Parameters.Err != nil {
		return nil, r.Parameters.Err
	}
	err := r.scanPages(ctx, func(page counters.Page) error {
		sums.size = 0
		err := page.VisitEntries(func(entry *counters.Entry) error {
			sums.addEntry(entry, page.CountedTo)
			return nil
		})
		return cmp.Or(err, r.RetainMemory(ctx, sums.size))
	})
	return sums.buildResponse(limit), err
}

// copyName keeps a row from retaining the page of name.
func (s *trafficSums) copyName(name string) string {
	s.size += len(name)
	return strings.Clone(name)
}

func (s *trafficSums) addEntry(entry *counters.Entry, countedTo model.Time) {
	if entry.Kind == traffic.Edge {
		s.addEdge(entry, countedTo)
		return
	}
	service := s.services[entry.Service]
	if service == nil {
		service = &api.ServiceTraffic{Name: s.copyName(entry.Service), Calls: s.newCalls(countedTo)}
		s.services[service.Name] = service
	}
	service.SpanCount += countCalls(entry)
	kind := entry.Class.GetKind()
	if kind == summary.ServerKind || kind == summary.ConsumerKind {
		addSpans(&service.Calls, entry)
	}
	if entry.Service != s.selected || s.selected == "" {
		return
	}
	kindName := strings.ToLower(strings.TrimPrefix(tracepb.Span_SpanKind_name[kind], "SPAN_KIND_"))
	operation := s.operations[[2]string{entry.Name, kindName}]
	if operation == nil {
		operation = &api.OperationTraffic{Name: s.copyName(entry.Name), Kind: kindName, Calls: s.newCalls(countedTo)}
		s.operations[[2]string{operation.Name, kindName}] = operation
	}
	addSpans(&operation.Calls, entry)
}

func (s *trafficSums) newCalls(countedTo model.Time) api.Calls {
	s.size += rowMemory
	return api.Calls{CountedTo: countedTo.UTC(), Bins: make([]uint64, traffic.MaxBinCount)}
}

func addSpans(calls *api.Calls, entry *counters.Entry) {
	calls.Count, calls.Seconds = calls.Count+countCalls(entry), calls.Seconds+entry.Seconds
	if entry.Class.HasError() {
		calls.ErrorCount += countCalls(entry)
	}
	for bin, count := range &entry.Bins {
		calls.Bins[bin] += count
	}
}

func (s *trafficSums) addEdge(entry *counters.Entry, countedTo model.Time) {
	if s.selected != "" && entry.Service != s.selected && entry.Name != s.selected {
		return
	}
	edge := s.edges[[2]string{entry.Name, entry.Service}]
	if edge == nil {
		edge = &api.EdgeTraffic{Client: s.copyName(entry.Name), Server: s.copyName(entry.Service)}
		edge.CountedTo, s.size = countedTo.UTC(), s.size+rowMemory
		s.edges[[2]string{edge.Client, edge.Server}] = edge
	}
	edge.Count, edge.ErrorCount = edge.Count+countCalls(entry), edge.ErrorCount+entry.GetFailedCount()
	edge.Seconds += entry.Seconds
}

// listTop returns the first limit of rows in the order of compare.
func listTop[Key comparable, Row any](rows map[Key]*Row, limit int, compare func(left, right *Row) int) []Row {
	top := []Row{}
	for _, row := range query.TakePrefix(slices.SortedFunc(maps.Values(rows), compare), limit) {
		top = append(top, *row)
	}
	return top
}

// rankServices returns the weight of each service of the response: its spans or, beside a selected one, their calls.
func (s *trafficSums) rankServices() map[string]uint64 {
	weights := map[string]uint64{}
	for name, service := range s.services {
		if s.selected == "" || s.selected == name {
			weights[name] = service.SpanCount
		}
	}
	for _, edge := range s.edges {
		if s.selected != "" {
			weights[edge.Client] += edge.Count
			weights[edge.Server] += edge.Count
		}
	}
	return weights
}

func (s *trafficSums) buildResponse(limit int) *api.Traffic {
	weights, isListed := s.rankServices(), map[string]bool{}
	maps.DeleteFunc(s.services, func(name string, _ *api.ServiceTraffic) bool { return weights[name] == 0 })
	response := &api.Traffic{ServiceCount: len(s.services)}
	response.Services = listTop(s.services, limit, func(left, right *api.ServiceTraffic) int {
		return cmp.Or(cmp.Compare(weights[right.Name], weights[left.Name]), strings.Compare(left.Name, right.Name))
	})
	for _, service := range response.Services {
		isListed[service.Name] = true
	}
	maps.DeleteFunc(s.edges, func(names [2]string, _ *api.EdgeTraffic) bool {
		return !isListed[names[0]] || !isListed[names[1]]
	})
	response.Edges = listTop(s.edges, maxLimit, func(left, right *api.EdgeTraffic) int {
		return cmp.Or(cmp.Compare(right.Count, left.Count),
			strings.Compare(left.Client, right.Client), strings.Compare(left.Server, right.Server))
	})
	response.Operations = listTop(s.operations, limit, func(left, right *api.OperationTraffic) int {
		return cmp.Or(cmp.Compare(right.Count, left.Count),
			strings.Compare(left.Name, right.Name), strings.Compare(left.Kind, right.Kind))
	})
	for _, bound := range binBounds[traffic.Operation] {
		response.BoundsSeconds = append(response.BoundsSeconds, query.ConvertToSeconds(bound))
	}
	return response
}
