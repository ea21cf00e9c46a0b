package control

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// The heartbeat timeout is overloadedDownTimeout while minResumedCount processes have resumed their heartbeats
// after a silence within resumptionPeriod. That shows overload, to which each failover would add replays.
const (
	overloadedDownTimeout = 10 * time.Second
	minResumedCount       = 2
	resumptionPeriod      = time.Minute
)

const (
	// OverdueHeartbeatAge is the heartbeat age at which the leader of a large cluster pings a member.
	OverdueHeartbeatAge = state.MaxHeartbeatHold + 300*time.Millisecond
	// If more than one member in overdueDivisor is overdue, the leader itself is suspect, and pings none.
	overdueDivisor = 10
)

// getSearchAllowance returns the time by which node's heartbeat timeout is extended. A node that has failed a ping
// is not searching for the leader.
func (c *Controller) getSearchAllowance(node *observedNode) time.Duration {
	if node.failedPingAt > node.lastSeenAt {
		return 0
	}
	return c.searchTime
}

// getDownTimeout returns the current heartbeat age at which a member is marked down.
func (o observedNodes) getDownTimeout(now time.Duration) time.Duration {
	resumedCount := 0
	for _, node := range o {
		if node.resumedAt != 0 && now-node.resumedAt < resumptionPeriod {
			resumedCount++
		}
	}
	if resumedCount >= minResumedCount {
		return overloadedDownTimeout
	}
	return state.DownTimeout
}

func (c *Controller) updateLiveness(current *state.State, now time.Duration) {
	for id := range c.nodes {
		if current.Members[id] == nil {
			delete(c.nodes, id)
		}
	}
	c.searchTime = state.GetSearchTime(current) + current.GetHeartbeatExtension()
	hasFailed, timeout := map[model.NodeID]bool{}, c.nodes.getDownTimeout(now)
	for id, member := range current.Members {
		node := c.observeNode(member.Process, now)
		isDown, allowance := member.IsDown, c.getSearchAllowance(node)
		// A node that gets no responses has no lease, and learns of no work.
		isSilent := now-node.lastSeenAt > timeout+allowance || now-node.updatedAt > overloadedDownTimeout+allowance
		if isSilent && now >= c.detectsFailuresFrom+allowance {
			isDown = true
		} else if node.hasReported && now-node.lastSeenAt <= state.DownTimeout {
			isDown = node.isStopped || node.status.IsDiskFailed || isDown && now-node.updatedAt > state.DownTimeout
		}
		if isDown {
			hasFailed[id] = true
		}
	}
	c.updateEvictions(current, hasFailed, now)
	for id, member := range current.Members {
		isDown := hasFailed[id] || current.Evictions[id] != nil
		if !isDown {
			c.nodes[id].lastLiveAt = now
		}
		if isDown != member.IsDown {
			c.logger.Info("member liveness changed", "member", id, "is_down", isDown)
			current.EditMember(id).IsDown = isDown
		}
	}
}

// ListOverdueMembers returns the live members that may have failed, or may be searching for the leader.
func (c *Controller) ListOverdueMembers(current *state.State, now time.Duration) (overdue []*state.Member) {
	if c.searchTime == 0 {
		return nil
	}
	// A new leader's predecessor has probably failed, and need not wait until the other members have found the leader.
	var silentVoters []*state.Member
	maxAge := OverdueHeartbeatAge + current.GetHeartbeatExtension()
	for id, node := range c.nodes {
		switch member := current.Members[id]; {
		case !member.IsLive():
		case !node.hasReported && slices.Contains(current.MetadataGroup.Voters, id):
			silentVoters = append(silentVoters, member)
		case now-node.lastSeenAt > maxAge:
			overdue = append(overdue, member)
		}
	}
	if len(overdue) > len(current.Members)/overdueDivisor {
		return silentVoters
	}
	return append(overdue, silentVoters...)
}

// RecordFailedPing records that process has not answered a ping that was sent at sentAt.
func (c *Controller) RecordFailedPing(process model.Process, sentAt time.Duration) {
	if node := c.nodes.findObservedNode(process); node != nil {
		node.failedPingAt = max(node.failedPingAt, sentAt)
	}
}

// isDeparting reports whether the replicas and stream copies of member must be recreated elsewhere.
func (o observedNodes) isDeparting(member *state.Member, now time.Duration) bool {
	return member.IsDraining || now-o[member.Process.Node].lastLiveAt > ReplacementDelay
}
