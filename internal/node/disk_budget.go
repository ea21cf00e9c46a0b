package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
)

const (
	diskSampleInterval = 500 * time.Millisecond
	// maxFileSystemReserve bounds the fixed part of the free space at which a node refuses requests.
	maxFileSystemReserve = 1 << 30
)

// diskSample is one measurement of a node's disk.
type diskSample struct {
	budget, usedBytes int64
	// fileSystem is zero if its usage is unknown.
	fileSystem vfs.DiskUsage
}

// checkSpace fails if less than 1/divisor of a reserve is left. The reserves are for the writes that
// release space or cannot be refused: indexes, checkpoints and Raft. Other programs may fill the
// file system, so it has a reserve of its own.
func (s *diskSample) checkSpace(divisor int64) error {
	if s.budget-s.usedBytes < s.budget/5/divisor {
		return fmt.Errorf("the node uses %s of its disk budget of %s",
			humanize.IBytes(uint64(s.usedBytes)), humanize.IBytes(uint64(s.budget)))
	}
	reserve := (min(s.fileSystem.TotalBytes/10, maxFileSystemReserve) + uint64(s.usedBytes)/10) / uint64(divisor)
	if s.fileSystem.TotalBytes > 0 && s.fileSystem.AvailBytes < reserve {
		return fmt.Errorf("the node's file system has %s free, less than the reserve of %s",
			humanize.IBytes(s.fileSystem.AvailBytes), humanize.IBytes(reserve))
	}
	return nil
}

// diskMonitor samples the disk in the background, so that admission never blocks on it.
type diskMonitor struct {
	config *Config
	latest atomic.Pointer[diskSample]
}

func newDiskMonitor(config *Config) *diskMonitor {
	monitor := &diskMonitor{config: config}
	monitor.takeSample(0)
	factory := metric.NewFactory(config.Metrics, "flowdedup_")
	factory.NewGauge("disk_budget_bytes", "Disk budget of this node. Requests are refused above 80%.").
		Set(float64(config.DiskBudget))
	factory.AddGauge("disk_used_bytes", "Disk usage that counts against the budget.",
		func() float64 { return float64(monitor.latest.Load().usedBytes) })
	factory.AddGauge("disk_available_bytes", "Free space of the data directory's file system.",
		func() float64 { return float64(monitor.latest.Load().fileSystem.AvailBytes) })
	return monitor
}

func (m *diskMonitor) run(ctx context.Context, getUsedBytes func() int64) error {
	for {
		m.takeSample(getUsedBytes())
		if err := host.Sleep(ctx, diskSampleInterval); err != nil {
			return err
		}
	}
}

func (m *diskMonitor) takeSample(usedBytes int64) {
	usage, _ := m.config.Host.Disk.GetDiskUsage(m.config.Directory) // Package stream detects a failed disk.
	m.latest.Store(&diskSample{budget: m.config.DiskBudget, usedBytes: usedBytes, fileSystem: usage})
}

// checkRequestSpace fails while the node must refuse its own clients.
func (m *diskMonitor) checkRequestSpace() error { return m.latest.Load().checkSpace(1) }

// checkReplicaSpace fails while the node must also refuse other nodes' records.
func (m *diskMonitor) checkReplicaSpace() error { return m.latest.Load().checkSpace(2) }

// getUsagePercent returns metadata.NodeStatus.DiskUsagePercent.
func (m *diskMonitor) getUsagePercent() int {
	sample := m.latest.Load()
	return int(100 * sample.usedBytes / max(sample.getLimit(), 1))
}

// getLimit returns the budget, or the space that the file system has for the node if that is less.
func (s *diskSample) getLimit() int64 {
	if s.fileSystem.TotalBytes == 0 {
		return s.budget
	}
	return min(s.budget, s.usedBytes+int64(s.fileSystem.AvailBytes))
}
