package metadata

import "flowdedup/internal/platform/model"

// Only a shard knows that it has continued from an old or empty replica. Its marks are not added to State.Losses,
// because those mark the adjacent buckets too.

func (c *controller) updateLossyBuckets(state *State) {
	for index := range state.Shards {
		group := &state.Shards[index]
		if node := c.nodes[group.Leader]; node != nil {
			if ranges, isReported := node.status.LossyBuckets[model.Shard(index)]; isReported {
				group.LossyBuckets = append([]model.TimeRange(nil), ranges...)
			}
		}
	}
}

// ListLostRanges returns the union of s.Losses and the shards' LossyBuckets, in ascending order.
func (s *State) ListLostRanges() []model.TimeRange {
	ranges := s.Losses
	for _, group := range s.Shards {
		for _, buckets := range group.LossyBuckets {
			ranges = model.AddRange(ranges, buckets)
		}
	}
	return ranges
}
