package registry

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// collector exports the state of the shards that this node leads, so the sum over all nodes covers
// each shard once.
type collector struct {
	service *Service
	metrics []shardMetric
}

type shardMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*ShardState) float64
}

func newCollector(service *Service) *collector {
	c := &collector{service: service}
	addMetric := func(valueType prometheus.ValueType, name, help string, getValue func(*ShardState) float64) {
		description := prometheus.NewDesc("flowdedup_registry_"+name, help, []string{"shard"}, nil)
		c.metrics = append(c.metrics, shardMetric{description: description, valueType: valueType, getValue: getValue})
	}
	addMetric(prometheus.CounterValue, "traces_decided_total", "Traces counted by applied claims.",
		func(s *ShardState) float64 { return float64(s.Totals.TraceCount) })
	addMetric(prometheus.CounterValue, "late_spans_total", "Span deliveries that arrived after their window.",
		func(s *ShardState) float64 { return float64(s.Totals.LateSpanCount) })
	addMetric(prometheus.CounterValue, "late_errors_total", "Late span deliveries whose status code is ERROR.",
		func(s *ShardState) float64 { return float64(s.Totals.LateErrorCount) })
	addMetric(prometheus.CounterValue, "complete_representatives_total", "Stored representatives of complete flows.",
		func(s *ShardState) float64 { return float64(s.Totals.CompleteCount) })
	addMetric(prometheus.CounterValue, "incomplete_representatives_total", "Stored incomplete shapes.",
		func(s *ShardState) float64 { return float64(s.Totals.IncompleteCount) })
	addMetric(prometheus.CounterValue, "linked_traces_total", "Members added to groups by links.",
		func(s *ShardState) float64 { return float64(s.Totals.LinkedCount) })
	addMetric(prometheus.CounterValue, "kept_traces_total", "Kept traces and the members of their groups.",
		func(s *ShardState) float64 { return float64(s.Totals.KeptCount) })
	addMetric(prometheus.CounterValue, "groups_truncated_total", "Groups that reached a limit.",
		func(s *ShardState) float64 { return float64(s.Totals.TruncatedCount) })
	addMetric(prometheus.GaugeValue, "unresolved_links", "Link targets that are missing from their groups.",
		func(s *ShardState) float64 { return float64(s.Totals.UnresolvedCount) })
	addMetric(prometheus.GaugeValue, "backlog_seconds", "Reported time for which work is unfinished.",
		func(s *ShardState) float64 { return s.Progress.Reported.Sub(s.Progress.Cursor).Seconds() })
	addMetric(prometheus.GaugeValue, "shape_index_bytes", "Memory of the index in which subsets are searched.",
		func(s *ShardState) float64 { return float64(service.shards[s.Progress.Shard].getIndexVersion().size) })
	addMetric(prometheus.GaugeValue, "shape_index_spilled_bytes", "Size of the rest of it, which each search reads.",
		func(s *ShardState) float64 {
			return float64(service.shards[s.Progress.Shard].getIndexVersion().spilledSize)
		})
	return c
}

// Describe implements prometheus.Collector.
func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range c.metrics {
		descriptions <- metric.description
	}
}

// Collect implements prometheus.Collector.
func (c *collector) Collect(samples chan<- prometheus.Metric) {
	for _, state := range c.service.listLeaderStates() {
		shard := strconv.Itoa(int(state.Progress.Shard))
		for _, metric := range c.metrics {
			samples <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.getValue(&state), shard)
		}
	}
}
