package loadgen

import (
	"math"
	"sort"
	"sync"
	"time"
)

// Delivery is an attempt that the server saved or may have saved. Times are cluster time in Unix milliseconds.
type Delivery struct {
	// EarliestMs and LatestMs both equal the arrival time if IsAcknowledged. Otherwise EarliestMs is a time that some
	// node had reached before the attempt started, and LatestMs one that some node reached after it failed.
	EarliestMs, LatestMs int64
	IsAcknowledged       bool
	// IsSpooled is true if an agent has promised to deliver the request later.
	IsSpooled bool
}

// attempt is an interval of local time, with the arrival time if it was acknowledged and 0 if its outcome is unknown.
type attempt struct {
	start, end time.Time
	arrivalMs  int64
	isSpooled  bool
}

const (
	// noArrival is the element of History.arrivals for a request without an acknowledgement.
	noArrival = math.MinInt32
	// clockSampleInterval is the minimum time between two elements of History.clockSamples.
	clockSampleInterval = 50 * time.Millisecond
)

// History records the deliveries of each request. A request with one acknowledged attempt takes 4 bytes. It never
// compares the local wall clock with cluster time. It is safe for concurrent use.
type History struct {
	mutex         sync.Mutex
	arrivals      []int32           // by Request.Sequence: milliseconds after the first clock sample
	otherAttempts map[int][]attempt // by Request.Sequence: deliveries that are not in arrivals
	clockSamples  []attempt         // acknowledged attempts that do not overlap, in order
	maxArrivalMs  int64
	hasSpool      bool
}

// addRequest extends the history by the request with the next sequence number.
func (h *History) addRequest() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.arrivals = append(h.arrivals, noArrival)
}

func (h *History) addAttempt(sequence int, added attempt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasSpool = h.hasSpool || added.isSpooled
	if added.arrivalMs != 0 {
		h.maxArrivalMs = max(h.maxArrivalMs, added.arrivalMs)
		count := len(h.clockSamples)
		if count == 0 || added.start.Sub(h.clockSamples[count-1].end) >= clockSampleInterval {
			h.clockSamples = append(h.clockSamples, added)
		}
		offset := added.arrivalMs - h.clockSamples[0].arrivalMs
		if h.arrivals[sequence] == noArrival && offset > noArrival && offset <= math.MaxInt32 {
			h.arrivals[sequence] = int32(offset)
			return
		}
	}
	if h.otherAttempts == nil {
		h.otherAttempts = map[int][]attempt{}
	}
	h.otherAttempts[sequence] = append(h.otherAttempts[sequence], added)
}

// HasSpool reports whether an agent has acknowledged a request from its spool.
func (h *History) HasSpool() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.hasSpool
}

// GetRequestCount returns the number of requests whose scheduled time has passed.
func (h *History) GetRequestCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.arrivals)
}

// EstimateClusterTime returns the current cluster time in Unix milliseconds, extrapolated from a recent
// acknowledgement. It returns false if no acknowledgement has had an arrival time.
func (h *History) EstimateClusterTime() (int64, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.clockSamples) == 0 {
		return 0, false
	}
	last := h.clockSamples[len(h.clockSamples)-1]
	return last.arrivalMs + time.Since(last.end).Milliseconds(), true
}

// ConvertInterval returns an interval of cluster time that contains the interval of local time from start to now.
// EstimateClusterTime must have returned true.
func (h *History) ConvertInterval(start time.Time) (earliestMs, latestMs int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.findTimeBefore(start), max(h.maxArrivalMs, h.findTimeAfter(time.Now()))
}

// AppendDeliveries appends the deliveries of the request with the given sequence number to output.
// EstimateClusterTime must have returned true.
func (h *History) AppendDeliveries(output []Delivery, sequence int) []Delivery {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if offset := h.arrivals[sequence]; offset != noArrival {
		arrivalMs := h.clockSamples[0].arrivalMs + int64(offset)
		output = append(output, Delivery{arrivalMs, arrivalMs, true, false})
	}
	for _, other := range h.otherAttempts[sequence] {
		if other.arrivalMs != 0 {
			output = append(output, Delivery{other.arrivalMs, other.arrivalMs, true, false})
		} else {
			output = append(output, Delivery{h.findTimeBefore(other.start), h.findTimeAfter(other.end), false, other.isSpooled})
		}
	}
	return output
}

// findTimeBefore returns a lower bound of the cluster time at localTime.
func (h *History) findTimeBefore(localTime time.Time) int64 {
	samples := h.clockSamples
	index := sort.Search(len(samples), func(index int) bool { return samples[index].end.After(localTime) })
	if index == 0 {
		return samples[0].arrivalMs - samples[0].end.Sub(localTime).Milliseconds() - 1
	}
	return samples[index-1].arrivalMs
}

// findTimeAfter returns an upper bound of the cluster time at localTime.
func (h *History) findTimeAfter(localTime time.Time) int64 {
	samples := h.clockSamples
	index := sort.Search(len(samples), func(index int) bool { return !samples[index].start.Before(localTime) })
	if index == len(samples) {
		return samples[index-1].arrivalMs + localTime.Sub(samples[index-1].start).Milliseconds() + 1
	}
	return samples[index].arrivalMs
}
