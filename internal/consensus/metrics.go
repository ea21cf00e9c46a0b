package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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
	factory := promauto.With(registerer)
	return metrics{
		replicas: factory.NewGauge(prometheus.GaugeOpts{
			Name: "flowdedup_raft_replicas", Help: "Raft replicas on this node.",
		}),
		leaders: factory.NewGauge(prometheus.GaugeOpts{
			Name: "flowdedup_raft_leaders", Help: "Raft groups that this node leads.",
		}),
		electionsWon: factory.NewCounter(prometheus.CounterOpts{
			Name: "flowdedup_raft_elections_won_total", Help: "Raft elections that this node has won.",
		}),
		proposedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "flowdedup_raft_proposed_bytes_total", Help: "Bytes of commands that this node appended as leader.",
		}),
		snapshotsInstalled: factory.NewCounter(prometheus.CounterOpts{
			Name: "flowdedup_raft_snapshots_installed_total", Help: "Raft snapshots that this node has installed.",
		}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "flowdedup_raft_sync_seconds", Help: "Duration of one synchronous write of the Raft logs.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}),
	}
}
