package display

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// PrintBuckets prints a table of buckets.
func (p *Printer) PrintBuckets(buckets []api.Bucket) {
	p.PrintRow("START", "STATE", "FLOWS", "INCOMPLETE", "TRACES", "SPANS", "LATE SPANS")
	for _, bucket := range buckets {
		state := string(bucket.State)
		if bucket.MayHaveLostSpans {
			state += " (may have lost spans)"
		}
		p.PrintRow(api.FormatTime(bucket.Start), state, bucket.FlowCount, bucket.IncompleteCount,
			bucket.TraceCount, bucket.SpanCount, bucket.LateSpanCount)
	}
}

// PrintFlows prints a table of flows.
func (p *Printer) PrintFlows(flows []api.Flow) {
	p.PrintRow("FINGERPRINT", "TRACE ID", "TRACES", "ERRORS", "FAILED ROOTS", "P50", "P99", "SPANS", "NOTES", "SERVICE",
		"OPERATION")
	for _, flow := range flows {
		p.PrintRow(flow.Fingerprint, flow.TraceID, flow.OccurrenceCount, flow.ErrorCount, formatRootErrors(&flow),
			formatBounds(flow.RootDuration.P50BoundsSeconds), formatBounds(flow.RootDuration.P99BoundsSeconds),
			flow.SpanCount, formatNotes(&flow), shortenText(flow.RootService), shortenText(flow.RootName))
	}
}

func formatRootErrors(flow *api.Flow) string {
	if flow.RootErrorCount == nil {
		return "-"
	}
	return strconv.FormatUint(*flow.RootErrorCount, 10)
}

// shortenFingerprint returns the shortest prefix that the commands accept.
func shortenFingerprint(fingerprint *model.Fingerprint) string { return fingerprint.String()[:8] }

func formatNotes(flow *api.Flow) string {
	var notes []string
	if flow.IsNew {
		notes = append(notes, "new")
	}
	if flow.SubsetOf != nil {
		notes = append(notes, "subset-of-"+shortenFingerprint(flow.SubsetOf))
	}
	if flow.MayBePartial {
		notes = append(notes, "may-be-partial")
	}
	if flow.HasExternalParent {
		notes = append(notes, "external-parent")
	} else if !flow.IsComplete {
		notes = append(notes, "incomplete")
	}
	if flow.DurationThresholdSeconds > 0 {
		notes = append(notes, ">="+formatThreshold(flow.DurationThresholdSeconds))
	}
	if flow.MemberCount > 1 {
		notes = append(notes, "linked")
	}
	if flow.IsTruncated {
		notes = append(notes, "truncated")
	}
	return cmp.Or(strings.Join(notes, ","), "-")
}

// PrintLateReport prints which services are late, by how much, and which window would have
// included their spans.
func (p *Printer) PrintLateReport(report *api.LateReport) {
	if len(report.Services) == 0 {
		p.Printf("No span arrived after its %s window. The range starts at %s.", report.Window,
			api.FormatTime(report.From))
		return
	}
	p.Printf("These services sent spans after the %s window had closed. Stored traces lack those spans.", report.Window)
	p.Printf("The range starts at %s.", api.FormatTime(report.From))
	if slices.ContainsFunc(report.Services, func(late api.LateSpans) bool { return late.ErrorCount > 0 }) {
		p.Printf("The error counts of flows lack the ERRORS among them, so a failing flow can look healthy.")
	}
	p.PrintRow()
	p.PrintRow("SERVICE", "LATE SPANS", "ERRORS", "LATE BY P50", "P99", "MAX",
		"WINDOW FOR 99%", "WINDOW FOR ALL", "SAMPLE TRACE")
	for _, late := range report.Services {
		bound := ""
		if late.IsBeyondLookback {
			bound = ">="
		}
		formatWindow := func(window api.Duration) string {
			switch {
			case report.ExceedsMaxWindow(window):
				return "none"
			case window == late.WindowForAll:
				return bound + window.String()
			}
			return window.String()
		}
		p.PrintRow(shortenText(late.Service), late.Count, late.ErrorCount, formatBounds(late.Lateness.P50BoundsSeconds),
			formatBounds(late.Lateness.P99BoundsSeconds), bound+formatSeconds(late.MaxLatenessSeconds),
			formatWindow(late.WindowForP99), formatWindow(late.WindowForAll), formatLateSample(&late))
	}
	hasNoWindow := func(late api.LateSpans) bool { return report.ExceedsMaxWindow(late.WindowForAll) }
	if slices.ContainsFunc(report.Services, hasNoWindow) {
		p.PrintRow()
		p.Printf("none: a window can be at most %s. "+
			"Shorten that service's export delay, or let its long work start a linked trace.", report.MaxWindow)
	}
}

