package metadata

import (
	"fmt"
	"math"
	"time"

	"flowdedup/internal/model"
)

// Limits on the lag beyond getNormalLag, above which the cluster refuses a share of the requests.
//
// A failed machine delays all work for a few seconds and its own share for up to 30 s, whereas
// overload delays most of the work. So the median has a low limit and the maximum a high one.
const (
	maxMedianPartitionLag = 20 * time.Second
	// maxMedianShardLag allows for a takeover, because every shard waits for the slowest partition.
	maxMedianShardLag = 30 * time.Second
	maxTotalLag       = 40 * time.Second

	// The admitted share halves with each admissionHalvingLag above a limit, and is zero from maxExcessLag on. With an
	// exponential curve, the gain of the control loop does not depend on the offered load (journal/overload.md).
	admissionHalvingLag = 5 * time.Second
	maxExcessLag        = 20 * time.Second
)

const (
	// minRefusalDuration is how long refusal continues after a budget was full.
	minRefusalDuration = 2 * time.Second
	// Above maxCompleteBacklog, complete flows are stored alone.
	maxCompleteBacklog = maxMedianShardLag / 3
	// maxDeferralLag bounds the backlog of deferred incomplete shapes, all of which a takeover replays.
	maxDeferralLag = 10 * time.Minute
)

// getLag returns the time since the close of a window that opened at cursor.
func (s *State) getLag(cursor model.Time) time.Duration {
	return max(0, s.Time.Sub(cursor)-s.Settings.Window)
}

// IsRefusingAll reports whether the cluster admits no request.
func (s *State) IsRefusingAll() bool { return s.Refusal != "" && s.AdmittedPercent == 0 }

func (c *controller) updateRefusal(state *State, now time.Duration) {
	reason, admittedPercent := c.findFullBudget(state), 0
	switch {
	case reason != "":
		c.lastFullBudgetAt = now
	case now-c.lastFullBudgetAt < minRefusalDuration:
		return
	default:
		reason, admittedPercent = c.findExcessiveLag(state)
	}
	if reason != state.Refusal {
		c.logger.Info("cluster-wide refusal changed", "is_refusing", reason != "", "reason", reason)
	}
	state.Refusal, state.AdmittedPercent = reason, admittedPercent
}

// updateDeferral gives the CPU time of incomplete shapes to a backlog of complete flows, before that causes refusal,
// and to new requests while most nodes are overloaded. Deferred shapes delay the release of streams and of closed
// traces, so the latter needs room on every node.
func (c *controller) updateDeferral(state *State) {
	liveCount, overloadedCount, hasRoom := 0, 0, state.getLag(state.Cursor) < maxDeferralLag
	for id, node := range c.nodes {
		if state.Members[id].isLive() {
			liveCount, hasRoom = liveCount+1, hasRoom && !node.status.IsFilling
			if node.status.IsOverloaded {
				overloadedCount++
			}
		}
	}
	hasCompleteBacklog := state.Reported.Sub(state.CompleteCursor) > maxCompleteBacklog
	// A node that is still limiting its requests would refuse more of them once the shapes are being stored.
	isOverloaded := 2*overloadedCount > liveCount || state.DefersIncompleteShapes && 4*overloadedCount > liveCount
	state.DefersIncompleteShapes = hasCompleteBacklog || hasRoom && isOverloaded
}

// findFullBudget returns the reason for refusal if a byte budget is exhausted, or "".
func (c *controller) findFullBudget(state *State) string {
	for _, group := range state.Shards {
		// A shard works while a majority of its replicas has room.
		fullCount := 0
		for _, id := range group.Voters {
			if node := c.nodes[id]; node != nil && node.status.IsStoreFull {
				fullCount++
			}
		}
		if 2*fullCount > len(group.Voters) {
			return "the store is at its byte budget"
		}
	}
	var fullNode model.NodeID
	for id, node := range c.nodes {
		if node.status.IsAssemblyFull && state.Members[id].isLive() {
			fullNode = max(fullNode, id)
		}
	}
	if fullNode != "" {
		return fmt.Sprintf("assembly on node %q is at its memory budget", fullNode)
	}
	return ""
}

// findExcessiveLag returns the reason for refusal and the share to admit if decisions are too far behind, or "".
// It ignores State.Cursor, which includes incomplete shapes: refusal tears traces and so creates more of them.
func (c *controller) findExcessiveLag(state *State) (reason string, admittedPercent int) {
	reported := make([]model.Time, len(state.Partitions))
	for index, assignment := range state.Partitions {
		progress, _ := c.findProgress(assignment.Owner, model.Partition(index))
		reported[index] = max(progress.Reported, state.Reported)
	}
	stored := make([]model.Time, len(state.Shards))
	for index := range stored {
		stored[index] = max(c.observeShard(model.Shard(index)).CompleteCursor, state.CompleteCursor)
	}
	getExcess := func(median model.Time, medianLimit time.Duration, lowest model.Time) time.Duration {
		return max(state.getLag(median)-medianLimit, state.getLag(lowest)-maxTotalLag) - getNormalLag(state)
	}
	reason = "trace assembly is too far behind"
	excess := getExcess(getLowerMedian(reported), maxMedianPartitionLag, state.Reported)
	if excess <= 0 {
		reason = "storing representatives is too far behind"
	}
	switch excess = max(excess, getExcess(getLowerMedian(stored), maxMedianShardLag, state.CompleteCursor)); {
	case excess <= 0:
		return "", 0
	case excess >= maxExcessLag:
		return reason, 0
	default:
		return reason, int(100 * math.Exp2(-excess.Seconds()/admissionHalvingLag.Seconds()))
	}
}
