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
	repairedRows       prometheus.Counter
	scrubPasses        prometheus.Counter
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
		repairedRows:       factory.NewCounter("repaired_blocks_total", "Damaged blocks of stored traces restored."),
		scrubPasses:        factory.NewCounter("scrub_passes_total", "Completed verifications of this node's Raft store."),
		syncSeconds: factory.NewHistogram("sync_seconds", "Duration of one synchronous write of the Raft logs.",
			prometheus.ExponentialBuckets(0.001, 4, 8)),
	}
}

func (s *Service) registerDamageMetrics() {
	factory := metric.NewFactory(s.config.Metrics, "flowdedup_raft_")
	factory.AddGauge("damaged_blocks", "Unreadable blocks of stored traces that are being restored.",
		func() float64 { return float64(s.GetDamage().PendingCount) })
	factory.AddGauge("lost_blocks", "Unreadable blocks of stored traces of which no replica has an intact copy.",
		func() float64 { return float64(s.GetDamage().LostCount) })
}
