package control

import (
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Input is what a version depends on besides its base and the recorded heartbeats.
type Input struct {
	// Time is cluster time, and MonotonicTime the age of the leader's process.
	Time          model.Time
	MonotonicTime time.Duration
	// Calls are executed in order.
	Calls []Call
	// HasStep adds a control step after Calls.
	HasStep bool
}

// Call is an operation with the destination of its outcome.
type Call struct {
	Request  *Operation
	Response *OperationResponse
}

// BuildNextVersion returns the version that follows base, and fills the responses of input.Calls. If the result is not
// committed, the caller must discard c.
func (c *Controller) BuildNextVersion(base *state.State, input Input) *state.State {
	if c.inheritedVersion == 0 {
		// No heartbeat reaches a leader before its first commit.
		c.inheritedVersion, c.previousLeaderEnd = base.Version, base.Time
	}
	next, now := base.Clone(), input.MonotonicTime
	next.Version++
	AdvanceTime(next, input.Time, now)
	assumeOutage(base, next)
	for _, call := range input.Calls {
		call.Request.applyOnce(next, c.inheritedVersion, call.Response)
	}
	if input.HasStep {
		if now-c.steppedAt > next.Settings.EpochLength+state.DownTimeout/3 {
			// This process was paused or starved, so the missing heartbeats say nothing about their senders.
			c.delayFailureDetection(now)
		}
		c.steppedAt = now
		c.updateState(next, now)
	}
	c.assumeRefusals(base, next)
	return next
}
