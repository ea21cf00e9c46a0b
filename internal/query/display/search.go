package display

import "flowdedup/internal/query/api"

// PrintSearchResult prints a table of traces.
func (p *Printer) PrintSearchResult(result *api.SearchResult) {
	if len(result.Traces) == 0 && result.Next == "" {
		p.Printf("No stored trace matches. Repeats are not stored: `flowdedup keep add` keeps those that match from now on.")
		return
	}
	p.PrintRow("TRACE", "WINDOW START", "ROLE", "SPANS", "DURATION", "SERVICE", "OPERATION")
	for _, trace := range result.Traces {
		p.PrintRow(trace.TraceID, api.FormatTime(trace.WindowStart), trace.Role, trace.SpanCount,
			formatOptionalSeconds(trace.DurationSeconds), shortenText(trace.RootService), shortenText(trace.RootName))
	}
	if result.Next != "" {
		p.PrintRow()
		p.Printf("For older traces, add --after %s", result.Next)
	}
}
