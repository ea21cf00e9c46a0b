package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
)

const (
	// bucketStartDuration is the time in which most of a bucket's representatives are stored. It begins one window
	// after the bucket does.
	bucketStartDuration = 15 * time.Second
	// After a node is killed, streams fail over within failoverDuration, and its partitions within takeoverDuration.
	failoverDuration = 5 * time.Second
	takeoverDuration = 20 * time.Second
)

// result is the content of the --json file. A run that fails has the parts that it completed.
type result struct {
	Load         loadgen.Summary `json:"load"`
	Measurement  *measurement    `json:"measurement,omitempty"`
	Verification *verify.Report  `json:"verification,omitempty"`
	Error        string          `json:"error,omitempty"`
}

func (r *result) printText() {
	if r.Verification != nil {
		fmt.Println(r.Verification)
	} else {
		fmt.Println("the run is not verified")
	}
	if r.Measurement != nil {
		fmt.Println(r.Load)
		fmt.Print(r.Measurement)
	}
}

func (r *result) writeJSON(path string, runError error) error {
	if runError != nil {
		r.Error = runError.Error()
	}
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}

// measurement describes the measured interval. Server figures are sums over all processes.
type measurement struct {
	Seconds           float64   `json:"seconds"`
	SpansPerSecond    float64   `json:"spans_per_second"`
	SpansPerCPUSecond float64   `json:"spans_per_cpu_second"`
	ClientNsPerSpan   float64   `json:"client_ns_per_span"`
	UserNsPerSpan     float64   `json:"user_ns_per_span"`
	SystemNsPerSpan   float64   `json:"system_ns_per_span"`
	CoresPerProcess   []float64 `json:"cores_per_process"`

	IdleRSSBytes float64 `json:"idle_rss_bytes"`
	PeakRSSBytes float64 `json:"peak_rss_bytes"`
	// RSSBytesPerSpan is the growth of the RSS, divided by the spans of one window.
	RSSBytesPerSpan  float64 `json:"rss_bytes_per_span"`
	DiskBytesPerSpan float64 `json:"disk_bytes_per_span"`
	PeerBytesPerSpan float64 `json:"peer_bytes_per_span"`
	ClaimsPerSecond  float64 `json:"claims_per_second"`
	ReportsPerSecond float64 `json:"reports_per_second"`

	Latency            loadgen.Latency `json:"latency"`
	BucketStartLatency loadgen.Latency `json:"bucket_start_latency,omitzero"`
	// FailoverLatency and TakeoverLatency describe the requests to the nodes that --kill-node leaves running.
	FailoverLatency loadgen.Latency `json:"failover_latency,omitzero"`
	TakeoverLatency loadgen.Latency `json:"takeover_latency,omitzero"`
}

// newMeasurement returns nil unless m has seen the whole measured interval, and an acknowledgement in it.
func newMeasurement(m *meter, window, bucket time.Duration) *measurement {
	if m.end == nil || m.end.spanCount == m.start.spanCount {
		return nil
	}
	seconds, spanCount := m.end.elapsedSeconds-m.start.elapsedSeconds, m.end.spanCount-m.start.spanCount
	start, end, idle := sumUsages(m.start.servers), sumUsages(m.end.servers), sumUsages(m.idle)
	getIncrease := func(name string) float64 { return m.end.counters[name] - m.start.counters[name] }
	measured := &measurement{
		Seconds:           seconds,
		SpansPerSecond:    spanCount / seconds,
		SpansPerCPUSecond: spanCount / (end.getCPUSeconds() - start.getCPUSeconds()),
		ClientNsPerSpan:   1e9 * (m.end.client.getCPUSeconds() - m.start.client.getCPUSeconds()) / spanCount,
		UserNsPerSpan:     1e9 * (end.userSeconds - start.userSeconds) / spanCount,
		SystemNsPerSpan:   1e9 * (end.systemSeconds - start.systemSeconds) / spanCount,
		IdleRSSBytes:      idle.residentBytes,
		PeakRSSBytes:      m.maxResidentBytes,
		RSSBytesPerSpan:   (m.maxResidentBytes - idle.residentBytes) / (spanCount / seconds * window.Seconds()),
		DiskBytesPerSpan:  (end.writtenBytes - start.writtenBytes) / spanCount,
		PeerBytesPerSpan:  getIncrease("flowdedup_peer_sent_bytes_total") / spanCount,
		ClaimsPerSecond:   getIncrease("flowdedup_assembly_claims_total") / seconds,
		ReportsPerSecond:  getIncrease("flowdedup_assembly_reports_total") / seconds,
	}
	for index, process := range m.end.servers {
		cpuSeconds := process.getCPUSeconds() - m.start.servers[index].getCPUSeconds()
		measured.CoresPerProcess = append(measured.CoresPerProcess, cpuSeconds/seconds)
	}
	measured.setLatencies(m, window, bucket)
	return measured
}

