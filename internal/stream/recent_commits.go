package stream

import "flowdedup/internal/otlp/summary"

// recentCommits has the committed requests of the open epoch's latest arrival. Assembly counts equal runs of one
// arrival in two streams of a writer as a repeated block, so a further delivery of such a run needs the same stream.
type recentCommits struct {
	arrivalOffset int
	requests      []committedRequest
}

type committedRequest struct {
	stream *outputStream
	// section is valid until the epoch is closed.
	section summary.Section
}

func (r *recentCommits) addGroup(group *commitGroup, stream *outputStream) {
	if offset := group.summary.GetLastArrivalOffset(); offset != r.arrivalOffset {
		r.arrivalOffset, r.requests = offset, r.requests[:0]
	}
	for section := range group.summary.IterateSections(r.arrivalOffset, summary.GetLayout(group.rules)) {
		r.requests = append(r.requests, committedRequest{stream, section})
	}
}

// allowsStream reports whether no other stream has committed a run of group with the same arrival.
func (r *recentCommits) allowsStream(group *commitGroup, stream *outputStream) bool {
	if group.summary.GetFirstArrivalOffset() != r.arrivalOffset {
		return true
	}
	isInOtherStream := map[string]bool{}
	for _, request := range r.requests {
		if request.stream != stream {
			for _, run := range request.section.IterateRuns() {
				if run.GetKind() == summary.Spans {
					isInOtherStream[string(run.TrimTemplate())] = true
				}
			}
		}
	}
	if len(isInOtherStream) == 0 {
		return true
	}
	for section := range group.summary.IterateSections(r.arrivalOffset, summary.GetLayout(group.rules)) {
		for _, run := range section.IterateRuns() {
			if run.GetKind() == summary.Spans && isInOtherStream[string(run.TrimTemplate())] {
				return false
			}
		}
	}
	return true
}
