package quota

import (
	"time"

	"flowdedup/internal/platform/model"
)

// A backlog that would exhaust the logs, the memory or the storing time gets a limit with the cause Backlog. It refuses
// only delayed spans, which clients retry, and it ends when there is space again. A large backlog thus arrives in
// several bursts.

// storingResumptionFill is the part of each bucket of StoringTime that may be used when a Backlog limit ends.
const storingResumptionFill = 0.5

// deferral is what a Policy remembers of the successive Backlog limits of one service.
type deferral struct {
	// firstLimitedAt and lastLimitedAt are the times of the first and the last step with such a limit.
	firstLimitedAt, lastLimitedAt model.Time
	// firstDelaySeconds is the highest delay at the start of an early limit. It covers more than the first one, before
	// which agents can deliver whole queues in turn, whose mean delay is half of that of their oldest spans.
	firstDelaySeconds float64
	// lastDelaySeconds is the delay at the start of the latest limit.
	lastDelaySeconds float64
	// timelyExcess is like backlogEstimate.excess, for the spans that the current limit has accepted.
	timelyExcess [Bytes + 1]float64
}

// recordStart records that a limit is needed for spans with delaySeconds. It reports whether their queue keeps growing,
// as that of a flood does, whose retries would block the queue's other services without end.
func (d *deferral) recordStart(input Input, delaySeconds float64) (isGrowing bool) {
	// A backlog has a burst in each cycleTime.
	cycleTime := getMaxBacklogLimitTime(input.Settings, LogSpace) + maxBacklogPause
	if input.Time.Sub(d.lastLimitedAt) > cycleTime || d.firstLimitedAt == 0 {
		*d = deferral{firstLimitedAt: input.Time}
	}
	if input.Time.Sub(d.firstLimitedAt) < cycleTime {
		d.firstDelaySeconds = max(d.firstDelaySeconds, delaySeconds)
	}
	d.lastLimitedAt, d.timelyExcess = input.Time, [Bytes + 1]float64{}
	// Another agent's longer outage also raises the delay. But the spans that precede the first limit are finite, and
	// the delay of later ones falls while their queue drains.
	isGrowing = delaySeconds > d.firstDelaySeconds+cycleTime.Seconds()/2 &&
		delaySeconds < input.Time.Sub(d.firstLimitedAt).Seconds() && delaySeconds >= d.lastDelaySeconds
	d.lastDelaySeconds = delaySeconds
	return isGrowing
}

// getMaxBacklogLimitTime exceeds the time for which resource holds a burst. A later shortage has another cause.
func getMaxBacklogLimitTime(settings model.Settings, resource Resource) time.Duration {
	duration := 2*settings.Window + recentTime
	if resource != AssemblyMemory {
		duration += settings.Lookback
	}
	return duration
}

// canDeferOverflow reports whether bucket is one of StoringTime, and drains at usualRateFactor times the service's
// usual span rate. Otherwise a backlog would block its queue for longer than its outage, or for ever.
func (h *serviceHistory) canDeferOverflow(bucket *leakyBucket) bool {
	return bucket.resource == StoringTime && h.backlogs[Spans].usualRate*h.recent.getPerSpan(bucket.measure) < bucket.rate
}

// startBacklogLimit returns nil unless the delay of a service explains its excess in measure.
func (p *Policy) startBacklogLimit(input Input, history *serviceHistory, resource Resource, measure Measure) *Limit {
	estimate := &history.backlogs[measure]
	if !input.CanDeferBacklogs || !estimate.explainsExcess() ||
		history.deferral.recordStart(input, history.recent.getPerSpan(DelaySeconds)-estimate.getUsualDelaySeconds()) {
		return nil
	}
	minDelaySeconds := estimate.getUsualDelaySeconds() + min(estimate.outageSeconds, input.Settings.Window.Seconds())/2
	return &Limit{
		Mode: Automatic, Since: input.Time, Resource: resource, Cause: Backlog,
		BacklogTime: time.Duration(minDelaySeconds * float64(time.Second)),
		Threshold:   p.getResumptionFill(input.Settings.Window, resource, estimate),
	}
}

// getResumptionFill returns the fill of resource that leaves space for the next burst of a backlog.
func (p *Policy) getResumptionFill(window time.Duration, resource Resource, estimate *backlogEstimate) float64 {
	if resource == StoringTime {
		return storingResumptionFill
	}
	trend, usualRatio := p.fullestLog, p.usualLogRatio
	if resource != LogSpace {
		usualSpanCount := p.total.Baseline[Spans] / p.baselineWeight * window.Seconds()
		trend, usualRatio = p.memory, usualSpanCount/max(usualSpanCount+estimate.excess, 1)
	}
	spareFill, burstFill := max(maxSpaceFill-trend.fill*usualRatio, 0), 2*recentTime.Seconds()*trend.slope
	return maxSpaceFill - min(max(burstFill, spareFill/4), spareFill*3/4)
}

// updateBacklogLimit returns limit, nil if it has ended, or its replacement if the accepted spans are a flood.
func (p *Policy) updateBacklogLimit(input Input, name string, limit *Limit, buckets *bucketSet) *Limit {
	history := p.services[name]
	history.deferral.lastLimitedAt = input.Time
	if history.hasTimelyFlood(input.Settings.Window) || history.findOverflow(buckets, true) != nil {
		input.CanDeferBacklogs = false
		if replacement := p.findLimit(input, name, buckets); replacement != nil {
			history.causeSeenAt = input.Time
			return replacement
		}
	}
	isFull := limit.Resource == AssemblyMemory && p.memory.fill > limit.Threshold ||
		limit.Resource == LogSpace && p.fullestLog.fill*p.logGrowth > limit.Threshold ||
		history.exceedsFill(buckets, StoringTime, storingResumptionFill)
	if !isFull || input.Time.Sub(limit.Since) > getMaxBacklogLimitTime(input.Settings, limit.Resource) {
		return nil
	}
	return limit
}

// updateTimelyExcess adds the latest sample, unless its delay shows that nodes did not apply limit yet.
func (h *serviceHistory) updateTimelyExcess(limit *Limit, elapsed time.Duration) {
	if h.latest.getPerSpan(DelaySeconds) >= limit.BacklogTime.Seconds() {
		return
	}
	for measure, excess := range h.deferral.timelyExcess {
		excess += (h.latest[measure] - h.backlogs[measure].usualRate) * elapsed.Seconds()
		h.deferral.timelyExcess[measure] = max(excess, 0)
	}
}

// hasTimelyFlood reports whether timelyExcess is more than a delay below Limit.BacklogTime explains.
func (h *serviceHistory) hasTimelyFlood(window time.Duration) bool {
	for measure, excess := range h.deferral.timelyExcess {
		if excess > h.backlogs[measure].usualRate*max(window/2, recentTime).Seconds() {
			return true
		}
	}
	return false
}
