package stream

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commitSeconds  prometheus.Histogram
	hedgedCommits  prometheus.Counter
	derivedIndexes prometheus.Counter
	repairedFiles  prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.config.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flowdedup_stream_stored_bytes", Help: "Size of the stream files on this node.",
	}, func() float64 { return float64(s.store.GetStoredBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flowdedup_stream_queued_bytes", Help: "Size of the requests that wait for a group commit.",
	}, func() float64 { return float64(s.queue.getSize()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "flowdedup_stream_written_bytes_total", Help: "Bytes written to stream files.",
	}, func() float64 { return float64(s.store.GetWrittenBytes()) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "flowdedup_stream_commit_seconds", Help: "Time to sync a block on two nodes.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		hedgedCommits:  newCounter("flowdedup_stream_hedged_commits_total", "Blocks repeated on a standby stream."),
		derivedIndexes: newCounter("flowdedup_stream_derived_indexes_total", "Epoch indexes rebuilt from a log."),
		repairedFiles:  newCounter("flowdedup_stream_repaired_files_total", "Stream files restored from another copy."),
	}
}
