package upstream

import (
	"context"
	"time"

	"flowdedup/internal/ingest/agentapi"
)

// Until a replay starts, the reports of other agents can shorten it, so the agent reads its schedule again after each
// leadInterval. Later only another outage changes it.
const (
	leadInterval = 2 * time.Second
	maxStepDelay = 30 * time.Second
)

// GetReplayStep returns the step for one pass of a request that was received age ago. After its Delay, the caller must
// ask again. It fails without a connection.
func (p *Pool) GetReplayStep(age time.Duration, pass int) (agentapi.ReplayStep, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.findConnection()
	if c == nil {
		return agentapi.ReplayStep{}, p.describeDisconnection()
	}
	now := c.estimateClock()
	step := c.topology.Replay.GetStep(now.Add(-max(age, 0)), pass, now, c.topology.Window)
	step.Delay = min(step.Delay, maxStepDelay)
	if c.awaitsReplay() {
		step.Delay = min(step.Delay, leadInterval)
	}
	return step, nil
}

// awaitsReplay requires Pool.mutex.
func (c *connection) awaitsReplay() bool { return c.topology.Time < c.topology.Replay.Start }

// DeliverEmptyRequest reports whether a node acknowledges a request without spans. After a failure, that tells a
// request which cannot be delivered from a cluster which takes none. It ends the backoff that the former has started.
func (p *Pool) DeliverEmptyRequest(ctx context.Context) bool {
	c, _, err := p.acquireConnection()
	if err != nil {
		return false
	}
	result := c.export(ctx, Payload{})
	p.recordRound(result, c.checkSpareCapacity())
	return result.Outcome == Acknowledged
}