// formatLateSample prefers a trace that can be looked up.
func formatLateSample(late *api.LateSpans) string {
	switch {
	case len(late.StoredTraceIDs) > 0:
		return late.StoredTraceIDs[0].String()
	case len(late.SampleTraceIDs) > 0:
		return late.SampleTraceIDs[0].String() + " (not stored)"
	}
	return "-"
}

// PrintCardinalityReport prints the causes of distinct flows, and the commands that remove repetition, connection
// setup and the largest cause among the span names. connectionFlags are the quoted flags that reach the cluster.
func (p *Printer) PrintCardinalityReport(report *api.CardinalityReport, connectionFlags string) {
	scope := "the"
	if report.IsSampled {
		scope = "a sample of"
	}
	p.Printf("Analysed %s %d flows of bucket %s.", scope, report.FlowCount, api.FormatTime(report.Bucket))
	p.Printf("EXCESS is the number of flows that would disappear if a row's values did not distinguish flows.")
	p.PrintRow()
	p.PrintRow("EXCESS", "FLOWS", "NAMES", "SERVICE")
	for _, service := range report.Services {
		p.printCardinality(service.Cardinality, service.Service)
	}
	p.PrintRow()
	p.PrintRow("EXCESS", "FLOWS", "VALUES", "TAG KEY", "EXAMPLES")
	for _, tag := range report.TagKeys {
		p.printCardinality(tag.Cardinality, tag.Key, strings.Join(tag.Examples, ", "))
	}
	if report.SuggestedTagKeys != nil {
		p.PrintRow()
		p.Printf("The first tag key is the largest cause. If its values need not distinguish flows, run:")
		p.Printf("  flowdedup config set %s --tag-keys=%s",
			connectionFlags, QuoteForShell(strings.Join(report.SuggestedTagKeys, ",")))
	}
	p.PrintRow()
	p.printRepetition(&report.Repetition, connectionFlags)
	p.PrintRow()
	if setup := report.ConnectionSetup; setup != nil {
		p.Printf("%d flows open a connection (%s). Any request may do that, so such spans keep creating new flows.",
			setup.FlowCount, strings.Join(setup.Names, ", "))
		p.Printf("To ignore them unless they fail, run:")
		p.Printf("  flowdedup config name-rule add %s --pattern=%s --ignore",
			connectionFlags, QuoteForShell(setup.SuggestedRule.Pattern))
		p.PrintRow()
	}
	p.printTemplates(report, connectionFlags)
}

func (p *Printer) printTemplates(report *api.CardinalityReport, connectionFlags string) {
	if len(report.Names) == 0 {
		p.Printf("No span names differ only in identifiers.")
		return
	}
	p.PrintRow("EXCESS", "FLOWS", "NAMES", "SERVICE", "SPAN NAME TEMPLATE")
	for _, name := range report.Names {
		p.printCardinality(name.Cardinality, name.Service, name.Template)
	}
	rule := report.Names[0].SuggestedRule
	p.PrintRow()
	p.Printf("To merge the names of the first template, run:")
	p.Printf("  flowdedup config name-rule add %s --service=%s --pattern=%s --replacement=%s", connectionFlags,
		QuoteForShell(rule.Service), QuoteForShell(rule.Pattern), QuoteForShell(rule.Replacement))
}

func (p *Printer) printRepetition(repetition *api.Repetition, connectionFlags string) {
	if repetition.SuggestedMaxSiblingCount == 0 {
		p.Printf("Flows that exist only because of the length of a loop: %d", repetition.Limits[0].ExcessFlowCount)
		return
	}
	p.PrintRow("FLOWS", "REPEATS UP TO", "SERVICE", "REPEATED SPAN")
	for _, operation := range repetition.Operations {
		p.PrintRow(operation.FlowCount, operation.MaxCount, shortenText(operation.Service), shortenText(operation.Name))
	}
	p.PrintRow()
	p.PrintRow("EXCESS", "EQUAL SIBLINGS BEYOND")
	for _, limit := range repetition.Limits {
		p.PrintRow(limit.ExcessFlowCount, limit.MaxSiblingCount)
	}
	p.PrintRow()
	p.Printf("To merge the flows that differ only in the lengths of loops, run:")
	p.Printf("  flowdedup config set %s --max-sibling-count=%d", connectionFlags, repetition.SuggestedMaxSiblingCount)
}

func (p *Printer) printCardinality(cardinality api.Cardinality, texts ...string) {
	cells := []any{cardinality.ExcessFlowCount, cardinality.FlowCount, cardinality.ValueCount}
	for _, text := range texts {
		cells = append(cells, shortenText(text))
	}
	p.PrintRow(cells...)
}
