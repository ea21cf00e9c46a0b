package loadgen

import (
	"cmp"
	"time"
)

// Values of Config.Exporter.
const (
	ExporterSDK       = "sdk"
	ExporterCollector = "collector"
)

// exporterPolicy is the default configuration of an OpenTelemetry exporter.
type exporterPolicy struct {
	// senderCount requests of a host are sent or retried at a time, and queueLength more wait for a sender.
	senderCount, queueLength                                int
	requestTimeout, retryTimeout, retryDelay, maxRetryDelay time.Duration
	backoffFactor                                           float64
	// hasTotalTimeout is true if retryTimeout also ends the last attempt.
	hasTotalTimeout bool
}

// exporterPolicies is constant. The backoff of ExporterSDK is that of the Python exporter, and close to Java's.
var exporterPolicies = map[string]exporterPolicy{
	ExporterSDK:       {1, 4, 10 * time.Second, 10 * time.Second, time.Second, 5 * time.Second, 2, true},
	ExporterCollector: {10, 1000, 5 * time.Second, 5 * time.Minute, 5 * time.Second, 30 * time.Second, 1.5, false},
}

// applyExporterDefaults requires Hosts and BatchSize.
func (c *Config) applyExporterDefaults() {
	policy, isExporter := exporterPolicies[c.Exporter]
	c.IsolateHosts = c.IsolateHosts || isExporter
	c.RequestTimeout = cmp.Or(c.RequestTimeout, policy.requestTimeout, 10*time.Second)
	c.RetryTimeout = cmp.Or(c.RetryTimeout, policy.retryTimeout, time.Minute)
	c.RetryDelay = cmp.Or(c.RetryDelay, policy.retryDelay, minRetryDelay)
	c.MaxRetryDelay = cmp.Or(c.MaxRetryDelay, max(c.RetryDelay, policy.maxRetryDelay, 2*time.Second))
	queuedRequestCount := (policy.senderCount + policy.queueLength) * (c.Hosts / c.ShardCount)
	c.MaxQueuedSpans = cmp.Or(c.MaxQueuedSpans, queuedRequestCount*c.BatchSize, 4_000_000)
}

// newSenderSlots returns a semaphore for each host, or nil if hosts send any number of requests at a time.
func (p exporterPolicy) newSenderSlots(hostCount int) (slots []chan struct{}) {
	for host := 0; host < hostCount && p.senderCount > 0; host++ {
		slots = append(slots, make(chan struct{}, p.senderCount))
	}
	return slots
}

// getRetryDelay combines the server's hint with the backoff. An exporter takes the longer one.
func (p exporterPolicy) getRetryDelay(hint, backoff time.Duration) time.Duration {
	if p.senderCount > 0 {
		return max(hint, backoff)
	}
	return hint + backoff
}
