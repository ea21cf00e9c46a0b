package main

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"flowdedup/internal/testkit/loadgen"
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
	elapsedSeconds, spanCount float64
	counters                  map[string]float64 // of flowdedup nodes, by metric name
	servers                   []usage
	client                    usage
}

// meter measures the processes pids between two offsets from the start of the load.
type meter struct {
	pids                   []int
	nodes                  *nodeProbe // nil unless the servers are flowdedup nodes
	startOffset, endOffset time.Duration
	killedNode             *os.Process // if not nil, it is killed at endOffset

	loadStartTime    time.Time
	killOffset       time.Duration
	idle             []usage
	start, end       *snapshot
	spanCount        float64
	maxResidentBytes float64
	err              error

	mutex            sync.Mutex
	acknowledgements []loadgen.Acknowledgement // from startOffset on
}

func (m *meter) addSample(ctx context.Context, sample loadgen.Sample) {
	m.loadStartTime = sample.Time.Add(-time.Duration(sample.ElapsedSeconds * float64(time.Second)))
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
		current.counters, m.err = m.nodes.readCounters(ctx)
		if m.end == nil {
			m.nodes.startProfiles(ctx, m.endOffset-m.startOffset)
		}
	}
	if m.end != nil && m.killedNode != nil {
		m.killOffset = time.Since(m.loadStartTime)
		m.err = errors.Join(m.err, m.killedNode.Kill())
	}
}

func (m *meter) addAcknowledgement(acknowledgement loadgen.Acknowledgement) {
	if acknowledgement.Offset >= m.startOffset {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.acknowledgements = append(m.acknowledgements, acknowledgement)
	}
}

// getLatency returns the latency of the selected requests. It must be called after the load has ended.
func (m *meter) getLatency(isSelected func(loadgen.Acknowledgement) bool) loadgen.Latency {
	histogram := loadgen.NewLatencyHistogram()
	for _, acknowledgement := range m.acknowledgements {
		if isSelected(acknowledgement) {
			histogram.AddLatency(acknowledgement.Latency)
		}
	}
	return histogram.GetLatency()
}
