package usage

import (
	"time"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// maxPlausibleDelay is the delay above which a span's end time counts as wrong or unset.
const maxPlausibleDelay = 30 * 24 * time.Hour

// DelayRange has the shortest and the longest time from the end of a span to its arrival, and their distribution.
type DelayRange struct {
	Min, Max  time.Duration
	Histogram quota.DelayHistogram
}

// MeasureDelays returns the delays of each service of a scanned request that has a span with a plausible end time.
func MeasureDelays(request []byte, now model.Time) map[string]DelayRange {
	ranges := map[string]DelayRange{}
	otlp.VisitResources(request, func(serviceName, field []byte) {
		name := quota.NormalizeName(string(serviceName))
		delays, isKnown := ranges[name]
		for endTime := range otlp.IterateEndTimes(field) {
			delay, isPlausible := getDelay(endTime, now)
			if !isPlausible {
				continue
			}
			if !isKnown {
				delays.Min, isKnown = delay, true
			}
			delays.Min, delays.Max = min(delays.Min, delay), max(delays.Max, delay)
			delays.Histogram.AddSpan(delay)
		}
		if isKnown {
			ranges[name] = delays
		}
	})
	return ranges
}

// measureFirstDelay returns the delay of the first span with an end time in a scanned request, or 0 if that is not
// plausible.
func measureFirstDelay(request []byte, now model.Time) time.Duration {
	for endTime := range otlp.IterateEndTimes(request) {
		if delay, isPlausible := getDelay(endTime, now); isPlausible {
			return delay
		}
		break
	}
	return 0
}

// getDelay returns the time from endTime, in Unix nanoseconds, to now.
func getDelay(endTime uint64, now model.Time) (delay time.Duration, isPlausible bool) {
	delay = now.Sub(min(model.Time(endTime/uint64(time.Millisecond)), now))
	return delay, delay <= maxPlausibleDelay
}
