package quota

import (
	"cmp"
	"math"
	"time"

	"flowdedup/internal/platform/model"
)

// maxBurstTime is how far a service may be ahead of a fixed limit. It exceeds two periods of its share.
const maxBurstTime = 8 * time.Second

// Delivery describes accepted spans of a service with a Fixed limit.
type Delivery struct {
	_         struct{} `cbor:",toarray"`
	SpanCount int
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
	sum.SpanCount += delivery.SpanCount
	if arrival := delivery.FirstArrival; arrival != 0 {
		sum.FirstArrival = min(cmp.Or(sum.FirstArrival, arrival), arrival)
	}
	(*d)[name] = sum
}

// addDelivery updates ExcessSpanCount of l, which must be a copy.
func (l *Limit) addDelivery(delivery Delivery, now model.Time) {
	if delivery.SpanCount == 0 && l.ExcessSpanCount == 0 {
		return
	}
	getAllowance := func(since model.Time) float64 { return l.SpansPerSecond * max(now.Sub(since), 0).Seconds() }
	spanCount := float64(delivery.SpanCount)
	balance := l.ExcessSpanCount + spanCount - getAllowance(cmp.Or(l.CountedAt, l.Since))
	// The idle time before delivery does not pay for it.
	l.ExcessSpanCount, l.CountedAt = max(balance, spanCount-getAllowance(delivery.FirstArrival), 0), now
}

// adaptFixedLimit rejects nothing until the accepted spans are maxBurstTime ahead of the rate, and everything while
// they are. It then sets the share from offeredRate, unless that would change it by less than a tenth.
func adaptFixedLimit(limit *Limit, offeredRate float64, delivery Delivery, now model.Time) *Limit {
	adapted, rate, share := *limit, limit.SpansPerSecond, 1.0
	adapted.addDelivery(delivery, now)
	if rate == 0 || adapted.ExcessSpanCount > rate*maxBurstTime.Seconds() {
		share = 0
	} else if offeredRate > rate && limit.IsActive() {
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
