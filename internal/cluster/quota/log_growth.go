package quota

import "slices"

// logHistoryResolution is the number of intervals into which a logHistory divides the time for which logs hold a span.
const logHistoryResolution = 128

type logInterval struct{ seconds, bytes float64 }

// logHistory has the accepted bytes that the logs still hold, oldest first.
type logHistory []logInterval

// addInterval appends latest, and removes what is older than holdSeconds.
func (h *logHistory) addInterval(latest logInterval, holdSeconds float64) {
	intervals := *h
	if last := len(intervals) - 1; last >= 0 && intervals[last].seconds < holdSeconds/logHistoryResolution {
		intervals[last].seconds += latest.seconds
		intervals[last].bytes += latest.bytes
	} else {
		intervals = append(intervals, latest)
	}
	for index, interval := range slices.Backward(intervals) {
		if interval.seconds > holdSeconds {
			intervals = intervals[index:]
			intervals[0] = logInterval{holdSeconds, interval.bytes * holdSeconds / interval.seconds}
			break
		}
		holdSeconds -= interval.seconds
	}
	*h = intervals
}

// predictGrowth returns the ratio of the logs' peak size to their current one if usualRate bytes a second follow.
func (h *logHistory) predictGrowth(usualRate float64) float64 {
	var size, growth, maxGrowth float64
	for _, interval := range *h {
		size += interval.bytes
		growth += usualRate*interval.seconds - interval.bytes
		maxGrowth = max(maxGrowth, growth)
	}
	return 1 + maxGrowth/max(size, 1)
}

// updateLogGrowth sets p.logGrowth. A new leader assumes the usual rate since the cluster's first span.
func (p *Policy) updateLogGrowth(elapsedSeconds, holdSeconds float64) {
	if p.baselineWeight == 0 {
		return
	}
	usualRate := p.total.Baseline[Bytes] / p.baselineWeight
	if p.logged == nil {
		usedSeconds := min(p.getAgeSeconds(), holdSeconds)
		p.logged = logHistory{{holdSeconds - usedSeconds, 0}, {usedSeconds, usedSeconds * usualRate}}
	}
	p.logged.addInterval(logInterval{elapsedSeconds, p.total.latest[Bytes] * elapsedSeconds}, holdSeconds)
	p.logGrowth = p.logged.predictGrowth(usualRate)
}
