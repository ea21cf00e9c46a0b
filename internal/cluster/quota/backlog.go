package quota

import (
	"math"
	"time"
)

const (
	// usualRateFactor is the growth up to which a service gets no limit for LogSpace or AssemblyMemory.
	usualRateFactor = 2
	// maxBacklogPause exceeds the backoff of a Collector. After that time without a high rate, a backlog has ended.
	maxBacklogPause = time.Minute
	// usualDelayTime is the time over which backlogEstimate.usualDelaySeconds is averaged.
	usualDelayTime = 5 * time.Minute
	// minDelayChangeRate is in seconds a second. The delay falls by over 1 while a queue drains, and grows by 0.5 while
	// agents deliver whole queues in turn. That of a flood with a slow clock is constant.
	minDelayChangeRate = 0.25
	// maxOutageTime keeps the result of explainsExcess finite.
	maxOutageTime = 24 * time.Hour
)

// backlogEstimate tells the delivery of queued spans from a flood, in one Measure of one service.
type backlogEstimate struct {
	// usualRate includes usualRateFactor, and excess is the amount above it.
	usualRate, excess float64
	// highRateTime is the time above usualRate since excess was zero, and lowRateTime the time since its last step.
	highRateTime, lowRateTime time.Duration
	// usualDelaySeconds is the mean delay without an excess. It includes the offset of the service's clock.
	usualDelaySeconds float64
	// usualTime is the time that usualDelaySeconds covers, up to usualDelayTime.
	usualTime time.Duration
	// minDelaySeconds and maxDelaySeconds bound the delays during highRateTime.
	minDelaySeconds, maxDelaySeconds float64
	// outageSeconds is the further delay that the spans had before the excess began. It omits the delay that a flood
	// causes in its own queue.
	outageSeconds float64
}

func (b *backlogEstimate) addSample(sample *Usage, measure Measure, usualRate float64, elapsed time.Duration) {
	b.usualRate = usualRateFactor * usualRate
	b.excess = max(b.excess+(sample[measure]-b.usualRate)*elapsed.Seconds(), 0)
	delaySeconds := sample.getPerSpan(DelaySeconds)
	if b.highRateTime == 0 {
		b.minDelaySeconds, b.maxDelaySeconds = delaySeconds, delaySeconds
	}
	if b.lowRateTime += elapsed; sample[measure] > b.usualRate {
		b.minDelaySeconds, b.maxDelaySeconds = min(b.minDelaySeconds, delaySeconds), max(b.maxDelaySeconds, delaySeconds)
		b.highRateTime, b.lowRateTime = b.highRateTime+elapsed, 0
	}
	if b.excess > 0 && b.lowRateTime < maxBacklogPause {
		b.outageSeconds = max(b.outageSeconds, delaySeconds-b.getUsualDelaySeconds()-b.highRateTime.Seconds())
		return
	}
	if b.excess, b.highRateTime, b.outageSeconds = 0, 0, 0; sample[Spans] > 0 && elapsed > 0 {
		b.usualTime = min(b.usualTime+elapsed, usualDelayTime)
		b.usualDelaySeconds += (delaySeconds - b.usualDelaySeconds) * elapsed.Seconds() / b.usualTime.Seconds()
	}
}

func (b *backlogEstimate) getUsualDelaySeconds() float64 {
	if b.usualTime <= recentTime { // So few samples can be the start of the backlog.
		return 0
	}
	return b.usualDelaySeconds
}

// explainsExcess reports whether the service can have queued its excess at its usual rate.
func (b *backlogEstimate) explainsExcess() bool {
	if b.maxDelaySeconds-b.minDelaySeconds < minDelayChangeRate*(b.highRateTime-recentTime).Seconds() {
		return false
	}
	// The mean delay of a backlog that arrives at once is half of the outage, during which the baseline has decayed.
	outageSeconds := min(2*b.outageSeconds, maxOutageTime.Seconds())
	return b.excess < b.usualRate*baselineTime.Seconds()*math.Expm1(outageSeconds/baselineTime.Seconds())
}

// updateBacklogs adds the latest sample of history. A service can have had any rate at which nodes do not report it.
func (p *Policy) updateBacklogs(history *serviceHistory, elapsed time.Duration) {
	if p.baselineWeight == 0 {
		return
	}
	for measure, baseline := range history.Baseline {
		usualRate := max(baseline, p.total.Baseline[measure]/ReportedShareDivisor) / p.baselineWeight
		history.backlogs[measure].addSample(&history.latest, Measure(measure), usualRate, elapsed)
	}
}
