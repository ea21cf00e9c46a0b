package analysis

import (
	"bytes"
	"context"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/expfmt"

	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

// maxChangeSeries bounds the entries of one list of api.Changes that become series.
const maxChangeSeries = 100

// streamChangeMetrics writes the report of changes as Prometheus gauges.
func (r *reader) streamChangeMetrics(ctx context.Context, output *query.ResponseStream) error {
	changes, err := r.readChanges(ctx)
	if err != nil {
		return err
	}
	// Without a baseline, every flow would be new.
	if !changes.BaselineFrom.Before(changes.BaselineTo) {
		changes = &api.Changes{}
	}
	families, err := buildChangeMetrics(changes).Gather()
	if err != nil {
		return err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return err
		}
	}
	output.SetHeader("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	return output.WriteBytes(text.Bytes())
}

func buildChangeMetrics(changes *api.Changes) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	newGauge := func(name, help string, labels ...string) func(value uint64, labelValues ...string) {
		gauge := promauto.With(registry).NewGaugeVec(
			prometheus.GaugeOpts{Name: "flowdedup_changes_" + name, Help: help}, labels)
		return func(value uint64, labelValues ...string) {
			for index, text := range labelValues {
				labelValues[index] = strings.ToValidUTF8(text, "")
			}
			gauge.WithLabelValues(labelValues...).Add(float64(value))
		}
	}
	addFlows := newGauge("flows", "Flows in each list of changes.", "list")
	for list, count := range map[string]int{
		"new": changes.NewCount, "subsets": changes.SubsetCount, "surges": changes.SurgeCount,
		"shifted": changes.ShiftedCount, "vanished": changes.VanishedCount,
	} {
		addFlows(uint64(count), list)
	}
	addCause := newGauge("cause_traces", "Traces of the new flows and subsets of a cause.", "kind", "service", "span_name")
	for _, cause := range query.TakePrefix(changes.Causes, maxChangeSeries) {
		addCause(cause.TraceCount, cause.Kind, cause.Service, cause.Name)
	}
	addSubset := newGauge("subset_traces", "Traces of subsets, by root operation.", "service", "span_name")
	for _, flow := range query.TakePrefix(changes.Subsets, maxChangeSeries) {
		addSubset(flow.TraceCount, flow.RootService, flow.RootName)
	}
	addSurge := newGauge("surge_traces", "Failing traces of surged flows, by root operation.", "service", "span_name")
	for _, flow := range query.TakePrefix(changes.Surges, maxChangeSeries) {
		addSurge(flow.Failures.Count, flow.RootService, flow.RootName)
	}
	return registry
}
