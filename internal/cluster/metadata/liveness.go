package metadata

import (
	"context"
	"slices"
	"time"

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
	// overdueHeartbeatAge is the heartbeat age at which the leader of a large cluster pings a member.
	overdueHeartbeatAge = maxHeartbeatHold + 300*time.Millisecond
	// If more than one member in overdueDivisor is overdue, the leader itself is suspect, and pings none.
	overdueDivisor = 10
)

// getSearchTime returns how long a member of a large cluster may wait between attempts to find the leader.
func getSearchTime(state *State) time.Duration {
	return (2 * retryJitterPerNode * time.Duration(len(state.Members))).Truncate(time.Second)
}

// getSearchAllowance returns the time by which node's heartbeat timeout is extended. A node that has failed a ping
// is not searching for the leader.
func (c *controller) getSearchAllowance(node *observedNode) time.Duration {
	if node.failedPingAt > node.lastSeenAt {
		return 0
	}
	return c.searchTime
}

// getDownTimeout returns the current heartbeat age at which a member is marked down.
func (c *controller) getDownTimeout(now time.Duration) time.Duration {
	resumedCount := 0
	for _, node := range c.nodes {
		if node.resumedAt != 0 && now-node.resumedAt < resumptionPeriod {
			resumedCount++
		}
	}
	if resumedCount >= minResumedCount {
		return overloadedDownTimeout
	}
	return downTimeout
}

func (c *controller) updateLiveness(state *State, now time.Duration) {
	for id := range c.nodes {
		if state.Members[id] == nil {
			delete(c.nodes, id)
		}
	}
	c.searchTime = getSearchTime(state) + state.getHeartbeatExtension()
	hasFailed, timeout := map[model.NodeID]bool{}, c.getDownTimeout(now)
	for id, member := range state.Members {
		node := c.observeNode(member.Process, now)
		isDown, allowance := member.IsDown, c.getSearchAllowance(node)
		// A node that gets no responses has no lease, and learns of no work.
		isSilent := now-node.lastSeenAt > timeout+allowance || now-node.updatedAt > overloadedDownTimeout+allowance
		if isSilent && now >= c.detectsFailuresFrom+allowance {
			isDown = true
		} else if node.hasReported && now-node.lastSeenAt <= downTimeout {
			isDown = node.isStopped || node.status.IsDiskFailed || isDown && now-node.updatedAt > downTimeout
		}
		if isDown {
			hasFailed[id] = true
		}
	}
	c.updateEvictions(state, hasFailed, now)
	for id, member := range state.Members {
		isDown := hasFailed[id] || state.Evictions[id] != nil
		if !isDown {
			c.nodes[id].lastLiveAt = now
		}
		if isDown != member.IsDown {
			c.logger.Info("member liveness changed", "member", id, "is_down", isDown)
			state.editMember(id).IsDown = isDown
		}
	}
}

// listOverdueMembers returns the live members that may have failed, or may be searching for the leader.
func (c *controller) listOverdueMembers(state *State, now time.Duration) (overdue []*Member) {
	if c.searchTime == 0 {
		return nil
	}
	// A new leader's predecessor has probably failed, and need not wait until the other members have found the leader.
	var silentVoters []*Member
	maxAge := overdueHeartbeatAge + state.getHeartbeatExtension()
	for id, node := range c.nodes {
		switch member := state.Members[id]; {
		case !member.isLive():
		case !node.hasReported && slices.Contains(state.MetadataGroup.Voters, id):
			silentVoters = append(silentVoters, member)
		case now-node.lastSeenAt > maxAge:
			overdue = append(overdue, member)
		}
	}
	if len(overdue) > len(state.Members)/overdueDivisor {
		return silentVoters
	}
	return append(overdue, silentVoters...)
}

// pingOverdueMembers records in the background which overdue members fail a ping. The caller must hold l.mutex.
func (l *leader) pingOverdueMembers(ctx context.Context, state *State, now time.Duration) {
	for _, member := range l.controller.listOverdueMembers(state, now) {
		node := l.controller.nodes[member.Process.Node]
		go func() {
			if len(l.pingMembers(ctx, []*Member{member}, leaderCallTimeout)) == 0 {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				node.failedPingAt = max(node.failedPingAt, now)
			}
		}()
	}
}

// isDeparting reports whether the replicas and stream copies of member must be recreated elsewhere.
func (c *controller) isDeparting(member *Member, now time.Duration) bool {
	return member.IsDraining || now-c.nodes[member.Process.Node].lastLiveAt > replacementDelay
}
