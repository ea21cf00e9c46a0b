package display

import (
	"slices"

	"flowdedup/internal/query/api"
)

// PrintTraffic prints the services, and for one service also its calls and operations.
func (p *Printer) PrintTraffic(traffic *api.Traffic) {
	if len(traffic.Services) == 0 {
		p.Printf("No span matches. A span counts once the window of its trace has closed.")
		return
	}
	printCalls := func(calls *api.Calls, names ...any) {
		p.PrintRow(slices.Concat([]any{
			calls.Count, calls.ErrorCount, formatMean(calls), formatBinBound(calls, traffic.BoundsSeconds, 0.5),
			formatBinBound(calls, traffic.BoundsSeconds, 0.99),
		}, names)...)
	}
	p.PrintRow("REQUESTS", "ERRORS", "MEAN", "P50", "P99", "SPANS", "SERVICE")
	for _, service := range traffic.Services {
		printCalls(&service.Calls, service.SpanCount, shortenText(service.Name))
	}
	if omittedCount := traffic.ServiceCount - len(traffic.Services); omittedCount > 0 {
		p.Printf("Services beyond --limit: %d", omittedCount)
	}
	if len(traffic.Operations) == 0 {
		return
	}
	p.PrintRow()
	p.PrintRow("SPANS", "ERRORS", "MEAN", "P50", "P99", "KIND", "OPERATION")
	for _, operation := range traffic.Operations {
		printCalls(&operation.Calls, operation.Kind, shortenText(operation.Name))
	}
	if len(traffic.Edges) > 0 {
		p.PrintRow()
		p.PrintRow("CALLS", "ERRORS", "MEAN", "CLIENT", "SERVER")
	}
	for _, edge := range traffic.Edges {
		p.PrintRow(edge.Count, edge.ErrorCount, formatMean(&edge.Calls), shortenText(edge.Client), shortenText(edge.Server))
	}
}

func formatMean(calls *api.Calls) string {
	if calls.Count == 0 {
		return "-"
	}
	return formatSeconds(calls.Seconds / float64(calls.Count))
}

// formatBinBound describes the bin that has quantile.
func formatBinBound(calls *api.Calls, bounds []float64, quantile float64) string {
	if calls.Count == 0 {
		return "-"
	}
	var count uint64
	for bin, bound := range bounds {
		count += calls.Bins[bin]
		if float64(count) >= quantile*float64(calls.Count) {
			return "<=" + formatSeconds(bound)
		}
	}
	return ">" + formatSeconds(bounds[len(bounds)-1])
}
