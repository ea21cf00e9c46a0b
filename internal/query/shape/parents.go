package shape

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
)

// Zipkin and Envoy give the client and the server span of a call one span ID, so a parent ID alone does not
// determine the tree. Every view of a trace resolves that with findParent.

// callSide orders the spans that share a span ID from the caller to the callee.
type callSide int

const (
	callerSide callSide = iota
	unknownSide
	calleeSide
)

func getCallSide(span *otlp.SpanDescription) callSide {
	switch ptrace.SpanKind(span.Kind) {
	case ptrace.SpanKindClient, ptrace.SpanKindProducer:
		return callerSide
	case ptrace.SpanKindServer, ptrace.SpanKindConsumer:
		return calleeSide
	}
	return unknownSide
}

// compareSpans defines the order that findParent needs: by ID, call side, service and start time.
func compareSpans(a, b *otlp.SpanDescription) int {
	if a.ID != b.ID {
		return cmp.Compare(a.ID, b.ID)
	}
	return cmp.Or(cmp.Compare(getCallSide(a), getCallSide(b)), strings.Compare(a.Service, b.Service),
		cmp.Compare(a.StartTime, b.StartTime))
}

// findParent returns the index in spans of the parent of spans[index], or RootParent or OrphanParent. spans is sorted
// by compareSpans. The results can form a cycle.
//
// The server span of a call is a child of the client span with the same ID. A span that names that ID as its parent is
// a child of the one in its own service, or else of the server span.
func findParent(spans []*otlp.SpanDescription, index int) int {
	span := spans[index]
	if index > 0 && spans[index-1].ID == span.ID {
		if first := findFirst(spans, span.ID); getCallSide(spans[first]) < getCallSide(span) {
			return first
		}
	}
	if span.ParentID == 0 {
		return RootParent
	}
	first := findFirst(spans, span.ParentID)
	if first == len(spans) || spans[first].ID != span.ParentID {
		return OrphanParent
	}
	if first+1 == len(spans) || spans[first+1].ID != span.ParentID {
		return first
	}
	count := countLeading(spans[first:], func(other *otlp.SpanDescription) bool { return other.ID == span.ParentID })
	return first + selectParent(spans[first:first+count], span)
}

// selectParent returns the index of the parent of child among candidates, which share an ID.
func selectParent(candidates []*otlp.SpanDescription, child *otlp.SpanDescription) int {
	// A server span in the caller's service is a call back from the callee, so it is never under the client span.
	lowestSide := callerSide
	if getCallSide(child) == calleeSide {
		lowestSide = unknownSide
	}
	for side := calleeSide; side >= lowestSide; side-- {
		compareGroup := func(span *otlp.SpanDescription) int {
			return cmp.Or(cmp.Compare(getCallSide(span), side), strings.Compare(span.Service, child.Service))
		}
		end := countLeading(candidates, func(span *otlp.SpanDescription) bool {
			return cmp.Or(compareGroup(span), cmp.Compare(span.StartTime, child.StartTime)) <= 0
		})
		// Of several attempts, the parent is the last that has started before child, or else the first.
		for index := max(end-1, 0); index < min(end+1, len(candidates)); index++ {
			if compareGroup(candidates[index]) == 0 {
				return index
			}
		}
	}
	return len(candidates) - 1
}

// findFirst returns the index of the first of spans whose ID is at least id.
func findFirst(spans []*otlp.SpanDescription, id uint64) int {
	return countLeading(spans, func(span *otlp.SpanDescription) bool { return span.ID < id })
}

// countLeading returns the length of the prefix of spans for which isLeading is true. It must be false for the rest.
func countLeading(spans []*otlp.SpanDescription, isLeading func(*otlp.SpanDescription) bool) int {
	return sort.Search(len(spans), func(index int) bool { return !isLeading(spans[index]) })
}

// ListParents returns the result of findParent for each of spans, which may be in any order, as an index into spans.
func ListParents(spans []otlp.SpanDescription) []int {
	order := make([]int, len(spans))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return compareSpans(&spans[a], &spans[b]) })
	sorted := make([]*otlp.SpanDescription, len(spans))
	for position, index := range order {
		sorted[position] = &spans[index]
	}
	parents := make([]int, len(spans))
	for position, index := range order {
		if parents[index] = findParent(sorted, position); parents[index] >= 0 {
			parents[index] = order[parents[index]]
		}
	}
	return parents
}
