package quota

import (
	"cmp"
	"math"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// maxBurstTime is how far a service may be ahead of a fixed limit. It exceeds two periods of its share.
	maxBurstTime = 8 * time.Second
	// maxReportDelay is the time from the acceptance of a span to the step that counts it, unless a node fails.
	maxReportDelay = 2 * time.Second
)

// Delivery describes accepted spans of a service with a Fixed limit.
type Delivery struct {
	_         struct{} `cbor:",toarray"`
	SpanCount int
	// MaxDelay is the longest time from the end of a span to its arrival.
	MaxDelay time.Duration
	Delays   DelayHistogram
	// FirstArrival is the time at which the first span was accepted.
	FirstArrival model.Time
}

// Deliveries is indexed by the name of the service.
type Deliveries map[string]Delivery

// Add merges delivery into the entry of name.
func (d *Deliveries) Add(name string, delivery Delivery) {
	if *d == nil {
		*d = Deliveries{}
	}
	sum := (*d)[name]
	sum.SpanCount, sum.MaxDelay = sum.SpanCount+delivery.SpanCount, max(sum.MaxDelay, delivery.MaxDelay)
	sum.Delays.addCounts(&delivery.Delays)
	if arrival := delivery.FirstArrival; arrival != 0 {
		sum.FirstArrival = min(cmp.Or(sum.FirstArrival, arrival), arrival)
	}
	(*d)[name] = sum
}

// addDelivery updates the counts of l, which must be a copy. It changes nothing before the first delivery, which needs
// format version 5.
func (l *Limit) addDelivery(delivery Delivery, now model.Time) {
	if delivery == (Delivery{}) && l.ExcessSpanCount == 0 {
		return
	}
	spanCount, elapsed := float64(delivery.SpanCount), max(now.Sub(cmp.Or(l.CountedAt, l.Since)), 0)
	balance := l.ExcessSpanCount + spanCount - l.SpansPerSecond*elapsed.Seconds()
	// Of an idle time, only the last second pays for delivery.
	l.ExcessSpanCount, l.CountedAt = max(balance, spanCount-l.SpansPerSecond, 0), now
	l.UnusedSpanCount += l.ExcessSpanCount - balance
	if delivery != (Delivery{}) {
		delivery.Delays.addCounts(l.Delays)
		l.BacklogTime, l.Delays = max(l.BacklogTime, delivery.MaxDelay), &delivery.Delays
		l.ReportDelay = max(l.ReportDelay, maxReportDelay)
		// A late report explains an excess of at most its own spans.
		if extraSeconds := (now.Sub(delivery.FirstArrival) - l.ReportDelay).Seconds(); extraSeconds > 0 && spanCount > 0 {
			l.ReportDelay += time.Duration(min(extraSeconds, spanCount/l.SpansPerSecond) * float64(time.Second))
		}
	}
}

// ChangeRate returns the Fixed limit that replaces l, which must have a fixed rate. It keeps the time that the service
// has left unused, so that a pending backlog is still accepted. It needs format version 5.
func (l *Limit) ChangeRate(spansPerSecond float64, now model.Time) *Limit {
	if spansPerSecond == l.SpansPerSecond {
		return l
	}
	idleTime := now.Sub(cmp.Or(l.CountedAt, l.Since))
	unusedSeconds := max((l.UnusedSpanCount-l.ExcessSpanCount)/l.SpansPerSecond+idleTime.Seconds(), 0)
	return &Limit{
		Mode: Fixed, Since: now, SpansPerSecond: spansPerSecond, AdmittedShare: 1,
		UnusedSpanCount: unusedSeconds * spansPerSecond,
	}
}

// getMaxBacklog returns the largest ExcessSpanCount of a service that has stayed below the limit. It assumes an
// UnusedSpanCount of at least minUnusedCount.
func (l *Limit) getMaxBacklog(minUnusedCount float64) float64 {
	rate := l.SpansPerSecond
	delayedCount := min(rate*l.BacklogTime.Seconds(), l.Delays.getMaxBacklog(rate))
	return min(max(l.UnusedSpanCount, minUnusedCount), delayedCount+rate*l.ReportDelay.Seconds())
}

// adaptFixedLimit sets the share from offeredRate, unless that would change it by less than a tenth. Bursts and
// clients that wait while they are refused exceed that share, so it is zero while the accepted spans are too far ahead.
// No rejection starts while the excess can be the backlog of a service that has stayed below the limit.
func adaptFixedLimit(limit *Limit, offeredRate float64, delivery Delivery, now model.Time) *Limit {
	adapted, rate, share := *limit, limit.SpansPerSecond, 1.0
	if adapted.addDelivery(delivery, now); adapted.ExcessSpanCount == 0 && offeredRate <= rate {
		adapted.BacklogTime, adapted.ReportDelay, adapted.Delays = 0, 0, nil
	}
	// The first batches have spans from before limit.Since, which UnusedSpanCount does not cover. Until the first delivery
	// is reported, offeredRate can be that of an earlier batch.
	maxBurst, hasCounts := rate*maxBurstTime.Seconds(), adapted.CountedAt != 0 || now.Sub(limit.Since) < maxReportDelay
	isBacklog := !limit.IsActive() && hasCounts && adapted.ExcessSpanCount <= adapted.getMaxBacklog(maxBurst)
	maxExcess := max(adapted.getMaxBacklog(0)-rate*maxReportDelay.Seconds(), 0) + maxBurst
	if rate == 0 || adapted.ExcessSpanCount > maxExcess {
		share = 0
	} else if offeredRate > rate && !isBacklog {
		share = rate / offeredRate
	}
	if (share == 1) != (limit.AdmittedShare == 1) || math.Abs(share-limit.AdmittedShare) > share/10 {
		adapted.AdmittedShare = share
	}
	if adapted == *limit {
		return limit
	}
	return &adapted
}
