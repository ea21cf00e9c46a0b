package upstream

import (
	"context"
	"time"

	"flowdedup/internal/platform/notify"
)

const (
	// maxRefusalBackoff lets an agent with two requests a second send a sixth of them to a cluster that refuses all.
	maxRefusalBackoff = 4 * time.Second
	// After a dial has reached one more node that refuses, the next replacement of a connection waits. That time doubles
	// from firstSearchBackoff to maxSearchBackoff.
	firstSearchBackoff = 500 * time.Millisecond
	maxSearchBackoff   = 2 * time.Minute
)

// refusalBackoff is the one backoff of all requests of an agent. It starts when the nodes refuse a round, and ends with
// an acknowledgement, or when a node reports new capacity. In between, one round starts after each delay, so a cluster
// that refuses gets less than its usual load (journal/agent-balancing.md).
type refusalBackoff struct {
	// refusal and hasSpareCapacity describe the latest refused round.
	refusal          Result
	hasSpareCapacity bool
	roundCount       int
	nextRoundAt      time.Time
	ended            chan struct{}
}

func (b *refusalBackoff) scheduleRound() {
	delay := getBackoff(getRetryDelay(b.refusal, b.hasSpareCapacity, 0), b.roundCount, maxRefusalBackoff)
	b.roundCount, b.nextRoundAt = b.roundCount+1, time.Now().Add(addJitter(delay))
}

// recordRound takes the result of a round. A service's limit or a missing answer says nothing of the nodes.
func (p *Pool) recordRound(result Result, hasSpareCapacity bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case result.Outcome == Acknowledged:
		p.endBackoff()
	case result.Outcome != Refused || result.RetryDelay == 0:
	case p.backoff == nil:
		p.backoff = &refusalBackoff{refusal: result, hasSpareCapacity: hasSpareCapacity, ended: make(chan struct{})}
		p.backoff.scheduleRound()
	default:
		p.backoff.refusal, p.backoff.hasSpareCapacity = result, hasSpareCapacity
	}
}

// endBackoff requires mutex.
func (p *Pool) endBackoff() {
	if p.backoff != nil {
		close(p.backoff.ended)
		p.backoff = nil
	}
}

// recordRecovery follows a probe of a node that has stopped refusing. A node that has refused like all others has
// probably stopped too, so the agent does not leave it before another answer. It requires mutex.
func (p *Pool) recordRecovery() {
	p.endBackoff()
	for _, c := range p.connections {
		if c != nil && c.knowsOnlyRefusals() {
			c.topology.IsAvailable = true
			c.needsProbe.NotifyOne()
		}
	}
}

// knowsOnlyRefusals reports whether the node refuses, and knows none that accepts. It requires Pool.mutex.
func (c *connection) knowsOnlyRefusals() bool {
	return !c.topology.IsAvailable && c.topology.Window != 0 && len(c.topology.Nodes) == 0
}

// claimRound returns nil if the caller may start a round, and otherwise a copy of the backoff.
func (p *Pool) claimRound() *refusalBackoff {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.backoff == nil {
		return nil
	}
	if time.Now().Before(p.backoff.nextRoundAt) {
		return new(*p.backoff)
	}
	p.backoff.scheduleRound()
	return nil
}

// waitForBackoff reports whether a round may start. Otherwise the nodes' latest refusal is the result of d.
func (d *delivery) waitForBackoff(ctx context.Context) bool {
	for backoff := d.pool.claimRound(); backoff != nil; backoff = d.pool.claimRound() {
		d.result, d.hasSpareCapacity = backoff.refusal, backoff.hasSpareCapacity
		remaining := d.getRemainingRetryTime(ctx)
		if remaining <= 0 || !d.mayRetry() {
			return false
		}
		waitContext, cancel := context.WithTimeout(ctx, min(time.Until(backoff.nextRoundAt), remaining))
		_ = notify.Wait(waitContext, backoff.ended)
		cancel()
		if ctx.Err() != nil || !d.mayRetry() {
			return false
		}
	}
	return true
}

// recordRefusingNode follows a sign that a dial would reach one more node that refuses everything. It requires mutex.
func (p *Pool) recordRefusingNode() {
	if time.Since(p.search.failedAt) > 2*maxSearchBackoff {
		p.search.count = 0
	}
	backoff := getBackoff(firstSearchBackoff, p.search.count, maxSearchBackoff)
	p.search = failure{count: p.search.count + 1, failedAt: time.Now(), backoff: addJitter(backoff)}
}

// getSearchDelay returns the time until a slot may dial a replacement of current, which may be nil. It requires mutex.
func (p *Pool) getSearchDelay(current *connection) time.Duration {
	if current == nil || current.topology.IsAvailable {
		return 0
	}
	for _, c := range p.connections {
		if c == nil || !c.knowsOnlyRefusals() {
			return time.Until(p.search.failedAt.Add(p.search.backoff))
		}
	}
	return time.Until(p.search.failedAt.Add(maxSearchBackoff))
}
