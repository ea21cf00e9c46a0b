package display

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	"flowdedup/internal/shape"
)

type spanRow struct {
	span      ptrace.Span
	service   string
	depth     int
	children  []*spanRow
	isVisited bool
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
	first := slices.IndexFunc(rows, func(row *spanRow) bool { return row.span.StartTimestamp() != 0 })
	for _, row := range sortDepthFirst(rows) {
		start := row.span.StartTimestamp()
		p.PrintRow(row.span.SpanID(), formatInterval("+", rows[max(first, 0)].span.StartTimestamp(), start),
			formatInterval("", start, row.span.EndTimestamp()), row.span.Status().Code(),
			shortenText(row.service), indentText(row.span.Name(), row.depth))
		for _, link := range row.span.Links().All() {
			p.PrintRow("", "", "", "", "", indentText("link to trace "+link.TraceID().String(), row.depth+1))
		}
		for _, dropped := range describeDroppedItems(row.span) {
			p.PrintRow("", "", "", "", "", indentText(dropped, row.depth+1))
		}
	}
}

// describeDroppedItems returns a line for each kind of item of span that has exceeded a limit of the SDK.
func describeDroppedItems(span ptrace.Span) (lines []string) {
	addLine := func(kind string, count uint32) {
		if count > 0 {
			lines = append(lines, fmt.Sprintf("%s that the SDK dropped: %d", kind, count))
		}
	}
	addLine("links", span.DroppedLinksCount())
	addLine("events", span.DroppedEventsCount())
	addLine("attributes", span.DroppedAttributesCount())
	return lines
}

func formatInterval(prefix string, start, end pcommon.Timestamp) string {
	if duration := otlp.GetSpanDuration(uint64(start), uint64(end)); duration >= 0 {
		return prefix + formatSeconds(duration.Seconds())
	}
	return "-"
}

// sortDepthFirst returns every row once, after its parent, and sets the depths. It keeps the order
// of siblings, and starts a tree at each root, each orphan and one span of each parent cycle.
func sortDepthFirst(rows []*spanRow) []*spanRow {
	spans := make([]otlp.SpanDescription, len(rows))
	for index, row := range rows {
		id, parentID := row.span.SpanID(), row.span.ParentSpanID()
		spans[index] = otlp.SpanDescription{
			ID: binary.BigEndian.Uint64(id[:]), ParentID: binary.BigEndian.Uint64(parentID[:]),
			Service: row.service, Kind: int32(row.span.Kind()), StartTime: uint64(row.span.StartTimestamp()),
		}
	}
	var roots []*spanRow
	for index, parent := range shape.ListParents(spans) {
		if parent < 0 {
			roots = append(roots, rows[index])
		} else {
			rows[parent].children = append(rows[parent].children, rows[index])
		}
	}
	stack := slices.Concat(roots, rows)
	slices.Reverse(stack)
	var sorted []*spanRow
	for len(stack) > 0 {
		row := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if row.isVisited {
			continue
		}
		row.isVisited = true
		sorted = append(sorted, row)
		for _, child := range slices.Backward(row.children) {
			if !child.isVisited {
				child.depth = row.depth + 1
				stack = append(stack, child)
			}
		}
	}
	return sorted
}
