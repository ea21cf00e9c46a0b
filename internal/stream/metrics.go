package stream

import (
	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/metric"
)

type metrics struct {
	commitSeconds     prometheus.Histogram
	hedgedCommits     prometheus.Counter
	derivedIndexes    prometheus.Counter
	unreadIndexes     prometheus.Counter
	extractedRequests prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	factory := metric.NewFactory(s.config.Metrics, "flowdedup_stream_")
	factory.AddGauge("stored_bytes", "Size of the stream files on this node.",
		metric.AdaptInteger(s.store.GetStoredBytes))
	factory.AddGauge("queued_bytes", "Size of the requests that wait for a group commit.",
		metric.AdaptInteger(s.queue.getSize))
	factory.AddGauge("dictionary_bytes", "Size of the templates, resources and scopes that requests are encoded with.",
		metric.AdaptInteger(s.dictionaries.GetSize))
	factory.AddCounter("written_bytes_total", "Bytes written to stream files.", nil,
		metric.AdaptInteger(s.store.GetWrittenBytes))
	factory.AddCounter("repaired_files_total", "Stream files restored from another copy.", nil,
		metric.AdaptInteger(s.copiedFileCount.Load))
	return &metrics{
		commitSeconds: factory.NewHistogram("commit_seconds", "Time to sync a block on two nodes.",
			prometheus.ExponentialBuckets(0.0005, 2, 14)),
		hedgedCommits:  factory.NewCounter("hedged_commits_total", "Blocks repeated on a standby stream."),
		derivedIndexes: factory.NewCounter("derived_indexes_total", "Epoch indexes rebuilt from a log."),
		unreadIndexes:  factory.NewCounter("unread_indexes_total", "Epoch indexes written whole because assembly lagged."),
		extractedRequests: factory.NewCounter("extracted_requests_total",
			"Reads of a logged request for the spans of traces to store."),
	}
}
