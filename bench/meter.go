package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"flowdedup/internal/loadgen"
)

// usage is the resource counters of one process, or their sum over several.
type usage struct {
	userSeconds, systemSeconds, residentBytes, writtenBytes float64
}

func (u usage) getCPUSeconds() float64 { return u.userSeconds + u.systemSeconds }

func readUsages(pids []int) ([]usage, error) {
	const ticksPerSecond = 100 // USER_HZ
	var usages []usage
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		status, err := process.Stat()
		if err != nil {
			return nil, err
		}
		transfers, err := process.IO()
		if err != nil {
			return nil, err
		}
		usages = append(usages, usage{
			userSeconds: float64(status.UTime) / ticksPerSecond, systemSeconds: float64(status.STime) / ticksPerSecond,
			residentBytes: float64(status.ResidentMemory()), writtenBytes: float64(transfers.WriteBytes),
		})
	}
	return usages, nil
}

func sumUsages(usages []usage) (sum usage) {
	for _, term := range usages {
		sum.userSeconds += term.userSeconds
		sum.systemSeconds += term.systemSeconds
		sum.residentBytes += term.residentBytes
		sum.writtenBytes += term.writtenBytes
	}
	return sum
}

// snapshot is the cumulative counters at one end of the measured interval.
type snapshot struct {
	elapsedSeconds, spanCount, peerBytes float64
	servers                              []usage
	client                               usage
}

// meter measures the processes pids between two offsets from the start of the load.
type meter struct {
	pids                   []int
	nodes                  *nodeProbe // nil unless the servers are flowdedup nodes
	startOffset, endOffset time.Duration

	idle             []usage
	start, end       *snapshot
	spanCount        float64
	maxResidentBytes float64
	err              error
}

func (m *meter) addSample(ctx context.Context, sample loadgen.Sample) {
	m.spanCount += float64(sample.AcknowledgedSpans)
	if m.err != nil || m.end != nil || sample.ElapsedSeconds < m.startOffset.Seconds() {
		return
	}
	var usages []usage
	if usages, m.err = readUsages(append([]int{os.Getpid()}, m.pids...)); m.err != nil {
		return
	}
	current := &snapshot{
		elapsedSeconds: sample.ElapsedSeconds, spanCount: m.spanCount, client: usages[0], servers: usages[1:],
	}
	m.maxResidentBytes = max(m.maxResidentBytes, sumUsages(current.servers).residentBytes)
	switch {
	case m.start == nil:
		m.start = current
	case sample.ElapsedSeconds >= m.endOffset.Seconds():
		m.end = current
	default:
		return
	}
	if m.nodes != nil {
		current.peerBytes, m.err = m.nodes.readPeerBytes(ctx)
		if m.end == nil {
			m.nodes.startProfiles(ctx, m.endOffset-m.startOffset)
		}
	}
}

func (m *meter) getSpansPerCPUSecond() float64 {
	cpuSeconds := sumUsages(m.end.servers).getCPUSeconds() - sumUsages(m.start.servers).getCPUSeconds()
	return (m.end.spanCount - m.start.spanCount) / cpuSeconds
}

// formatResources describes the measured interval. A span is in flight for window.
func (m *meter) formatResources(window time.Duration) string {
	seconds, spanCount := m.end.elapsedSeconds-m.start.elapsedSeconds, m.end.spanCount-m.start.spanCount
	start, end, idle := sumUsages(m.start.servers), sumUsages(m.end.servers), sumUsages(m.idle)
	var text strings.Builder
	fmt.Fprintf(&text, "measured: %.0f s at %.0f spans/s\n", seconds, spanCount/seconds)
	fmt.Fprintf(&text, "client CPU: %.0f ns/span\n",
		1e9*(m.end.client.getCPUSeconds()-m.start.client.getCPUSeconds())/spanCount)
	fmt.Fprintf(&text, "server CPU: %.0f ns/span user, %.0f ns/span system; cores per process:",
		1e9*(end.userSeconds-start.userSeconds)/spanCount, 1e9*(end.systemSeconds-start.systemSeconds)/spanCount)
	for index, process := range m.end.servers {
		fmt.Fprintf(&text, " %.2f", (process.getCPUSeconds()-m.start.servers[index].getCPUSeconds())/seconds)
	}
	inFlightSpans := spanCount / seconds * window.Seconds()
	fmt.Fprintf(&text, "\nserver RSS: %.0f MB idle, %.0f MB peak, %.0f added bytes per in-flight span\n",
		idle.residentBytes/1e6, m.maxResidentBytes/1e6, (m.maxResidentBytes-idle.residentBytes)/inFlightSpans)
	fmt.Fprintf(&text, "disk writes: %.0f bytes/span\n", (end.writtenBytes-start.writtenBytes)/spanCount)
	if m.end.peerBytes > 0 {
		fmt.Fprintf(&text, "peer network: %.0f bytes/span\n", (m.end.peerBytes-m.start.peerBytes)/spanCount)
	}
	return text.String()
}
