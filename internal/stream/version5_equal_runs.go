package stream

import (
	"errors"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// A block of format version 5 has no sequence number. Assembly counts equal runs of one arrival in two streams of a
// writer as a repeated block, so a further delivery of such a run needs the stream of the first.

// errHedgeExcluded means that recentCommits allows no other stream.
var errHedgeExcluded = errors.New("the follower failed, and its stream has equal spans with the same arrival time")

// newBlock is epochlog.NewBlock in the format that state allows.
func newBlock(state *state.State, buffer []byte, sequenceNumber uint32) epochlog.Block {
	if !state.AllowsFormat(model.FormatVersion6) {
		return epochlog.NewVersion5Block(buffer)
	}
	return epochlog.NewBlock(buffer, sequenceNumber)
}

// recentCommits has the committed requests of the open epoch's latest arrival, except those of sequenced blocks.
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
	if group.Block.IsSequenced() {
		return
	}
	if offset := group.Summary.GetLastArrivalOffset(); offset != r.arrivalOffset {
		r.arrivalOffset, r.requests = offset, r.requests[:0]
	}
	for section := range group.Summary.IterateSections(r.arrivalOffset, summary.GetLayout(group.rules)) {
		r.requests = append(r.requests, committedRequest{stream, section})
	}
}

// allowsStream reports whether no other stream has committed a run of group with the same arrival.
func (r *recentCommits) allowsStream(group *commitGroup, stream *outputStream) bool {
	if group.Block.IsSequenced() || group.Summary.GetFirstArrivalOffset() != r.arrivalOffset {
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
	for section := range group.Summary.IterateSections(r.arrivalOffset, summary.GetLayout(group.rules)) {
		for _, run := range section.IterateRuns() {
			if run.GetKind() == summary.Spans && isInOtherStream[string(run.TrimTemplate())] {
				return false
			}
		}
	}
	return true
}

// hasOnlyAttemptFailed reports whether recentCommits confines group to the stream of its first attempt, and that has
// stopped or timed out. The timeout bounds the delay of the groups that follow.
func (c *committer) hasOnlyAttemptFailed(group *commitGroup, attempts []*attempt) bool {
	if len(attempts) == 0 || c.recent.allowsStream(group, nil) {
		return false
	}
	timeout := maxHedgeDelay + c.hedging.getDelay(len(group.Block))
	return attempts[0].stream.checkRunning() != nil || time.Since(attempts[0].startTime) >= timeout
}
