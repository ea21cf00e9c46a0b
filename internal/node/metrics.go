package node

import "flowdedup/internal/platform/metric"

func (n *Node) registerMetrics() {
	factory := metric.NewFactory(n.Metrics, "flowdedup_")
	factory.AddGauge("ready", "1 while this node accepts spans.",
		func() float64 { return metric.ConvertBool(n.CheckReadiness() == nil) })
	factory.NewGauge("memory_budget_bytes", "Memory budget of this node.").Set(float64(n.MemoryBudget))
	factory.AddGauge("store_bytes", "Size of this node's Raft replicas, which hold the stored flows.",
		metric.AdaptInteger(n.consensus.GetStoredBytes))
	factory.AddGauge("peer_detours", "Peers that this node reaches only through another node.",
		func() float64 { return float64(len(n.transport.ListDetours())) })
	factory.AddCounter("peer_sent_bytes_total", "Bytes sent on peer connections.", nil,
		metric.AdaptInteger(n.transport.GetSentBytes))
}
