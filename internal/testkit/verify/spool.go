package verify

import (
	"slices"

	"flowdedup/internal/testkit/loadgen"
)

// maxReplayRepeatCount bounds the further replays of a request, after a lost answer or a power loss of its agent.
const maxReplayRepeatCount = 4

// appendSpooledDeliveries appends the parts of whole, a delivery of fragment that is or may be in an agent's spool. An
// agent replays each service's spans separately, at any time until the end of the run.
func (r *replay) appendSpooledDeliveries(output []delivery, fragment loadgen.Fragment, whole delivery) []delivery {
	whole.arrival.Max = max(whole.arrival.Max, r.endMs)
	if r.config.HasFaults && r.config.WaitForSpools != nil {
		whole.replayRepeatCount = maxReplayRepeatCount
	}
	for _, spans := range r.getServiceSpans(fragment) {
		part := whole
		part.spans &= spans
		if part.spans != 0 {
			output = append(output, part)
		}
	}
	return output
}

// getServiceSpans returns the spans of each service in the trace of fragment.
func (r *replay) getServiceSpans(fragment loadgen.Fragment) []loadgen.SpanSet {
	sets, isCached := r.serviceSpans[fragment.Flow]
	if isCached {
		return sets
	}
	var services []string
	for _, span := range regenerateSpans(r.workload, fragment.Trace) {
		name, _ := span.resource.Resource().Attributes().Get("service.name")
		if !slices.Contains(services, name.Str()) {
			services, sets = append(services, name.Str()), append(sets, 0)
		}
		sets[slices.Index(services, name.Str())] |= span.set
	}
	r.serviceSpans[fragment.Flow] = sets
	return sets
}
