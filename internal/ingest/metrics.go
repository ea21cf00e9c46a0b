package ingest

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Status has a Receiver's totals since it was created, and its current memory use.
type Status struct {
	SpansAccepted uint64
	// SpansRejected counts the spans with invalid IDs in acknowledged requests.
	SpansRejected uint64
	// RequestsRefused counts the requests that admission or the Appender refused.
	RequestsRefused uint64
	InFlightBytes   int64
}

type counters struct {
	requests                                   [outcomeCount]atomic.Uint64
	spansAccepted, spansRejected, payloadBytes atomic.Uint64
	latency                                    prometheus.Histogram
}

// GetStatus is cheap and safe for concurrent use.
func (r *Receiver) GetStatus() Status {
	return Status{
		SpansAccepted:   r.counters.spansAccepted.Load(),
		SpansRejected:   r.counters.spansRejected.Load(),
		RequestsRefused: r.counters.requests[refused].Load(),
		InFlightBytes:   r.budget.usedBytes.Load(),
	}
}

func (r *Receiver) registerMetrics() {
	factory := promauto.With(r.config.Metrics)
	registerCounter := func(name, help string, labels prometheus.Labels, counter *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(counter.Load()) })
	}
	for outcome, row := range outcomeTable {
		registerCounter("flowdedup_ingest_requests_total", "OTLP requests by outcome.",
			prometheus.Labels{"outcome": row.metricLabel}, &r.counters.requests[outcome])
	}
	registerCounter("flowdedup_ingest_spans_accepted_total", "Acknowledged spans.", nil, &r.counters.spansAccepted)
	registerCounter("flowdedup_ingest_spans_rejected_total", "Spans rejected for an invalid ID.",
		nil, &r.counters.spansRejected)
	registerCounter("flowdedup_ingest_payload_bytes_total", "Logged payload bytes of acknowledged requests.",
		nil, &r.counters.payloadBytes)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flowdedup_ingest_in_flight_bytes", Help: "Memory charged to unanswered requests.",
	}, func() float64 { return float64(r.budget.usedBytes.Load()) })
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "flowdedup_ingest_in_flight_limit_bytes", Help: "Memory budget for unanswered requests.",
	}).Set(float64(r.budget.limit))
	r.counters.latency = factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "flowdedup_ingest_acknowledgement_seconds",
		Help:    "Time from the last byte of a request until it is saved.",
		Buckets: append([]float64{0.001, 0.0025}, prometheus.DefBuckets...),
	})
}
