package upstream

import (
	"context"
	"time"

	"flowdedup/internal/platform/host"
)

// The agent dials a restarting node after a restartPollDivisor-th of the time for which that has been gone.
const restartPollDivisor = 8

// returnAfterRestart makes the node of ended the primary again once it accepts spans, unless the agent has chosen
// another. A rolling restart then keeps the division of the agents. Otherwise they would gather on the last nodes faster
// than the nodes can divide them again (journal/agent-balancing.md).
func (p *Pool) returnAfterRestart(ctx context.Context, ended *connection) {
	for endedAt := time.Now(); p.isAwaited(ended); {
		delay := max(time.Since(endedAt)/restartPollDivisor, firstTargetBackoff)
		if host.Sleep(ctx, addJitter(delay)) != nil {
			return
		}
		if p.isAwaited(ended) {
			_ = p.connect(ctx, ended.target, maxDialTimeout, func(c *connection) error { return p.restorePrimary(ended, c) })
		}
	}
}

func (p *Pool) isAwaited(ended *connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.chosen == ended && ended.isEndedByNode && ended.target.isLearned
}

// restorePrimary installs c in place of ended, and makes the present primary the standby again. It requires mutex.
func (p *Pool) restorePrimary(ended, c *connection) error {
	if p.chosen != ended || !c.hasSpareCapacity() {
		return errNoImprovement
	}
	if present := p.connections[primarySlot]; present != nil && present.topology.Self.ID == c.topology.Self.ID {
		p.chosen = present
		return errNoImprovement
	}
	if standby := p.connections[standbySlot]; standby != nil {
		standby.retireLocked(errSuperseded)
	}
	p.chosen, p.connections[standbySlot] = c, p.connections[primarySlot]
	p.fillSlot(primarySlot, c)
	return nil
}
