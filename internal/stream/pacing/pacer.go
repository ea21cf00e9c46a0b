// Package pacing decides how long a stream's writer lets requests accumulate after a commit. It follows the rate of
// spans, and how long requests keep arriving after each commit.
package pacing

import "time"

// A commit has a fixed CPU cost on two nodes, so requests accumulate after each one: for the time in
// which targetGroupSpans arrive, within [minCommitDelay, Pacer.MaxDelay] (journal/read-batching.md).
const (
	targetGroupSpans = 12288
	minCommitDelay   = 8 * time.Millisecond

	// There is no delay if no two requests have overlapped for concurrencyTimeout.
	concurrencyTimeout = time.Second
)

// Group describes the requests of one commit.
type Group struct {
	RequestCount, SpanCount int64
	// CreatedAt and UpdatedAt are the times of the first and the last request.
	CreatedAt, UpdatedAt time.Time
	// HasSuccessor is true if the next group started while this one was queued.
	HasSuccessor bool
}

// Pacer decides how long the committer waits between groups.
type Pacer struct {
	MaxDelay        time.Duration
	lastCommitEnd   time.Time
	lastConcurrency time.Time
	isBatched       bool
	// usefulDelay estimates for how long after a commit requests keep arriving. Clients that wait for
	// acknowledgements all send early, and a longer delay would only slow them.
	usefulDelay time.Duration
	// Moving averages over groups, of the time between commits and of the span count.
	averagePeriod    time.Duration
	averageSpanCount int64
}

// UpdateDelay returns the time to wait after the commit of group or, if isBatched, the interval between read
// batches. The oldest queued request has already waited for queueDelay.
func (p *Pacer) UpdateDelay(group Group, queueDelay time.Duration) (delay time.Duration, isBatched bool) {
	now := time.Now()
	if group.RequestCount > 1 || queueDelay > 0 {
		p.lastConcurrency = now
	}
	p.updateUsefulDelay(group)
	UpdateAverage(&p.averagePeriod, min(now.Sub(p.lastCommitEnd), 2*p.MaxDelay))
	UpdateAverage(&p.averageSpanCount, group.SpanCount)
	p.lastCommitEnd = now
	if now.Sub(p.lastConcurrency) > concurrencyTimeout {
		p.isBatched = false
		return 0, false
	}
	fillTime := p.averagePeriod * targetGroupSpans / time.Duration(max(p.averageSpanCount, 1))
	fullDelay := min(max(fillTime, minCommitDelay), p.MaxDelay)
	remainingDelay := fullDelay - queueDelay
	if p.isBatched { // An interval includes the time to read and commit its batch.
		remainingDelay = fullDelay - now.Sub(group.CreatedAt)
	}
	if p.isBatched = p.usefulDelay >= remainingDelay; p.isBatched {
		return fullDelay, true
	}
	return min(p.usefulDelay, remainingDelay), false
}

// updateUsefulDelay follows a decrease faster than an increase, because waiting clients build a backlog meanwhile.
func (p *Pacer) updateUsefulDelay(group Group) {
	spread := min(group.UpdatedAt.Sub(p.lastCommitEnd), p.MaxDelay)
	if spread <= 0 || group.HasSuccessor { // The group was not open for the whole delay.
		return
	}
	// The next request is due one mean gap after the last. The margin lets the delay grow.
	nextArrival := spread + spread/time.Duration(group.RequestCount)
	if sample := nextArrival * 3 / 2; sample < p.usefulDelay {
		p.usefulDelay -= (p.usefulDelay - sample) / 2
	} else {
		p.usefulDelay += (sample - p.usefulDelay) / 4
	}
}

// UpdateAverage adds sample to an exponential moving average.
func UpdateAverage[Value ~int64 | float64](average *Value, sample Value) {
	*average += (sample - *average) / 8
}
