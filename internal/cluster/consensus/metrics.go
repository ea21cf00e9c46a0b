package consensus

import (
	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/metric"
)

type metrics struct {
	replicas           prometheus.Gauge
	leaders            prometheus.Gauge
	electionsWon       prometheus.Counter
	proposedBytes      prometheus.Counter
	snapshotsInstalled prometheus.Counter
	syncSeconds        prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := metric.NewFactory(registerer, "flowdedup_raft_")
	return metrics{
		replicas:     factory.NewGauge("replicas", "Raft replicas on this node."),
		leaders:      factory.NewGauge("leaders", "Raft groups that this node leads."),
		electionsWon: factory.NewCounter("elections_won_total", "Raft elections that this node has won."),
		proposedBytes: factory.NewCounter("proposed_bytes_total",
			"Bytes of commands that this node appended as leader."),
		snapshotsInstalled: factory.NewCounter("snapshots_installed_total", "Raft snapshots that this node has installed."),
		syncSeconds: factory.NewHistogram("sync_seconds", "Duration of one synchronous write of the Raft logs.",
			prometheus.ExponentialBuckets(0.001, 4, 8)),
	}
}
