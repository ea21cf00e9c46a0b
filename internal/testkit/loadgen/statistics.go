package loadgen

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// AttemptCounts counts attempts by outcome.
type AttemptCounts struct {
	Acknowledged int64 `json:"acknowledged"`
	Refused      int64 `json:"refused"` // includes permanent rejections
	NotSent      int64 `json:"not_sent"`
	Unknown      int64 `json:"unknown"`
}

// GetFailureCount returns the number of attempts that were not acknowledged.
func (c AttemptCounts) GetFailureCount() int64 { return c.Refused + c.NotSent + c.Unknown }

func (c AttemptCounts) String() string {
	return fmt.Sprintf("%d acknowledged, %d refused, %d not sent, %d unknown",
		c.Acknowledged, c.Refused, c.NotSent, c.Unknown)
}

func countOutcome(counts *AttemptCounts, outcome Outcome) {
	switch outcome {
	case OutcomeAcknowledged:
		counts.Acknowledged++
	case OutcomeRefused, OutcomeRejected:
		counts.Refused++
	case OutcomeNotSent:
		counts.NotSent++
	case OutcomeUnknown:
		counts.Unknown++
	}
}

// Counters describes an interval of a run. A duplicated request counts twice only in Attempts.
type Counters struct {
	AcknowledgedSpans    int64 `json:"acknowledged_spans"`
	AcknowledgedRequests int64 `json:"acknowledged_requests"`
	AcknowledgedBytes    int64 `json:"acknowledged_bytes"`
	// DroppedSpans were never acknowledged: the queue was full, the retry timeout expired or the run was cancelled.
	DroppedSpans int64 `json:"dropped_spans"`
	// RejectedSpans is the sum of the counts in partial_success. Spans of a flood in shared requests count only here.
	RejectedSpans int64         `json:"rejected_spans"`
	Attempts      AttemptCounts `json:"attempts"`
	Latency       Latency       `json:"latency"`
}

// Sample describes the time since the previous sample, normally one second.
type Sample struct {
	Time           time.Time `json:"time"`
	ElapsedSeconds float64   `json:"elapsed_seconds"`
	QueuedSpans    int       `json:"queued_spans"`
	Counters
	Endpoints []EndpointSummary `json:"endpoints"`
}

func (s Sample) String() string {
	return fmt.Sprintf("%4.0fs  %d spans/s, p99 %.1f ms, %d failed attempts/s, %d spans queued",
		s.ElapsedSeconds, s.AcknowledgedSpans, s.Latency.P99Ms, s.Attempts.GetFailureCount(), s.QueuedSpans)
}

// EndpointSummary describes the attempts on one endpoint.
type EndpointSummary struct {
	Address      string        `json:"address"`
	Attempts     AttemptCounts `json:"attempts"`
	MaxAttemptMs float64       `json:"max_attempt_ms"`
	LastError    string        `json:"last_error,omitempty"`
}

// Summary describes a whole run.
type Summary struct {
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	Counters
	// MissingArrivalCount is the number of acknowledgements without an arrival time, other than a spool's.
	MissingArrivalCount int64             `json:"missing_arrival_count"`
	Endpoints           []EndpointSummary `json:"endpoints"`
}

func (s Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "acknowledged %d spans in %.1f s (%.1f spans/request, %.1f bytes/span), dropped %d, rejected %d\n",
		s.AcknowledgedSpans, s.ElapsedSeconds, float64(s.AcknowledgedSpans)/float64(max(1, s.AcknowledgedRequests)),
		float64(s.AcknowledgedBytes)/float64(max(1, s.AcknowledgedSpans)), s.DroppedSpans, s.RejectedSpans)
	for _, endpoint := range s.Endpoints {
		fmt.Fprintf(&text, "  %s: %s, slowest %.1f ms", endpoint.Address, endpoint.Attempts, endpoint.MaxAttemptMs)
		if endpoint.LastError != "" {
			fmt.Fprintf(&text, ", last error %q", endpoint.LastError)
		}
		text.WriteByte('\n')
	}
	fmt.Fprintf(&text, "acknowledgement latency: %s", s.Latency)
	return text.String()
}

