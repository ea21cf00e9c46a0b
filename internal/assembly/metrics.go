package assembly

import (
	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/metric"
)

type serviceMetrics struct {
	indexBytes, restarts, reports, claims prometheus.Counter
}

func newServiceMetrics(registerer prometheus.Registerer, getStatus func() Status) serviceMetrics {
	factory := metric.NewFactory(registerer, "flowdedup_assembly_")
	addGauge := func(name, help string, getValue func(Status) int64) {
		factory.AddGauge(name, help, func() float64 { return float64(getValue(getStatus())) })
	}
	addGauge("partitions", "Partitions that this node assembles.",
		func(s Status) int64 { return int64(len(s.Partitions)) })
	addGauge("memory_bytes", "Memory of open traces, trace tables and unreported decisions.",
		func(s Status) int64 { return s.MemoryBytes })
	addGauge("memory_limit_bytes", "Assembly memory at which spans are refused.",
		func(s Status) int64 { return s.MemoryLimit })
	return serviceMetrics{
		indexBytes: factory.NewCounter("index_bytes_total", "Span summaries read, including replays."),
		restarts:   factory.NewCounter("restarts_total", "Partitions discarded and started again after an error."),
		reports:    factory.NewCounter("reports_total", "Reports submitted to the registry."),
		claims:     factory.NewCounter("claims_total", "Claims in the submitted reports."),
	}
}
