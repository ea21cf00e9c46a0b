package loadgen

import "slices"

// incidentTraceShare is the fraction of traces that fail during an incident.
const incidentTraceShare = 0.5

// addIncidentFlows appends flowCount failing variants of the trees in roots. In the nth variant of a tree, one service
// attempts a database statement n times, and then fails together with its callers.
func (b *finchlineBuilder) addIncidentFlows(result *catalog, roots []*call, flowCount int) {
	for index := range flowCount {
		original := index % len(roots)
		attemptCount := min(1+index/len(roots), maxTraceSpans-len(result.flows[1+original].spans))
		result.addFlow(b.buildFailingCall(roots[original], attemptCount))
	}
}

func (b *finchlineBuilder) buildFailingCall(original *call, attemptCount int) *call {
	failing := *original
	failing.entry.isFailed = true
	if index := b.random.IntN(len(failing.outgoing) + 1); index < len(failing.outgoing) {
		failing.outgoing = slices.Clone(failing.outgoing)
		failing.outgoing[index] = b.buildFailingCall(failing.outgoing[index], attemptCount)
	} else {
		attempt := operationSpec{kind: kindDatabase, name: "SELECT " + b.selectTable(), isFailed: true}
		failing.local = slices.Concat(failing.local, slices.Repeat([]operationSpec{attempt}, attemptCount))
	}
	return &failing
}

// selectIncidentFlow reports whether trace fails in the incident. The incident's flows are equally popular.
func (w *Workload) selectIncidentFlow(trace TraceNumber, key randomKey) (flowIndex int32, isFailed bool) {
	config := &w.config
	if config.IncidentFlows == 0 || !isInPeriod(w.getStartOffset(trace), config.IncidentStart, config.IncidentEnd) {
		return 0, false
	}
	index := int(key.deriveFraction(saltRegression) / incidentTraceShare * float64(config.IncidentFlows))
	return int32(config.Flows + index), index < config.IncidentFlows
}
