package registry

import (
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// maxLossyRangeCount bounds a shard's ranges in the result of ListLossyBuckets. The oldest are merged.
const maxLossyRangeCount = 16

// loadLossyBuckets derives m.lossyBuckets from the state and the rows.
func (m *bucketMachine) loadLossyBuckets() {
	m.lossyBuckets = m.State.LossyRanges
	m.scanRows(newKey(bucketTable), newKey(bucketTable).addTime(math.MaxInt64), func(_, value *decoder) bool {
		var summary BucketSummary
		m.decodeValue(value.data, &summary)
		m.addLossyBucket(&summary)
		return true
	})
}

func (m *bucketMachine) addLossyBucket(summary *BucketSummary) {
	if summary.MayHaveLostSpans {
		m.lossyBuckets = model.AddRange(m.lossyBuckets, m.settings.GetBucket(summary.Start))
	}
}

// ListLossyBuckets returns the result of Shard.ListLossyBuckets for each shard that this node leads.
func (s *Service) ListLossyBuckets() map[model.Shard][]model.TimeRange {
	byShard := map[model.Shard][]model.TimeRange{}
	for index, shard := range s.shards {
		if shard.group.GetStatus().IsLeader {
			byShard[model.Shard(index)] = shard.ListLossyBuckets()
		}
	}
	return byShard
}

// ListLossyBuckets returns the retained buckets with MayHaveLostSpans. It does not block.
func (s *Shard) ListLossyBuckets() (ranges []model.TimeRange) {
	m := s.machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, buckets := range m.publishedLossyBuckets {
		if buckets.From = max(buckets.From, m.published.ExpiredBefore); buckets.From < buckets.To {
			ranges = append(ranges, buckets)
		}
	}
	if excess := len(ranges) - maxLossyRangeCount; excess > 0 {
		ranges[excess].From = ranges[0].From
		ranges = slices.Delete(ranges, 0, excess)
	}
	return ranges
}
