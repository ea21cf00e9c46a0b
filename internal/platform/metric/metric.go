// Package metric registers the Prometheus metrics of a component under a common name prefix.
package metric

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Factory creates and registers metrics. Its methods take a metric's name without the prefix.
type Factory struct {
	factory promauto.Factory
	// registerer may be nil.
	registerer prometheus.Registerer
	prefix     string
}

// NewFactory returns a Factory for the names that start with prefix. With a nil registerer, the
// metrics work but are not exported.
func NewFactory(registerer prometheus.Registerer, prefix string) Factory {
	return Factory{factory: promauto.With(registerer), registerer: registerer, prefix: prefix}
}

// NewCounter returns a counter.
func (f Factory) NewCounter(name, help string) prometheus.Counter {
	return f.factory.NewCounter(prometheus.CounterOpts{Name: f.prefix + name, Help: help})
}

// NewCounterVector returns one counter for each combination of values of labelNames.
func (f Factory) NewCounterVector(name, help string, labelNames ...string) *prometheus.CounterVec {
	return f.factory.NewCounterVec(prometheus.CounterOpts{Name: f.prefix + name, Help: help}, labelNames)
}

// NewGauge returns a gauge.
func (f Factory) NewGauge(name, help string) prometheus.Gauge {
	return f.factory.NewGauge(prometheus.GaugeOpts{Name: f.prefix + name, Help: help})
}

// NewHistogram returns a histogram whose buckets end at upperBounds.
func (f Factory) NewHistogram(name, help string, upperBounds []float64) prometheus.Histogram {
	return f.factory.NewHistogram(prometheus.HistogramOpts{Name: f.prefix + name, Help: help, Buckets: upperBounds})
}

// AddCounter registers a counter for which each scrape calls getValue. labels may be nil.
func (f Factory) AddCounter(name, help string, labels prometheus.Labels, getValue func() float64) {
	f.factory.NewCounterFunc(prometheus.CounterOpts{Name: f.prefix + name, Help: help, ConstLabels: labels}, getValue)
}

// AddGauge registers a gauge for which each scrape calls getValue.
func (f Factory) AddGauge(name, help string, getValue func() float64) {
	f.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: f.prefix + name, Help: help}, getValue)
}

// AddGaugeVector registers gauges whose label values change. Each scrape calls visit, which emits the current ones.
func (f Factory) AddGaugeVector(
	name, help string, labelNames []string, visit func(emit func(value float64, labelValues ...string)),
) {
	if f.registerer == nil {
		return
	}
	description := prometheus.NewDesc(f.prefix+name, help, labelNames, nil)
	f.registerer.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		visit(func(value float64, labelValues ...string) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labelValues...)
		})
	}))
}

// AdaptInteger converts getValue to the type that AddCounter and AddGauge take.
func AdaptInteger[Integer int64 | uint64](getValue func() Integer) func() float64 {
	return func() float64 { return float64(getValue()) }
}

// ConvertBool returns 1 for true and 0 for false.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
