package metadata

import (
	"fmt"
	"time"

	"flowdedup/internal/model"
)

// Limits on the lag beyond getNormalLag. While the cluster refuses, half of each applies.
//
// A failed machine delays all work for a few seconds and its own share for up to 30 s, whereas
// overload delays most of the work. So the median has a low limit and the maximum a high one.
const (
	maxMedianPartitionLag = 20 * time.Second
	// maxMedianShardLag allows for a takeover, because every shard waits for the slowest partition.
	maxMedianShardLag = 35 * time.Second
	maxTotalLag       = 55 * time.Second
)

// minRefusalDuration is how long refusal continues after its cause has ended.
const minRefusalDuration = 2 * time.Second

// getLag returns the time since the close of a window that opened at cursor.
func (s *State) getLag(cursor model.Time) time.Duration {
	return max(0, s.Time.Sub(cursor)-s.Settings.Window)
}

func (c *controller) updateRefusal(state *State, now time.Duration) {
	reason := c.findFullBudget(state)
	if reason == "" {
		reason = c.findExcessiveLag(state)
	}
	if reason != "" {
		c.lastOverloadAt = now
	} else if now-c.lastOverloadAt < minRefusalDuration {
		return
	}
	if reason != state.Refusal {
		c.logger.Info("cluster-wide refusal changed", "is_refusing", reason != "", "reason", reason)
		state.Refusal = reason
	}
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

// findExcessiveLag returns the reason for refusal if decisions are too far behind, or "". It ignores
// State.Cursor, which includes incomplete shapes: refusal tears traces and so creates more of them.
func (c *controller) findExcessiveLag(state *State) string {
	isExcessive := func(cursor model.Time, limit time.Duration) bool {
		if state.Refusal != "" {
			limit /= 2
		}
		return state.getLag(cursor) > getNormalLag(state)+limit
	}
	reported := make([]model.Time, len(state.Partitions))
	for index, assignment := range state.Partitions {
		progress, _ := c.findProgress(assignment.Owner, model.Partition(index))
		reported[index] = max(progress.Reported, state.Reported)
	}
	stored := make([]model.Time, len(state.Shards))
	for index := range stored {
		stored[index] = max(c.observeShard(model.Shard(index)).CompleteCursor, state.CompleteCursor)
	}
	switch {
	case isExcessive(getLowerMedian(reported), maxMedianPartitionLag) || isExcessive(state.Reported, maxTotalLag):
		return "trace assembly is too far behind"
	case isExcessive(getLowerMedian(stored), maxMedianShardLag) || isExcessive(state.CompleteCursor, maxTotalLag):
		return "storing representatives is too far behind"
	}
	return ""
}
