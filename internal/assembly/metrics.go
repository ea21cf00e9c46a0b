package assembly

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serviceMetrics struct {
	indexBytes, restarts, scratchErrors, reports, claims prometheus.Counter
}

func newServiceMetrics(registerer prometheus.Registerer, getStatus func() Status) serviceMetrics {
	const prefix = "flowdedup_assembly_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(Status) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(getValue(getStatus())) })
	}
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addGauge("partitions", "Partitions that this node assembles.",
		func(s Status) int64 { return int64(len(s.Partitions)) })
	addGauge("memory_bytes", "Memory of open traces, trace tables and unreported decisions.",
		func(s Status) int64 { return s.MemoryBytes })
	addGauge("scratch_bytes", "Size of the scratch files.", func(s Status) int64 { return s.ScratchBytes })
	return serviceMetrics{
		indexBytes:    addCounter("index_bytes_total", "Span summaries read, including replays."),
		restarts:      addCounter("restarts_total", "Partitions discarded and replayed after an error."),
		scratchErrors: addCounter("scratch_errors_total", "Failed writes and deletions of scratch files."),
		reports:       addCounter("reports_total", "Reports submitted to the registry."),
		claims:        addCounter("claims_total", "Claims in the submitted reports."),
	}
}
