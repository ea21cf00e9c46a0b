package records

import (
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxListedGapBuckets is the number of buckets in one step of cluster time or one downtime, above which the empty ones
// are not listed. They do not age, so the retention does not bound their number.
const maxListedGapBuckets = 1024

// skipGap returns moment, or the end of the gap that contains it.
func (r *Reader) skipGap(moment model.Time) model.Time {
	for _, gap := range r.State.Expiry.Gaps {
		if gap.Contains(moment) {
			moment = r.State.Settings.GetBucket(gap.To).To
		}
	}
	return moment
}

// getNextListedBucket returns the start of the first listed bucket after the one at previous. The range of summary must
// end at a result of skipGap.
func (r *Reader) getNextListedBucket(summary *StoreSummary, previous model.Time) model.Time {
	settings := r.State.Settings
	start := previous.Add(settings.Bucket)
	for _, gap := range r.State.Expiry.Gaps {
		if !gap.Contains(start) || gap.To.Sub(gap.From)/settings.Bucket <= maxListedGapBuckets {
			continue
		}
		next := settings.GetBucket(gap.To).From
		// A gap that has been joined with another can cover buckets with content.
		for candidate, bucket := range summary.Buckets {
			if candidate >= start && (bucket.Totals != registry.Totals{} || bucket.MayHaveLostSpans) {
				next = min(next, candidate)
			}
		}
		for _, buckets := range summary.lossyRanges {
			if buckets.To > start {
				next = min(next, max(start, buckets.From))
			}
		}
		for _, loss := range r.State.Losses {
			first := max(start, settings.GetBucket(loss.From.Add(-settings.Window)).From)
			if r.Registry.IsAffectedByLoss(first) {
				next = min(next, first)
			}
		}
		return next
	}
	return start
}
