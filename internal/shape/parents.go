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
	return cmp.Or(compareGroups(a, b), cmp.Compare(a.StartTime, b.StartTime))
}

func compareGroups(a, b *otlp.SpanDescription) int {
	return cmp.Or(cmp.Compare(getCallSide(a), getCallSide(b)), strings.Compare(a.Service, b.Service))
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
			return first + selectAttempt(listSharing(spans, first), spans[first], spans, index)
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
	candidates := listSharing(spans, first)
	return first + selectAttempt(candidates, selectGroup(candidates, span), spans, index)
}

// listSharing returns the spans from the index first on that have the ID of that span.
func listSharing(spans []*otlp.SpanDescription, first int) []*otlp.SpanDescription {
	spans = spans[first:]
	return spans[:countLeading(spans, func(other *otlp.SpanDescription) bool { return other.ID == spans[0].ID })]
}

// selectGroup returns one of candidates, which share an ID, that has the call side and service of child's parent.
func selectGroup(candidates []*otlp.SpanDescription, child *otlp.SpanDescription) *otlp.SpanDescription {
	// A server span in the caller's service is a call back from the callee, so it is never under the client span.
	lowestSide := callerSide
	if getCallSide(child) == calleeSide {
		lowestSide = unknownSide
	}
	for side := calleeSide; side >= lowestSide; side-- {
		index, isFound := slices.BinarySearchFunc(candidates, side, func(span *otlp.SpanDescription, side callSide) int {
			return cmp.Or(cmp.Compare(getCallSide(span), side), strings.Compare(span.Service, child.Service))
		})
		if isFound {
			return candidates[index]
		}
	}
	return candidates[len(candidates)-1]
}

// selectAttempt returns the index of the parent of spans[index] among those candidates that have the call side and
// service of group: the last that has started before it, or else the first. Copies of the child go to successive
// copies of the parent.
func selectAttempt(
	candidates []*otlp.SpanDescription, group *otlp.SpanDescription, spans []*otlp.SpanDescription, index int,
) int {
	countUpTo := func(startTime uint64) int {
		target := otlp.SpanDescription{ID: group.ID, Kind: group.Kind, Service: group.Service, StartTime: startTime}
		return countLeading(candidates, func(span *otlp.SpanDescription) bool { return compareSpans(span, &target) <= 0 })
	}
	first, _ := slices.BinarySearchFunc(candidates, group, compareGroups)
	end := countUpTo(max(spans[index].StartTime, candidates[first].StartTime))
	start, _ := slices.BinarySearchFunc(candidates, candidates[end-1], compareSpans)
	firstCopy, _ := slices.BinarySearchFunc(spans, spans[index], compareSpans)
	return start + (index-firstCopy)%(end-start)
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
		parents[index] = findParent(sorted, position)
		if parents[index] >= 0 {
			parents[index] = order[parents[index]]
		}
	}
	return parents
}
