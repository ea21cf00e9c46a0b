package loadgen

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency holds percentiles of the time from a request's scheduled send time to its acknowledgement, retries
// included. They are at most 1% too high.
type Latency struct {
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", l.P50Ms, l.P99Ms, l.P999Ms, l.MaxMs)
}

// Acknowledgement describes one acknowledged request.
type Acknowledgement struct {
	Offset        time.Duration // scheduled send time, relative to the start of the run
	Latency       time.Duration // from that time, retries included
	EndpointIndex int           // of the first attempt
}

// maxLatency is the highest value that a LatencyHistogram records.
const maxLatency = time.Hour

// LatencyHistogram computes a Latency in constant memory. It is not safe for concurrent use.
type LatencyHistogram struct{ microseconds *hdrhistogram.Histogram }

// NewLatencyHistogram returns an empty histogram.
func NewLatencyHistogram() LatencyHistogram {
	return LatencyHistogram{hdrhistogram.New(1, maxLatency.Microseconds(), 2)}
}

// AddLatency records one request.
func (h LatencyHistogram) AddLatency(latency time.Duration) {
	_ = h.microseconds.RecordValue(min(latency, maxLatency).Microseconds()) // The value is in range.
}

// GetLatency returns the percentiles of the recorded requests.
func (h LatencyHistogram) GetLatency() Latency {
	getPercentile := func(percent float64) float64 { return float64(h.microseconds.ValueAtQuantile(percent)) / 1000 }
	return Latency{getPercentile(50), getPercentile(99), getPercentile(99.9), getPercentile(100)}
}