// accumulator collects Counters.
type accumulator struct {
	counters  Counters
	latencies LatencyHistogram
	endpoints []EndpointSummary
}

func (a *accumulator) getCounters() Counters {
	counters := a.counters
	counters.Latency = a.latencies.GetLatency()
	return counters
}

// statistics counts the events of a run. It is safe for concurrent use.
type statistics struct {
	mutex           sync.Mutex
	total, interval accumulator
	summary         Summary // without Counters and Endpoints
	queuedSpans     int
	// queueSizes divides queuedSpans by host modulo its length.
	queueSizes []int
}

func newStatistics(endpoints []string, queueCount int) *statistics {
	s := &statistics{queueSizes: make([]int, queueCount)}
	for _, target := range s.listAccumulators() {
		target.latencies = NewLatencyHistogram()
		for _, address := range endpoints {
			target.endpoints = append(target.endpoints, EndpointSummary{Address: address})
		}
	}
	return s
}

func (s *statistics) listAccumulators() [2]*accumulator {
	return [2]*accumulator{&s.total, &s.interval}
}

// admitRequest counts request as queued, or as dropped if its queue would exceed an equal part of maxQueuedSpans.
func (s *statistics) admitRequest(request *Request, maxQueuedSpans int) bool {
	s.mutex.Lock()
	isAdmitted := s.addQueuedSpans(request.Host, request.SpanCount) <= maxQueuedSpans/len(s.queueSizes)
	s.mutex.Unlock()
	if !isAdmitted {
		s.finishRequest(request, 0, false, 0)
	}
	return isAdmitted
}

func (s *statistics) addQueuedSpans(host, spanCount int) (queueSize int) {
	s.queuedSpans += spanCount
	s.queueSizes[host%len(s.queueSizes)] += spanCount
	return s.queueSizes[host%len(s.queueSizes)]
}

func (s *statistics) finishRequest(request *Request, byteCount int, isAcknowledged bool, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	spanCount := request.SpanCount
	s.addQueuedSpans(request.Host, -spanCount)
	for _, target := range s.listAccumulators() {
		if !isAcknowledged {
			target.counters.DroppedSpans += int64(spanCount)
			continue
		}
		target.counters.AcknowledgedRequests++
		target.counters.AcknowledgedSpans += int64(spanCount)
		target.counters.AcknowledgedBytes += int64(byteCount)
		target.latencies.AddLatency(latency)
	}
}

func (s *statistics) addAttempt(endpointIndex int, response Response, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.listAccumulators() {
		countOutcome(&target.counters.Attempts, response.Outcome)
		target.counters.RejectedSpans += response.RejectedSpans
		endpoint := &target.endpoints[endpointIndex]
		countOutcome(&endpoint.Attempts, response.Outcome)
		endpoint.MaxAttemptMs = max(endpoint.MaxAttemptMs, duration.Seconds()*1000)
		if response.Err != nil {
			endpoint.LastError = response.Err.Error()
		}
	}
	if response.Outcome == OutcomeAcknowledged && response.ArrivalMs == 0 && !response.IsSpooled {
		s.summary.MissingArrivalCount++
	}
}

// takeSample returns the counters since the previous call and resets them.
func (s *statistics) takeSample(startTime time.Time) Sample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.ElapsedSeconds = time.Since(startTime).Seconds()
	sample := Sample{time.Now(), s.summary.ElapsedSeconds, s.queuedSpans, s.interval.getCounters(), nil}
	for index, endpoint := range s.interval.endpoints {
		sample.Endpoints = append(sample.Endpoints, endpoint)
		s.interval.endpoints[index] = EndpointSummary{Address: endpoint.Address}
	}
	s.interval.counters = Counters{}
	s.interval.latencies.microseconds.Reset()
	return sample
}

func (s *statistics) getSummary() Summary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := s.summary
	summary.Counters = s.total.getCounters()
	summary.Endpoints = slices.Clone(s.total.endpoints)
	return summary
}
