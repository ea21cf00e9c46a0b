package stream

import (
	"errors"
	"sync"
	"time"

	"flowdedup/internal/platform/model"
)

// slowHolderFactor is the ratio of a read's mean rate to the rate of a call that marks its holder as slow. A copy that
// takes over the calls of another has about half of its rate left for them.
const slowHolderFactor = 3

// errSlowHolder means that a holder answers, but that another copy should provide its remaining fragments. It is no
// failure, which would also divert the reads of summaries to a copy that must derive them.
var errSlowHolder = errors.New("the holder is slow")

// holderComparison finds the holders that delay a read of fragments, which otherwise takes as long as the slowest of
// them (journal/slow-holders.md). It is safe for concurrent use.
type holderComparison struct {
	// slowHolders is shared by the reads of a node.
	slowHolders *failureLog

	mutex sync.Mutex
	// fragmentCount and duration are sums over the read's calls.
	fragmentCount int
	duration      time.Duration
}

// addCall records a call that returned fragmentCount fragments, and reports whether to mark holder as slow.
// A holder that is marked already keeps its calls, because no other copy was preferable.
func (c *holderComparison) addCall(holder model.NodeID, fragmentCount int, duration time.Duration) (isSlow bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fragmentCount += fragmentCount
	c.duration += duration
	rate, meanRate := float64(fragmentCount)/duration.Seconds(), float64(c.fragmentCount)/c.duration.Seconds()
	return duration >= maxExtractionTime && rate*slowHolderFactor < meanRate &&
		!c.slowHolders.hasFailedWithin(holder, failurePenalty)
}
