package upstream

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/callstack"
)

const (
	// The agent leaves a slow node only if the repeat was decisiveSpeedup times as fast. While all nodes are slow, either
	// can win.
	decisiveSpeedup = 4
	// A round's attempts use different connections. The third is for the failure of both nodes, or of a zone that includes
	// the followers of the standby.
	maxRoundAttemptCount = 3
)

// attempt is a request on one connection.
type attempt struct {
	connection *connection
	startedAt  time.Time
	isRepeat   bool
	// result is valid once the attempt has passed round.finished.
	result Result
	// hasFailed and hasRefused are set by finishAttempt. The latter requires an answer of the node.
	hasFailed, hasRefused bool
}

// round is a first attempt, and those that replace it while it is slow or after it has failed.
type round struct {
	*delivery
	attempts     []*attempt
	pendingCount int
	finished     chan *attempt
}

// runRound returns when all of its attempts have ended.
func (d *delivery) runRound(ctx context.Context, first *connection) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := round{delivery: d, finished: make(chan *attempt, maxRoundAttemptCount)}
	r.startAttempt(ctx, first)
	slowTicker := time.NewTicker(d.pool.getSlowDuration(len(d.Data)))
	defer slowTicker.Stop()
	for r.pendingCount > 0 {
		select {
		case <-slowTicker.C:
		case last := <-r.finished:
			r.finishAttempt(last)
			if d.isComplete(last.result) {
				cancel()
			}
			if !last.hasFailed || r.pendingCount > 0 {
				continue
			}
		}
		if ctx.Err() == nil {
			r.startAlternative(ctx)
		}
	}
}

func (r *round) startAttempt(ctx context.Context, c *connection) {
	started := &attempt{connection: c, startedAt: time.Now(), isRepeat: r.pendingCount > 0}
	payload, finished := r.Payload, r.finished
	r.attempts = append(r.attempts, started)
	r.pendingCount++
	go func() {
		callstack.Grow()
		started.result = c.export(ctx, payload)
		finished <- started
	}()
}

// startAlternative follows a sign that the latest attempt will not succeed soon.
func (r *round) startAlternative(ctx context.Context) {
	r.pool.requestProbes(r.attempts[0].connection, r.attempts[0].hasRefused)
	isFinal := len(r.attempts) > r.pendingCount && r.result.Outcome != Refused && r.result.Outcome != Unconfirmed
	if isFinal || len(r.attempts) == maxRoundAttemptCount {
		return
	}
	var used []*connection
	for _, earlier := range r.attempts {
		used = append(used, earlier.connection)
	}
	if c := r.pool.acquireAlternative(used, r.pendingCount > 0); c != nil {
		r.startAttempt(ctx, c)
	}
}

// finishAttempt makes the agent leave the nodes that last has clearly outdone.
func (r *round) finishAttempt(last *attempt) {
	r.addResult(last, len(r.attempts) == r.pendingCount)
	r.pendingCount--
	last.hasFailed = last.result.Outcome == Refused || last.result.Outcome == Unconfirmed
	last.hasRefused = last.result.Outcome == Refused && last.result.RetryDelay > 0
	if last.result.Outcome != Acknowledged {
		return
	}
	r.pool.addLatency(time.Since(r.attempts[0].startedAt), len(r.Data))
	isDecisive := false
	for _, earlier := range r.attempts[:slices.Index(r.attempts, last)] {
		isSlower := time.Since(earlier.startedAt) > decisiveSpeedup*time.Since(last.startedAt)
		if isSlower || earlier.hasFailed {
			earlier.connection.avoid()
		}
		isDecisive = isDecisive || isSlower
	}
	// Such a repeat has shown spare capacity, so it has added to no overload.
	if isDecisive && last.isRepeat {
		r.pool.addRepeatBudget(1)
	}
}
