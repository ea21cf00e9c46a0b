package consensus

import "time"

// A round of appends costs an fsync on each replica and two peer calls for each follower, whatever its entries, and the
// shards of a node get their commands in bursts. So they start at most one round in each minRoundInterval, together.
const (
	minRoundInterval = 25 * time.Millisecond
	// maxDelayedSize is the size of a group's queued commands from which their bytes cost more than the round.
	maxDelayedSize = 512 << 10
)

// proposalPacer belongs to the event loop.
type proposalPacer struct {
	// timer runs from the start of a round until the next may start.
	timer *time.Timer
	// hasStartedRound is true in the iteration of the event loop that starts a round, and isWaiting after it.
	hasStartedRound, isWaiting bool
}

// admitProposals reports whether group may submit queued now.
func (p *proposalPacer) admitProposals(group GroupID, queued []proposal) bool {
	if group == MetadataGroup {
		return true
	}
	if !p.isWaiting {
		p.hasStartedRound = true
		return true
	}
	size := 0
	for index := 0; index < len(queued) && size < maxDelayedSize; index++ {
		size += len(queued[index].entry.Data)
	}
	return size >= maxDelayedSize
}

// finishIteration follows the calls of admitProposals in an iteration of the event loop.
func (p *proposalPacer) finishIteration() {
	if p.hasStartedRound {
		p.hasStartedRound, p.isWaiting = false, true
		p.timer.Reset(minRoundInterval)
	}
}
