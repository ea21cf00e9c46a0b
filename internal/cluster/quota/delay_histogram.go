package quota

import (
	"math"
	"math/bits"
	"time"
)

// DelayHistogram counts spans by the time from their end to their arrival. The delays at index i are below 2^i seconds,
// and not below the previous bound. The last index has all longer delays too.
type DelayHistogram [23]int

// AddSpan counts one span. delay must not be negative.
func (h *DelayHistogram) AddSpan(delay time.Duration) {
	h[min(bits.Len64(uint64(delay/time.Second)), len(h)-1)]++
}

// addCounts adds other, which may be nil, to h.
func (h *DelayHistogram) addCounts(other *DelayHistogram) {
	if other != nil {
		for index, count := range other {
			h[index] += count
		}
	}
}

// getMaxBacklog returns the largest excess that the delays explain if the service has stayed below spanRate. The spans
// below any bound explain at most spanRate times that bound, and each other span explains one. h may be nil.
func (h *DelayHistogram) getMaxBacklog(spanRate float64) float64 {
	if h == nil {
		return 0
	}
	maxBacklog := 0.0
	for index, count := range h {
		maxBacklog = min(maxBacklog+float64(count), math.Ldexp(spanRate, index))
	}
	return maxBacklog
}
