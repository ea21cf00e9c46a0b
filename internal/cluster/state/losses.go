package state

import "flowdedup/internal/platform/model"

// AddLossRange adds a range of arrival times to the Losses of a cloned state.
func (s *State) AddLossRange(added model.TimeRange) {
	s.Losses = model.AddRange(s.Losses, added)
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
