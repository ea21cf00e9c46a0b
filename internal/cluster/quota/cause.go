package quota

import "slices"

// Cause names what is unusual in the traffic of a limited service.
type Cause string

// The values of Cause.
const (
	ConstantTraceID    Cause = "spans of one trace ID"
	UniqueNames        Cause = "unique span names or tag values"
	UniqueServiceNames Cause = "unique service names"
	LargeSpans         Cause = "large spans"
	HubOfLinks         Cause = "links to one trace"
	NewFlows           Cause = "new flows and linked traces"
	SpanRate           Cause = "span rate"
)

// causeDefinition recognizes a Cause by the amount of measure for each span. Unlike a rate, that does not change when
// rejected clients back off or retry.
type causeDefinition struct {
	cause      Cause
	measure    Measure
	minPerSpan float64
	remedy     string
}

// causeTable is constant. The last two rows match any traffic.
var causeTable = []causeDefinition{
	{ConstantTraceID, RepeatedSpans, 0.5, "Repair the service's trace ID generator or context propagation."},
	{UniqueNames, NovelSpans, 0.01,
		"Remove the IDs from its span names, or add a rule with `flowdedup config name-rule add`."},
	{UniqueServiceNames, NovelSpans, 0.01, "Move the IDs from its service.name to service.instance.id."},
	{LargeSpans, Bytes, 8 << 10, "Shorten its attributes, as OTEL_ATTRIBUTE_VALUE_LENGTH_LIMIT does."},
	{HubOfLinks, HubLinks, 0.1, "Stop linking its spans to one long-lived span."},
	{NewFlows, StoredBytes, 0, "Find what multiplies its flows with `flowdedup cardinality`, or add disk space."},
	{SpanRate, Spans, 0, "Reduce its traffic, or add nodes."},
}

// getDefinition treats the cause of a later release as SpanRate.
func (c Cause) getDefinition() causeDefinition {
	index := slices.IndexFunc(causeTable, func(row causeDefinition) bool { return row.cause == c })
	if index < 0 {
		index = len(causeTable) - 1
	}
	return causeTable[index]
}

// findCause returns the first of candidates that rates show, or else the last.
func findCause(rates *Usage, candidates ...Cause) Cause {
	for _, cause := range candidates {
		if row := cause.getDefinition(); rates.getPerSpan(row.measure) >= row.minPerSpan {
			return cause
		}
	}
	return candidates[len(candidates)-1]
}

// getSignal returns the value in rates that a Limit's Threshold applies to.
func (c Cause) getSignal(rates *Usage) float64 {
	if row := c.getDefinition(); row.minPerSpan > 0 {
		return rates.getPerSpan(row.measure)
	}
	return rates[Spans] - rates[RetriedSpans]
}