func (r *measurement) setLatencies(m *meter, window, bucket time.Duration) {
	r.Latency = m.getLatency(func(a loadgen.Acknowledgement) bool { return a.Offset < m.endOffset })
	if m.nodes != nil {
		r.BucketStartLatency = m.getLatency(func(a loadgen.Acknowledgement) bool {
			return a.Offset < m.endOffset && getBucketOffset(m.loadStartTime.Add(a.Offset-window), bucket) < bucketStartDuration
		})
	}
	if m.killedNode != nil {
		killedIndex := slices.Index(m.pids, m.killedNode.Pid)
		getLatencyAfterKill := func(duration time.Duration) loadgen.Latency {
			return m.getLatency(func(a loadgen.Acknowledgement) bool {
				return a.EndpointIndex != killedIndex && a.Offset+a.Latency >= m.killOffset && a.Offset < m.killOffset+duration
			})
		}
		r.FailoverLatency, r.TakeoverLatency = getLatencyAfterKill(failoverDuration), getLatencyAfterKill(takeoverDuration)
	}
}

// getBucketOffset returns the time from the start of the bucket that contains moment.
func getBucketOffset(moment time.Time, bucket time.Duration) time.Duration {
	return time.Duration(moment.UnixNano()) % bucket
}

func (r *measurement) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "measured: %.0f s at %.0f spans/s\n", r.Seconds, r.SpansPerSecond)
	writeLatency := func(label string, latency loadgen.Latency) {
		if latency != (loadgen.Latency{}) {
			fmt.Fprintf(&text, "  %s: %s\n", label, latency)
		}
	}
	writeLatency("in that time", r.Latency)
	writeLatency("at a bucket's start", r.BucketStartLatency)
	writeLatency(fmt.Sprintf("on the other nodes for %s after the kill", failoverDuration), r.FailoverLatency)
	writeLatency(fmt.Sprintf("on the other nodes for %s after the kill", takeoverDuration), r.TakeoverLatency)
	fmt.Fprintf(&text, "client CPU: %.0f ns/span\n", r.ClientNsPerSpan)
	fmt.Fprintf(&text, "server CPU: %.0f ns/span user, %.0f ns/span system; cores per process: %.2f\n",
		r.UserNsPerSpan, r.SystemNsPerSpan, r.CoresPerProcess)
	fmt.Fprintf(&text, "server RSS: %.0f MB idle, %.0f MB peak, %.0f added bytes per in-flight span\n",
		r.IdleRSSBytes/1e6, r.PeakRSSBytes/1e6, r.RSSBytesPerSpan)
	fmt.Fprintf(&text, "disk writes: %.0f bytes/span\n", r.DiskBytesPerSpan)
	if r.PeerBytesPerSpan > 0 {
		fmt.Fprintf(&text, "peer network: %.0f bytes/span\n", r.PeerBytesPerSpan)
		fmt.Fprintf(&text, "registry: %.1f claims/s in %.1f reports/s\n", r.ClaimsPerSecond, r.ReportsPerSecond)
	}
	return text.String()
}
