package upstream

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/platform/host"
)

// The agent dials a restarting node after a part of the time for which that has been gone. The part is larger once the
// node answers, because each dial then costs it a handshake.
const closedPortDivisor, openPortDivisor = 8, 2

// returnAfterRestart makes the node of ended the primary again once it accepts spans, unless the agent has chosen
// another. A rolling restart then keeps the division of the agents. Otherwise they would gather on the last nodes
// faster than the nodes can divide them again (journal/agent-balancing.md).
func (p *Pool) returnAfterRestart(ctx context.Context, ended *connection) {
	endedAt, divisor := time.Now(), time.Duration(closedPortDivisor)
	for p.isAwaited(ended) {
		err := host.Sleep(ctx, addJitter(max(time.Since(endedAt)/divisor, firstTargetBackoff)))
		if err != nil || !p.isAwaited(ended) {
			return
		}
		install := func(c *connection) error { return p.restorePrimary(ended, c) }
		err = p.connect(ctx, ctx, ended.target, maxDialTimeout, install)
		if errors.Is(err, errNoImprovement) {
			divisor = openPortDivisor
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
