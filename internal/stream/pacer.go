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
)

// commitPacer decides how long the committer waits between groups.
type commitPacer struct {
	lastCommitEnd   time.Time
	lastConcurrency time.Time
	// Moving averages over groups, of the time from the previous commit's end to the group's last request,
	// of the time between commits, and of the span count.
	averageSpread, averagePeriod time.Duration
	averageSpanCount             int64
}

// updateDelay returns the time to wait after the commit of group. The oldest queued request has
// already waited for queueDelay.
func (p *commitPacer) updateDelay(group *commitGroup, queueDelay time.Duration) time.Duration {
	now := time.Now()
	if group.requestCount > 1 || queueDelay > 0 {
		p.lastConcurrency = now
	}
	updateAverage(&p.averageSpread, min(max(group.updatedAt.Sub(p.lastCommitEnd), 0), maxCommitDelay))
	updateAverage(&p.averagePeriod, min(now.Sub(p.lastCommitEnd), 2*maxCommitDelay))
	updateAverage(&p.averageSpanCount, group.spanCount)
	p.lastCommitEnd = now
	if now.Sub(p.lastConcurrency) > concurrencyTimeout {
		return 0
	}
	fillTime := p.averagePeriod * targetGroupSpans / time.Duration(max(p.averageSpanCount, 1))
	return min(spreadFactor*p.averageSpread, min(max(fillTime, minCommitDelay), maxCommitDelay)-queueDelay)
}

// updateAverage adds sample to an exponential moving average.
func updateAverage[Value ~int64](average *Value, sample Value) { *average += (sample - *average) / 8 }
