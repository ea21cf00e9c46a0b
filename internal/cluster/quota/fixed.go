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
	// maxReportDelay is the time from the acceptance of a span to the step that counts it.
	maxReportDelay = 2 * time.Second
)

// Delivery describes accepted spans of a service with a Fixed limit.
type Delivery struct {
	_         struct{} `cbor:",toarray"`
	SpanCount int
	// MaxDelay is the longest time from the end of a span to its arrival.
	MaxDelay time.Duration
}

// Deliveries is indexed by the name of the service.
type Deliveries map[string]Delivery

// Add merges delivery into the entry of name.
func (d *Deliveries) Add(name string, delivery Delivery) {
	if *d == nil {
		*d = Deliveries{}
	}
	sum := (*d)[name]
	(*d)[name] = Delivery{SpanCount: sum.SpanCount + delivery.SpanCount, MaxDelay: max(sum.MaxDelay, delivery.MaxDelay)}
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
	if delivery.MaxDelay > 0 {
		l.BacklogTime = max(l.BacklogTime, delivery.MaxDelay+maxReportDelay)
	}
}

// adaptFixedLimit sets the share from offeredRate, unless that would change it by less than a tenth. Bursts and
// clients that wait while they are refused exceed that share, so it is zero while the accepted spans are too far ahead.
// No rejection starts while the excess can be the backlog of a service that has stayed below the limit.
func adaptFixedLimit(limit *Limit, offeredRate float64, delivery Delivery, now model.Time) *Limit {
	adapted, rate, share := *limit, limit.SpansPerSecond, 1.0
	if adapted.addDelivery(delivery, now); adapted.ExcessSpanCount == 0 && offeredRate <= rate {
		adapted.BacklogTime = 0
	}
	maxBacklog := min(adapted.UnusedSpanCount, rate*adapted.BacklogTime.Seconds())
	isBacklog := !limit.IsActive() && maxBacklog > 0 && adapted.ExcessSpanCount <= maxBacklog
	maxExcess := max(maxBacklog-rate*maxReportDelay.Seconds(), 0) + rate*maxBurstTime.Seconds()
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
