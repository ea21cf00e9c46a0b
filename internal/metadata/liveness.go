package metadata

import "time"

// The heartbeat timeout is overloadedDownTimeout while minResumedCount processes have resumed their heartbeats
// after a silence within resumptionPeriod. That shows overload, to which each failover would add replays.
const (
	overloadedDownTimeout = 10 * time.Second
	minResumedCount       = 2
	resumptionPeriod      = time.Minute
)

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
	slowNode := c.findSlowDisk(state, now)
	// In a large cluster, a member whose heartbeat fails waits for seconds before each further attempt.
	searchTime := (2 * retryJitterPerNode * time.Duration(len(state.Members))).Truncate(time.Second)
	timeout := c.getDownTimeout(now) + searchTime
	for id, member := range state.Members {
		node := c.observeNode(member.Process, now)
		isSilent := now-node.lastSeenAt > timeout
		isDown := member.IsDown
		if isSilent && now >= c.detectsFailuresFrom+searchTime {
			isDown = true
		} else if node.hasReported && !isSilent {
			isDown = node.isStopped || node.status.IsDiskFailed || id == slowNode
		}
		if !isDown {
			node.lastLiveAt = now
		}
		if isDown != member.IsDown {
			c.logger.Info("member liveness changed", "member", id, "is_down", isDown)
			state.editMember(id).IsDown = isDown
		}
	}
}

// isDeparting reports whether the replicas and stream copies of member must be recreated elsewhere.
func (c *controller) isDeparting(member *Member, now time.Duration) bool {
	return member.IsDraining || now-c.nodes[member.Process.Node].lastLiveAt > replacementDelay
}
