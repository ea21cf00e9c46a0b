package control

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Only a shard knows that it has continued from an old or empty replica. Its marks are not added to State.Losses,
// because those mark the adjacent buckets too.

func (c *Controller) updateLossyBuckets(state *state.State) {
	for index := range state.Shards {
		group := &state.Shards[index]
		if node := c.nodes[group.Leader]; node != nil {
			if ranges, isReported := node.status.LossyBuckets[model.Shard(index)]; isReported {
				group.LossyBuckets = append([]model.TimeRange(nil), ranges...)
			}
		}
	}
}
