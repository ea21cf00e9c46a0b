package display

import (
	"cmp"
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

type spanRow struct {
	span    ptrace.Span
	service string
	depth   int
}

// PrintTrace prints the spans of one trace as a tree, with start times relative to the earliest.
func (p *Printer) PrintTrace(trace ptrace.Traces) {
	var rows []*spanRow
	for _, resourceSpans := range trace.ResourceSpans().All() {
		service := ""
		if value, isPresent := resourceSpans.Resource().Attributes().Get("service.name"); isPresent {
			service = value.AsString()
		}
		for _, scopeSpans := range resourceSpans.ScopeSpans().All() {
			for _, span := range scopeSpans.Spans().All() {
				rows = append(rows, &spanRow{span: span, service: service})
			}
		}
	}
	slices.SortStableFunc(rows, func(left, right *spanRow) int {
		return cmp.Compare(left.span.StartTimestamp(), right.span.StartTimestamp())
	})
	p.PrintRow("SPAN ID", "START", "DURATION", "STATUS", "SERVICE", "NAME")
	for _, row := range sortDepthFirst(rows) {
		start := row.span.StartTimestamp().AsTime()
		p.PrintRow(row.span.SpanID(), "+"+formatSeconds(start.Sub(rows[0].span.StartTimestamp().AsTime()).Seconds()),
			formatSeconds(row.span.EndTimestamp().AsTime().Sub(start).Seconds()), row.span.Status().Code(),
			shortenText(row.service), indentText(row.span.Name(), row.depth))
		for _, link := range row.span.Links().All() {
			p.PrintRow("", "", "", "", "", indentText("link to trace "+link.TraceID().String(), row.depth+1))
		}
	}
}

// sortDepthFirst returns every row once, after its parent, and sets the depths. It keeps the order
// of siblings, and starts a tree at each root, each orphan and one span of each parent cycle.
func sortDepthFirst(rows []*spanRow) []*spanRow {
	children := map[pcommon.SpanID][]*spanRow{}
	isPresent := map[pcommon.SpanID]bool{}
	for _, row := range rows {
		children[row.span.ParentSpanID()] = append(children[row.span.ParentSpanID()], row)
		isPresent[row.span.SpanID()] = true
	}
	roots := slices.DeleteFunc(slices.Clone(rows), func(row *spanRow) bool { return isPresent[row.span.ParentSpanID()] })
	stack := slices.Concat(roots, rows)
	slices.Reverse(stack)
	var sorted []*spanRow
	isVisited := map[*spanRow]bool{}
	for len(stack) > 0 {
		row := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if isVisited[row] {
			continue
		}
		isVisited[row] = true
		sorted = append(sorted, row)
		for _, child := range slices.Backward(children[row.span.SpanID()]) {
			if !isVisited[child] {
				child.depth = row.depth + 1
				stack = append(stack, child)
			}
		}
		delete(children, row.span.SpanID())
	}
	return sorted
}
