package stream

import (
	"errors"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// The follower reads its clock after it has synced a block. That moment follows every receipt of the block's requests
// and precedes their acknowledgement, so it bounds their arrival times from both sides. A block counts only on a stream
// whose follower agrees. If none does, the writer's clock is the faulty one.

// maxDisagreement leaves room within state.ClockTolerance for the follower's own error, and for the rounding of both
// readings to milliseconds.
const maxDisagreement = state.ClockTolerance - state.SkewTolerance - 2*time.Millisecond

var errArrivalRefuted = errors.New("no follower's clock has confirmed the arrival time")

// arrivalBounds has the writer's bounds for the cluster time during a group's arrivals.
type arrivalBounds struct {
	// firstLatest is the upper bound for the first arrival, which was read after the monotonic time firstReadAt.
	firstLatest model.Time
	firstReadAt time.Duration
	// lastEarliest is the lower bound for the last arrival.
	lastEarliest model.Time
}

// addArrival records reading, which was taken after the monotonic time readAt.
func (b *arrivalBounds) addArrival(reading state.ClockReading, readAt time.Duration) {
	if b.firstLatest == 0 {
		b.firstLatest, b.firstReadAt = reading.Latest, readAt
	}
	b.lastEarliest = reading.Earliest
}

// isConfirmedBy reports whether response, which came at the monotonic time receivedAt, agrees with the arrivals.
func (b arrivalBounds) isConfirmedBy(response *appendResponse, receivedAt time.Duration) bool {
	isPostdated := b.lastEarliest.Sub(response.Latest) > maxDisagreement
	isBackdated := response.Earliest.Sub(b.firstLatest)-(receivedAt-b.firstReadAt) > maxDisagreement
	return isFromVersion5(response) || !isPostdated && !isBackdated
}

// areRefuted reports whether a follower has refuted the arrivals of attempts, and no other attempt can still commit.
func areRefuted(attempts []*attempt) bool {
	return slices.ContainsFunc(attempts, func(a *attempt) bool { return a.isRefuted.Load() }) &&
		!slices.ContainsFunc(attempts, (*attempt).canCommit)
}
