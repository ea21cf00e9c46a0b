package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (n *Node) registerMetrics() {
	factory := promauto.With(n.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flowdedup_ready", Help: "1 while this node accepts spans.",
	}, func() float64 {
		if n.CheckReadiness() != nil {
			return 0
		}
		return 1
	})
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "flowdedup_memory_budget_bytes", Help: "Memory budget of this node.",
	}).Set(float64(n.MemoryBudget))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flowdedup_store_bytes", Help: "Size of this node's Raft replicas, which hold the stored flows.",
	}, func() float64 { return float64(n.consensus.GetStoredBytes()) })
}
