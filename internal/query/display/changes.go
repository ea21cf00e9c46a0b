package display

import (
	"cmp"
	"fmt"
	"strings"

	"flowdedup/internal/query/api"
)

// maxPrintedCauses limits the table of causes.
const maxPrintedCauses = 20

// PrintChanges prints each list of changes.
func (p *Printer) PrintChanges(changes *api.Changes) {
	p.Printf("From %s to %s, compared with %s to %s.", api.FormatTime(changes.From), api.FormatTime(changes.To),
		api.FormatTime(changes.BaselineFrom), api.FormatTime(changes.BaselineTo))
	if !changes.IsFinal {
		p.Printf("Some of these buckets are not sealed, so the result can still change.")
	}
	if changes.HasIdentityChanged {
		p.Printf("The settings of flow identity have changed since the baseline, which can make flows new or vanished.")
	}
	if changes.MayHaveLostSpans {
		p.Printf("Some of these buckets may have lost spans, which can make flows new or vanished.")
	}
	p.printSurges(changes)
	p.printCauses(changes)
	p.printChangedFlows("New", changes.NewCount, changes.New)
	p.printSubsets(changes)
	p.printIncompleteShapes(changes)
	if changes.HasSealedBucket {
		p.printChangedFlows("Vanished", changes.VanishedCount, changes.Vanished)
	} else {
		p.PrintRow()
		p.Printf("Vanished flows: unknown until a bucket of the range is sealed.")
	}
	p.printShiftedFlows(changes)
	if changes.NewCount+changes.SubsetCount+changes.NewIncompleteCount > 0 {
		p.PrintRow()
		p.Printf("`flowdedup diff FINGERPRINT` shows how a flow differs from the nearest known one.")
	}
}

func (p *Printer) printChangedFlows(kind string, totalCount int, flows []api.ChangedFlow) {
	p.PrintRow()
	p.Printf("%s flows: %d", kind, totalCount)
	if totalCount > 0 {
		p.PrintRow("FINGERPRINT", "FIRST SEEN", "BUCKETS", "NEWEST BUCKET", "TRACES", "ERRORS", "FAILED ROOTS", "SERVICE",
			"OPERATION", "VERSIONS")
	}
	for _, flow := range flows {
		p.PrintRow(flow.Fingerprint, formatFirstSeen(flow.FirstSeen, flow.FirstArrival), flow.BucketCount,
			api.FormatTime(flow.Bucket), flow.OccurrenceCount, flow.ErrorCount, formatRootErrors(&flow.Flow),
			shortenText(flow.RootService), shortenText(flow.RootName), formatVersions(flow.ServiceVersions))
	}
}

func formatVersions(versions []api.ServiceVersion) string {
	texts := make([]string, len(versions))
	for index, version := range versions {
		texts[index] = version.Service + " " + version.Version
	}
	return cmp.Or(shortenText(strings.Join(texts, ", ")), "-")
}

func (p *Printer) printSurges(changes *api.Changes) {
	p.PrintRow()
	p.Printf("Known failures that have surged: %d", changes.SurgeCount)
	if changes.SurgeCount > 0 {
		p.PrintRow("FINGERPRINT", "SHARE BEFORE", "SHARE", "FAILURES", "OF TRACES", "SERVICE", "OPERATION")
	}
	for _, flow := range changes.Surges {
		p.PrintRow(flow.Fingerprint, formatShare(flow.BaselineFailures), formatShare(flow.Failures), flow.Failures.Count,
			flow.Failures.OperationTraceCount, shortenText(flow.RootService), shortenText(flow.RootName))
	}
}

func formatShare(failures api.FailureShare) string { return fmt.Sprintf("%.3g%%", 100*failures.Share) }

