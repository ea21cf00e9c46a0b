package display

import (
	"slices"
	"strings"
	"time"

	"flowdedup/internal/query/api"
)

// PrintFlowHistory prints a flow's counts and durations in each bucket.
func (p *Printer) PrintFlowHistory(history *api.FlowHistory) {
	p.Printf("Flow %s: first seen %s, last seen in bucket %s; %d of %d buckets shown.", history.Fingerprint,
		formatFirstSeen(history.FirstSeen, history.FirstArrival), api.FormatTime(history.LastSeen),
		len(history.Buckets), history.BucketCount)
	if history.SubsetOf != nil {
		p.Printf("It is a subset of an earlier shape. `flowdedup diff %s %s` shows the missing spans.",
			history.Fingerprint, history.SubsetOf)
	}
	if probability := history.SamplingProbability; probability > 0 && probability < 1 {
		p.Printf("An upstream sampler keeps %.3g%% of these traces, so each stands for about %.3g requests.",
			100*probability, 1/probability)
	}
	p.PrintRow()
	p.PrintRow("BUCKET", "TRACES", "ERRORS", "FAILED ROOTS", "P50", "P99", "REPRESENTATIVE", "NOTES")
	for _, flow := range history.Buckets {
		bucket := api.FormatTime(flow.Bucket)
		if slices.ContainsFunc(history.UnsealedBuckets, flow.Bucket.Equal) {
			bucket += " (so far)"
		}
		p.PrintRow(bucket, flow.OccurrenceCount, flow.ErrorCount, formatRootErrors(&flow),
			formatBounds(flow.RootDuration.P50BoundsSeconds), formatBounds(flow.RootDuration.P99BoundsSeconds),
			flow.TraceID, formatNotes(&flow))
	}
}

// formatFirstSeen returns arrival or, if that is unknown, names the flow's first bucket.
func formatFirstSeen(bucket time.Time, arrival *time.Time) string {
	if arrival == nil {
		return "in bucket " + api.FormatTime(bucket)
	}
	return api.FormatTime(arrival.Truncate(time.Second))
}

// PrintDifference prints the union of two flows as a tree, with a mark on each span that differs.
func (p *Printer) PrintDifference(difference *api.Difference) {
	if difference.Nearest == nil {
		p.Printf("No known flow has an operation in common with flow %s.", difference.Flow.Fingerprint)
	} else {
		p.Printf("Flow %s compared with flow %s (+ added, - removed, ~ other tags).",
			difference.Flow.Fingerprint, difference.Nearest.Fingerprint)
	}
	if difference.Nearest != nil && difference.Nearest.ErrorCount > 0 {
		p.Printf("The second flow has errors too, so a span without a mark may be one that fails.")
	}
	if difference.IsTruncated {
		p.Printf("The flows are large, so only their upper levels are compared.")
	}
	if difference.Nearest != nil {
		p.Printf("The p50 of all traces in the newest bucket is %s, and that of the other flow %s.",
			formatBounds(difference.Flow.RootDuration.P50BoundsSeconds),
			formatBounds(difference.Nearest.RootDuration.P50BoundsSeconds))
	}
	p.Printf("The durations below are those of each flow's newest representative, which may not be typical.")
	marks := map[api.SpanChange]string{api.SpanAdded: "+", api.SpanRemoved: "-", api.SpanChanged: "~"}
	p.PrintRow()
	p.PrintRow("", "SERVICE", "NAME", "DURATION", "OTHER FLOW", "TAGS")
	for _, span := range difference.Spans {
		tags := strings.Join(span.Tags, " ")
		if span.Change == api.SpanChanged && slices.Equal(span.Tags, span.PreviousTags) {
			tags += " (the type of a value, or text beyond 1 KiB, differs)"
		} else if len(span.PreviousTags) > 0 {
			tags += " (was " + strings.Join(span.PreviousTags, " ") + ")"
		}
		p.PrintRow(marks[span.Change], shortenText(span.Service), indentText(span.Name, span.Depth),
			formatOptionalSeconds(span.DurationSeconds), formatOptionalSeconds(span.PreviousDurationSeconds), tags)
	}
}

// PrintExplanation prints what has become of each window of a trace ID.
func (p *Printer) PrintExplanation(explanation *api.Explanation) {
	p.Printf("Trace %s: %s", explanation.TraceID, explanation.Status)
	if len(explanation.Windows) == 0 {
		p.Printf("%s", explanation.Summary)
	}
	for _, window := range explanation.Windows {
		p.PrintRow()
		p.Printf("Window opened at %s. %s", api.FormatTime(window.WindowStart), window.Summary)
		groups := window.Records
		if len(groups) > 0 && (window.Status == api.TraceRepresentative || window.Status == api.TraceRepeat) {
			p.PrintFlows(groups[:1])
			if !window.IsBucketSealed {
				p.Printf("The bucket is not sealed, so these counts still grow.")
			}
			groups = groups[1:]
		}
		p.printGroups(groups)
		if window.MayHaveMoreRecords {
			p.Printf("It may be in more groups, which are not shown.")
		}
	}
}

// printGroups omits the counts and durations of records, which describe the flows of their representatives.
func (p *Printer) printGroups(records []api.Flow) {
	if len(records) == 0 {
		return
	}
	p.PrintRow()
	p.Printf("It is a linked trace in the groups of these representatives:")
	p.PrintRow("REPRESENTATIVE", "BUCKET", "GROUP SIZE", "SERVICE", "OPERATION")
	for _, record := range records {
		p.PrintRow(record.TraceID, api.FormatTime(record.Bucket), record.MemberCount,
			shortenText(record.RootService), shortenText(record.RootName))
	}
}
