package metadata

import (
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// SlowDiskLatency is the NodeStatus.WriteLatency above which a disk may count as slow. It must also
	// exceed slowDiskFactor times the median, because overload slows the writes of all nodes.
	SlowDiskLatency = 300 * time.Millisecond
	slowDiskFactor  = 10
	// slowDiskDuration is how long a disk counts as slow after its last high latency.
	slowDiskDuration = 30 * time.Second
)

// findSlowDisk returns the member that must be marked down for its slow disk, or "". Such a node still
// makes progress, but every reader waits for it. It stays up while over a tenth of the members are
// unavailable, because its copies and its capacity may then be needed.
func (c *controller) findSlowDisk(state *State, now time.Duration) (slowNode model.NodeID) {
	latencies := make([]time.Duration, 0, len(state.Members))
	for _, node := range c.nodes {
		if node.hasReported && now-node.lastSeenAt <= downTimeout && !node.isStopped && !node.status.IsDiskFailed {
			latencies = append(latencies, node.status.WriteLatency)
		}
	}
	if len(latencies) < max(groupSize, len(state.Members)-len(state.Members)/suspensionDivisor) {
		return ""
	}
	slices.Sort(latencies)
	limit := max(SlowDiskLatency, slowDiskFactor*latencies[len(latencies)/2])
	for id, node := range c.nodes {
		if node.status.WriteLatency > limit {
			node.slowDiskUntil = node.lastSeenAt + slowDiskDuration
		}
		if now < node.slowDiskUntil {
			slowNode = max(slowNode, id)
		}
	}
	return slowNode
}
