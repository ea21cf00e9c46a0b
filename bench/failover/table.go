//go:build linux

package main

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"flowdedup/internal/agent/upstream"
	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/agentfleet"
	"flowdedup/internal/testkit/loadgen"
)

// table prints a row for each sample, and totals for the time from faultStart on.
type table struct {
	nodes      []localcluster.Node
	fleet      *agentfleet.Fleet
	limiter    *limiter
	cpuLimit   float64
	faultStart time.Duration

	rowCount                   int
	usedTimes                  []time.Duration
	requestCount, failureCount int64
	maxStallDuration           time.Duration
	// These have sums over the agents: the latest, and those at faultStart.
	total, totalBefore upstream.Status

	mutex     sync.Mutex
	latencies loadgen.LatencyHistogram
}

func (t *table) addAcknowledgement(acknowledgement loadgen.Acknowledgement) {
	if acknowledgement.Offset >= t.faultStart-time.Second {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.latencies.AddLatency(acknowledgement.Latency)
	}
}

func (t *table) addSample(sample loadgen.Sample) {
	agentCounts, remoteCount := map[model.NodeID]int{}, 0
	previous := t.total
	t.total = upstream.Status{}
	for _, status := range t.fleet.ListStatuses() {
		agentCounts[status.Primary.ID]++
		t.total.AttemptCount += status.AttemptCount
		t.total.RepeatCount += status.RepeatCount
		t.total.DialCount += status.DialCount
		t.total.CopyCount += status.CopyCount
		if status.Primary.Zone != status.Zone {
			remoteCount++
		}
	}
	requestCount := sample.Attempts.Acknowledged + sample.Attempts.GetFailureCount()
	stallDuration := t.limiter.takeMaxInterval()
	if t.rowCount++; t.rowCount > int(t.faultStart.Seconds()) {
		t.maxStallDuration = max(t.maxStallDuration, stallDuration)
		t.requestCount += requestCount
		t.failureCount += sample.Attempts.GetFailureCount()
	} else {
		t.totalBefore = t.total
	}
	var columns strings.Builder
	for index, node := range t.nodes {
		usedTime := t.limiter.getUsedTime(index)
		utilization := max(usedTime-t.usedTimes[index], 0).Seconds() / t.cpuLimit
		fmt.Fprintf(&columns, " %3d/%3.0f%%", agentCounts[node.ID], 100*utilization)
		t.usedTimes[index] = usedTime
	}
	fmt.Printf("%3.0fs %6d spans, p50 %4.0f, p99 %4.0f, max %4.0f ms, %d failed, %d attempts, %d dials, "+
		"%3d in another zone; agents/CPU:%s; stall %d ms\n",
		sample.ElapsedSeconds, sample.AcknowledgedSpans, sample.Latency.P50Ms, sample.Latency.P99Ms, sample.Latency.MaxMs,
		sample.Attempts.GetFailureCount(), t.total.AttemptCount-previous.AttemptCount, t.total.DialCount-previous.DialCount,
		remoteCount, &columns, stallDuration.Milliseconds())
}

func (t *table) printTotals() {
	requestCount := float64(max(t.requestCount, 1))
	fmt.Printf("from the fault on: %s, %d of %d exports failed; for each export "+
		"%.3f attempts, %.3f repeats and %.3f second copies; %d new connections; longest stall of the benchmark %d ms\n",
		t.latencies.GetLatency(), t.failureCount, t.requestCount,
		float64(t.total.AttemptCount-t.totalBefore.AttemptCount)/requestCount,
		float64(t.total.RepeatCount-t.totalBefore.RepeatCount)/requestCount,
		float64(t.total.CopyCount-t.totalBefore.CopyCount)/requestCount, t.total.DialCount-t.totalBefore.DialCount,
		t.maxStallDuration.Milliseconds())
}
