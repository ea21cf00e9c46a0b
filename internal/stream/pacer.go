package stream

import "time"

// A commit has a fixed CPU cost on two nodes, so requests accumulate after each one: for the time in
// which targetGroupSpans arrive, within [minCommitDelay, maxCommitDelay] (journal/wake-ups.md).
const (
	targetGroupSpans = 4096
	minCommitDelay   = 8 * time.Millisecond
	maxCommitDelay   = 40 * time.Millisecond

	// Clients that wait for each acknowledgement all send early in the delay, and the rest of it would
	// only slow them. The delay is therefore at most spreadFactor times the time until the last request.
	spreadFactor = 3
	// There is no delay if no two requests have overlapped for concurrencyTimeout.
	concurrencyTimeout = time.Second

	// After a group whose requests were spread over the full delay, client sockets are read only once per commit.
	// That hides when requests are sent, so it ends after batchedCommitCount commits.
	batchedCommitCount = 64
)

// commitPacer decides how long the committer waits between groups.
type commitPacer struct {
	lastCommitEnd   time.Time
	lastConcurrency time.Time
	// Moving averages over groups, of the time from the previous commit's end to the group's last request,
	// of the time between commits, and of the span count.
	averageSpread, averagePeriod time.Duration
	averageSpanCount             int64
	// remainingBatchCount is positive if the next group's requests are read in one batch.
	remainingBatchCount int
}

// updateDelay returns the time to wait after the commit of group or, if isBatched, the interval between read
// batches. The oldest queued request has already waited for queueDelay.
func (p *commitPacer) updateDelay(group *commitGroup, queueDelay time.Duration) (delay time.Duration, isBatched bool) {
	now := time.Now()
	if group.requestCount > 1 || queueDelay > 0 {
		p.lastConcurrency = now
	}
	var spread time.Duration
	if p.remainingBatchCount > 0 {
		p.remainingBatchCount--
	} else {
		spread = min(max(group.updatedAt.Sub(p.lastCommitEnd), 0), maxCommitDelay)
		updateAverage(&p.averageSpread, spread)
	}
	updateAverage(&p.averagePeriod, min(now.Sub(p.lastCommitEnd), 2*maxCommitDelay))
	updateAverage(&p.averageSpanCount, group.spanCount)
	p.lastCommitEnd = now
	if now.Sub(p.lastConcurrency) > concurrencyTimeout {
		return 0, false
	}
	fillTime := p.averagePeriod * targetGroupSpans / time.Duration(max(p.averageSpanCount, 1))
	fullDelay := min(max(fillTime, minCommitDelay), maxCommitDelay)
	if spreadFactor*min(spread, p.averageSpread) >= fullDelay {
		p.remainingBatchCount = batchedCommitCount
	}
	if p.remainingBatchCount > 0 {
		return min(spreadFactor*p.averageSpread, fullDelay), true
	}
	return min(spreadFactor*p.averageSpread, fullDelay-queueDelay), false
}

// updateAverage adds sample to an exponential moving average.
func updateAverage[Value ~int64](average *Value, sample Value) { *average += (sample - *average) / 8 }
