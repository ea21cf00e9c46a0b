package ingest

import (
	"cmp"
	"sync/atomic"

	"flowdedup/internal/platform/metric"

	"github.com/prometheus/client_golang/prometheus"
)

// Status has a Receiver's totals since it was created, and its current memory use.
type Status struct {
	SpansAccepted uint64
	// RequestsRefused counts the requests that admission or the Appender refused.
	RequestsRefused uint64
	InFlightBytes   int64
}

type counters struct {
	requests                                   [outcomeCount]atomic.Uint64
	spansAccepted, spansRejected, payloadBytes atomic.Uint64
	frames                                     frameCounters
	latency                                    prometheus.Histogram
}

// GetStatus is cheap and safe for concurrent use.
func (r *Receiver) GetStatus() Status {
	return Status{
		SpansAccepted:   r.counters.spansAccepted.Load(),
		RequestsRefused: r.counters.requests[refused].Load(),
		InFlightBytes:   r.budget.usedBytes.Load(),
	}
}

func (r *Receiver) registerMetrics() {
	factory := metric.NewFactory(r.config.Metrics, cmp.Or(r.config.MetricPrefix, "flowdedup_ingest_"))
	for outcome, row := range outcomeTable {
		factory.AddCounter("requests_total", "OTLP requests by outcome.",
			prometheus.Labels{"outcome": row.metricLabel}, metric.AdaptInteger(r.counters.requests[outcome].Load))
	}
	factory.AddCounter("spans_accepted_total", "Acknowledged spans.",
		nil, metric.AdaptInteger(r.counters.spansAccepted.Load))
	factory.AddCounter("spans_rejected_total", "Spans of acknowledged requests that were invalid or limited.",
		nil, metric.AdaptInteger(r.counters.spansRejected.Load))
	factory.AddCounter("payload_bytes_total", "Logged payload bytes of acknowledged requests.",
		nil, metric.AdaptInteger(r.counters.payloadBytes.Load))
	factory.AddGauge("in_flight_bytes", "Memory charged to unanswered requests.",
		metric.AdaptInteger(r.budget.usedBytes.Load))
	factory.NewGauge("in_flight_limit_bytes", "Memory budget for unanswered requests.").Set(float64(r.budget.limit))
	if r.config.Frames != nil {
		r.registerFrameMetrics(factory)
	}
	r.counters.latency = factory.NewHistogram("acknowledgement_seconds",
		"Time from the last byte of a request until it is saved.",
		append([]float64{0.001, 0.0025}, prometheus.DefBuckets...))
}
