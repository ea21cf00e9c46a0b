package metadata

import (
	"fmt"
	"math"
	"time"

	"flowdedup/internal/admission"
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
	overloadReason = "the cluster is overloaded"
	// minRefusalDuration is how long refusal continues after a budget was full.
	minRefusalDuration = 2 * time.Second
	// Above maxCompleteBacklog, complete flows are stored alone. It exceeds the backlog of a steady overload, because
	// deferred shapes delay the release of streams.
	maxCompleteBacklog = maxMedianShardLag
)

// getLag returns the time since the close of a window that opened at cursor.
func (s *State) getLag(cursor model.Time) time.Duration {
	return max(0, s.Time.Sub(cursor)-s.Settings.Window)
}

// GetExcessLag returns the decision lag beyond that of a cluster that keeps up.
func (s *State) GetExcessLag() time.Duration {
	return max(0, s.getLag(s.CompleteCursor)-getNormalLag(s))
}

// IsRefusingAll reports whether the cluster admits no request.
func (s *State) IsRefusingAll() bool { return s.Refusal != "" && s.AdmittedPercent == 0 }

// IsRefusingAt reports whether the cluster refuses the requests that arrive at now.
func (s *State) IsRefusingAt(now model.Time) bool {
	return s.Refusal != "" && !admission.IsAdmittedAt(now, s.AdmittedPercent)
}

func (c *controller) updateRefusal(state *State, now time.Duration) {
	state.DefersIncompleteShapes = state.Reported.Sub(state.CompleteCursor) > maxCompleteBacklog
	reason, admittedPercent := c.findExcessiveLag(state)
	areNodesRefusing := c.areMostNodesOverloaded(state)
	if state.Refusal == overloadReason {
		c.dutyCycle.ResumeAt(state.AdmittedPercent)
	}
	sustainablePercent := c.dutyCycle.UpdatePercent(admission.ClusterLoad{
		Time: state.Time, AdmittedCount: c.admittedCount, RefusedCount: c.refusedCount,
		AreNodesRefusing: areNodesRefusing, IsLagExcessive: reason != "",
		Cursor: c.getMedianCompleteCursor(state), NormalCursor: state.Time.Add(-state.Settings.Window - getNormalLag(state)),
	})
	c.admittedCount, c.refusedCount = 0, 0
	state.IsOverloaded = areNodesRefusing || sustainablePercent < 100
	if reason != "" {
		admittedPercent = min(admittedPercent, sustainablePercent)
	} else if sustainablePercent < 100 {
		reason, admittedPercent = overloadReason, sustainablePercent
	}
	if fullBudget := c.findFullBudget(state); fullBudget != "" {
		reason, admittedPercent, c.lastFullBudgetAt = fullBudget, 0, now
	} else if now-c.lastFullBudgetAt < minRefusalDuration {
		return
	}
	if reason != state.Refusal {
		c.logger.Info("cluster-wide refusal changed", "is_refusing", reason != "", "reason", reason)
	}
	state.Refusal, state.AdmittedPercent = reason, admittedPercent
}

func (c *controller) areMostNodesOverloaded(state *State) bool {
	liveCount, overloadedCount := 0, 0
	for id, node := range c.nodes {
		if state.Members[id].isLive() {
			if liveCount++; node.status.IsOverloaded {
				overloadedCount++
			}
		}
	}
	return 2*overloadedCount > liveCount
}

func (c *controller) getMedianCompleteCursor(state *State) model.Time {
	cursors := make([]model.Time, len(state.Shards))
	for index := range cursors {
		cursors[index] = max(c.observeShard(model.Shard(index)).CompleteCursor, state.CompleteCursor)
	}
	return getLowerMedian(cursors)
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
	getExcess := func(median model.Time, medianLimit time.Duration, lowest model.Time) time.Duration {
		return max(state.getLag(median)-medianLimit, state.getLag(lowest)-maxTotalLag) - getNormalLag(state)
	}
	reason = "trace assembly is too far behind"
	excess := getExcess(getLowerMedian(reported), maxMedianPartitionLag, state.Reported)
	if excess <= 0 {
		reason = "storing representatives is too far behind"
	}
	switch excess = max(excess, getExcess(c.getMedianCompleteCursor(state), maxMedianShardLag, state.CompleteCursor)); {
	case excess <= 0:
		return "", 0
	case excess >= maxExcessLag:
		return reason, 0
	default:
		return reason, int(100 * math.Exp2(-excess.Seconds()/admissionHalvingLag.Seconds()))
	}
}
