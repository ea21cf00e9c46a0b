package registry

import "flowdedup/internal/platform/model"

// maxLossEdgeBucketCount is the number of buckets that a loss command of format version 5 marks at each end of its
// range, with one row each. Only a downtime or a step of cluster time makes that range longer.
const maxLossEdgeBucketCount = 512

// listVersion5LossyBuckets returns the starts of the buckets from the one at start to the one that contains end-1.
func listVersion5LossyBuckets(start, end model.Time, settings model.Settings) (starts []model.Time) {
	for ; start < end; start = start.Add(settings.Bucket) {
		if len(starts) == maxLossEdgeBucketCount {
			start = max(start, settings.GetBucket(end-1).To.Add(-maxLossEdgeBucketCount*settings.Bucket))
		}
		starts = append(starts, start)
	}
	return starts
}
