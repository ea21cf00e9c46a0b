package test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// linkGraph sends numbered one-span traces to a cluster, and reads their groups back.
type linkGraph struct {
	*harness.Cluster
	t            *testing.T
	spans        map[model.TraceID]harness.Span
	numbers      map[model.TraceID]int
	arrivals     map[model.TraceID]time.Time
	lastArrival  time.Time
	requestCount int
}

// linkGroup is a record with its trace IDs as numbers.
type linkGroup struct {
	*api.Record
	// members is in stored order, and unresolved is in ascending order.
	members, unresolved []int
}

func startLinkGraph(t *testing.T, options harness.Options) *linkGraph {
	return &linkGraph{
		Cluster: harness.Start(t, options), t: t, spans: map[model.TraceID]harness.Span{},
		numbers: map[model.TraceID]int{}, arrivals: map[model.TraceID]time.Time{},
	}
}

func (g *linkGraph) getID(number int) model.TraceID {
	id := harness.NewTraceID(number)
	g.numbers[id] = number
	return id
}

// makeRepeat returns a trace of the flow that all repeats share.
func (g *linkGraph) makeRepeat(number int, targets ...int) harness.Span {
	span := harness.Span{Trace: g.getID(number), Name: "repeat"}
	for _, target := range targets {
		span.Links = append(span.Links, g.getID(target))
	}
	return span
}

// makeRare returns the only trace of its flow.
func (g *linkGraph) makeRare(number int, targets ...int) harness.Span {
	span := g.makeRepeat(number, targets...)
	span.Name = fmt.Sprint("rare ", number)
	return span
}

// sendSpans sends spans in one request, to each node in turn.
func (g *linkGraph) sendSpans(spans ...harness.Span) {
	g.requestCount++
	node := g.Nodes[g.requestCount%len(g.Nodes)]
	if !node.IsRunning() {
		node = g.GetLiveNode()
	}
	arrival := node.SendSpans(spans...)
	if arrival.After(g.lastArrival) {
		g.lastArrival = arrival
	}
	for _, span := range spans {
		if _, isSent := g.spans[span.Trace]; !isSent {
			g.spans[span.Trace], g.arrivals[span.Trace] = span, arrival
		}
	}
}

func (g *linkGraph) findRecord(number int) *api.Record {
	for _, record := range g.ReadRecords(g.arrivals[g.getID(number)]) {
		if record.TraceID == g.getID(number) {
			return record
		}
	}
	return nil
}

func (g *linkGraph) waitUntilStored(number int) {
	harness.WaitUntil(g.t, func(context.Context) error {
		if g.findRecord(number) == nil {
			return fmt.Errorf("trace %d is not a stored representative", number)
		}
		return nil
	})
}

// waitForMember waits until the group of representative has member, which may join after sealing.
func (g *linkGraph) waitForMember(representative, member int) {
	harness.WaitUntil(g.t, func(context.Context) error {
		if record := g.findRecord(representative); record == nil || !slices.Contains(record.TraceIDs, g.getID(member)) {
			return fmt.Errorf("trace %d is not in the group of trace %d", member, representative)
		}
		return nil
	})
}

// readGroup returns the group of a representative as soon as everything sent is sealed. It checks
// that the record has each member's span, and lists exactly the link targets that it lacks.
func (g *linkGraph) readGroup(representative int) linkGroup {
	g.WaitUntilSealed(g.lastArrival)
	group := linkGroup{Record: g.findRecord(representative)}
	require.NotNil(g.t, group.Record, "trace %d is not a representative", representative)
	missing, expectedLinkCounts, linkCounts := map[int]bool{}, map[model.TraceID]int{}, map[model.TraceID]int{}
	for _, id := range group.TraceIDs {
		group.members, expectedLinkCounts[id] = append(group.members, g.numbers[id]), len(g.spans[id].Links)
		for _, target := range g.spans[id].Links {
			missing[g.numbers[target]] = true
		}
	}
	for _, member := range group.members {
		delete(missing, member)
	}
	for _, id := range group.UnresolvedLinks {
		group.unresolved = append(group.unresolved, g.numbers[id])
	}
	traces := g.DecodeTraces(group.Traces)
	for _, resource := range traces.ResourceSpans().All() {
		span := resource.ScopeSpans().At(0).Spans().At(0)
		linkCounts[model.TraceID(span.TraceID())] = span.Links().Len()
	}
	require.Equal(g.t, representative, group.members[0])
	require.Equal(g.t, slices.Sorted(maps.Keys(missing)), group.unresolved)
	require.Equal(g.t, expectedLinkCounts, linkCounts)
	require.Len(g.t, linkCounts, traces.SpanCount())
	return group
}

func (g *linkGraph) requireWholeGroup(representative int, expectedMembers ...int) linkGroup {
	group := g.readGroup(representative)
	require.Equal(g.t, expectedMembers, slices.Sorted(slices.Values(group.members)))
	require.False(g.t, group.IsTruncated)
	return group
}

// listNumbers returns the count integers that start at first.
func listNumbers(first, count int) []int {
	numbers := make([]int, count)
	for index := range numbers {
		numbers[index] = first + index
	}
	return numbers
}