func (p *Printer) printSubsets(changes *api.Changes) {
	p.PrintRow()
	p.Printf("Subsets of earlier flows: %d", changes.SubsetCount)
	if changes.SubsetCount > 0 {
		p.Printf("Either the missing spans no longer run, or they were lost on their way. TRACES cover the whole range.")
		p.PrintRow("FINGERPRINT", "FIRST SEEN", "TRACES", "SUBSET OF", "ITS TRACES", "NOTES",
			"SERVICE", "OPERATION", "MISSING SPANS")
	}
	for _, flow := range changes.Subsets {
		note := "-"
		if flow.ErrorCount > 0 {
			note = "failing"
		}
		p.PrintRow(flow.Fingerprint, formatFirstSeen(flow.FirstSeen, flow.FirstArrival), flow.TraceCount,
			shortenFingerprint(flow.SubsetOf), flow.SupersetTraceCount, note,
			shortenText(flow.RootService), shortenText(flow.RootName), formatSpanLabels(flow.MissingSpans, false))
	}
	if changes.UnjudgedCount > 0 {
		p.Printf("Further flows that are not yet judged to be new or subsets: %d", changes.UnjudgedCount)
	}
}

func (p *Printer) printIncompleteShapes(changes *api.Changes) {
	p.PrintRow()
	p.Printf("Incomplete shapes with new spans: %d", changes.NewIncompleteCount)
	if changes.NewIncompleteCount > 0 {
		p.PrintRow("FINGERPRINT", "FIRST SEEN", "NEWEST BUCKET", "TRACES", "ERRORS", "SERVICE", "OPERATION", "NEW SPANS")
	}
	for _, flow := range changes.NewIncomplete {
		p.PrintRow(flow.Fingerprint, formatFirstSeen(flow.FirstSeen, flow.FirstArrival), api.FormatTime(flow.Bucket),
			flow.OccurrenceCount, flow.ErrorCount,
			shortenText(flow.RootService), shortenText(flow.RootName), formatSpanLabels(flow.NewSpans, true))
	}
	hint := ""
	if changes.OtherIncompleteCount > 0 {
		hint = " (`flowdedup flows --incomplete` lists those of a bucket)"
	}
	p.Printf("Other incomplete shapes, left out: %d%s", changes.OtherIncompleteCount, hint)
}

// formatSpanLabels describes the first three of labels.
func formatSpanLabels(labels []api.SpanLabel, includesTags bool) string {
	const maxCount = 3
	var texts []string
	for _, label := range labels[:min(len(labels), maxCount)] {
		text := fmt.Sprintf("%q in %s", shortenText(label.Name), shortenText(label.Service))
		if includesTags && len(label.Tags) > 0 {
			text += " (" + shortenText(strings.Join(label.Tags, " ")) + ")"
		}
		if label.Count > 1 {
			text = fmt.Sprintf("%d x %s", label.Count, text)
		}
		texts = append(texts, text)
	}
	if len(labels) > maxCount {
		texts = append(texts, "…")
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}

func (p *Printer) printCauses(changes *api.Changes) {
	if len(changes.Causes) == 0 {
		return
	}
	groupedCount := 0
	for _, cause := range changes.Causes {
		groupedCount += cause.FlowCount
	}
	p.PrintRow()
	p.Printf("Causes of %d of the %d new flows and subsets: %d",
		groupedCount, changes.NewCount+changes.SubsetCount, len(changes.Causes))
	p.PrintRow("FLOWS", "TRACES", "EXAMPLE", "CAUSE")
	for _, cause := range changes.Causes[:min(len(changes.Causes), maxPrintedCauses)] {
		p.PrintRow(cause.FlowCount, cause.TraceCount, cause.Fingerprints[0], cause.Description)
	}
	if len(changes.Causes) > maxPrintedCauses {
		p.Printf("--json lists the other causes.")
	}
}

func (p *Printer) printShiftedFlows(changes *api.Changes) {
	p.PrintRow()
	p.Printf("Flows whose durations have shifted: %d", changes.ShiftedCount)
	if changes.ShiftedCount > 0 {
		p.PrintRow("FINGERPRINT", "PERCENTILE", "RATIO", "P50 BEFORE", "P50", "P99 BEFORE", "P99", "SERVICE", "OPERATION")
	}
	for _, flow := range changes.Shifted {
		p.PrintRow(flow.Fingerprint, flow.Percentile, fmt.Sprintf("~%.2f", flow.Ratio),
			formatBounds(flow.BaselineDuration.P50BoundsSeconds), formatBounds(flow.Duration.P50BoundsSeconds),
			formatBounds(flow.BaselineDuration.P99BoundsSeconds), formatBounds(flow.Duration.P99BoundsSeconds),
			shortenText(flow.RootService), shortenText(flow.RootName))
	}
}
