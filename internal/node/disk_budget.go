package node

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
)

const (
	diskSampleInterval = 500 * time.Millisecond
	// maxFileSystemReserve bounds the fixed part of the free space at which a node refuses requests.
	maxFileSystemReserve = 1 << 30
	// writeMargin is for the Raft commands that the shards' leaders admit at the same time.
	writeMargin = 16 << 20
	// The reserve of inodes is a tenth of them, within these bounds.
	minInodeReserve, maxInodeReserve = 240, 30_000
	// peakInterval exceeds the time between two steps of the cursor, at each of which streams are released.
	peakInterval = 30 * time.Second
)

// diskUsage is the size of a node's files.
type diskUsage struct {
	// usedBytes includes streamBytes and storeBytes.
	usedBytes, streamBytes, storeBytes int64
	// owedBytes is the node's part of state.State.OwedBytes.
	owedBytes int64
}

// diskSample is one measurement of a node's disk.
type diskSample struct {
	diskUsage
	budget int64
	// fileSystem is zero if its usage is unknown.
	fileSystem vfs.DiskUsage
	inodes     host.InodeCounts
	// margin is free space that the file system keeps in addition to the reserve.
	margin int64
	// streamPeaks and streamLows have the extremes of streamBytes since peakStart, and in the peakInterval before it.
	streamPeaks, streamLows [2]int64
	peakStart               time.Time
}

// A disk has a reserve, for the writes that release space or cannot be refused: indexes, checkpoints, Raft's own state
// and compactions. Each other writer stops when only a part of the reserve is left. Storing outlasts the streams,
// because they are released only after it. For the same reason, requests also leave the space of the owed records.
type reserveDivisor int64

const (
	requestDivisor      reserveDivisor = 1
	streamCopyDivisor   reserveDivisor = 2
	storingDivisor      reserveDivisor = 3
	shardReplicaDivisor reserveDivisor = 6
)

// getFreeBytes returns the space above 1/divisor of the reserve, within the budget and on the file system. Other
// programs may fill the file system, so it has a reserve of its own.
func (s *diskSample) getFreeBytes(divisor reserveDivisor) (inBudget, onFileSystem int64) {
	inBudget = s.budget - s.usedBytes - s.budget/5/int64(divisor)
	if divisor >= storingDivisor {
		// If owedBytes was too low, the streams have taken a part of the store's budget, and only storing releases them.
		inBudget = max(inBudget, s.budget/storeDiskDivisor-s.storeBytes+s.budget/5/int64(storingDivisor)-
			s.budget/5/int64(divisor))
	}
	if s.inodes.Free < s.getInodeReserve(divisor) {
		return inBudget, -1
	}
	if s.fileSystem.TotalBytes == 0 {
		return inBudget, inBudget
	}
	reserve := min(int64(s.fileSystem.TotalBytes)/10, maxFileSystemReserve) + s.usedBytes/10
	margin := s.margin
	if divisor == shardReplicaDivisor {
		margin = 0
	}
	return inBudget, int64(s.fileSystem.AvailBytes) - margin - reserve/int64(divisor)
}

// getInodeReserve returns 1/divisor of the reserve. Each stream takes inodes in each epoch, however small its load.
func (s *diskSample) getInodeReserve(divisor reserveDivisor) uint64 {
	if s.inodes.Total == 0 {
		return 0
	}
	return min(max(s.inodes.Total/10, minInodeReserve), maxInodeReserve) / uint64(divisor)
}

// checkSpace fails if less than 1/divisor of a reserve is left.
func (s *diskSample) checkSpace(divisor reserveDivisor) error {
	switch inBudget, onFileSystem := s.getFreeBytes(divisor); {
	case inBudget < 0:
		return fmt.Errorf("the node uses %s of its disk budget of %s",
			humanize.IBytes(uint64(s.usedBytes)), humanize.IBytes(uint64(s.budget)))
	case s.inodes.Free < s.getInodeReserve(divisor):
		return fmt.Errorf("the node's file system has %d free inodes, fewer than the reserve of %d", s.inodes.Free,
			s.getInodeReserve(divisor))
	case onFileSystem < 0:
		return fmt.Errorf("the node's file system has %s free, less than the reserve of %s",
			humanize.IBytes(s.fileSystem.AvailBytes), humanize.IBytes(s.fileSystem.AvailBytes+uint64(-onFileSystem)))
	}
	return nil
}

// getReservedBytes returns the part of owedBytes that fits in the store's budget.
func (s *diskSample) getReservedBytes() int64 {
	return min(s.owedBytes, max(s.getLimit()/storeDiskDivisor-s.storeBytes, 0))
}

// getRequestBytes returns the space that is left for requests. The owed records may take half of the reserve.
func (s *diskSample) getRequestBytes() int64 {
	return min(min(s.getFreeBytes(requestDivisor)), min(s.getFreeBytes(streamCopyDivisor))-s.getReservedBytes())
}

// checkRequestSpace fails if getRequestBytes is negative.
func (s *diskSample) checkRequestSpace() error {
	if err := s.checkSpace(requestDivisor); err != nil || s.getRequestBytes() >= 0 {
		return err
	}
	return fmt.Errorf("the node uses %s of %s, and reserves %s until its acknowledged spans are stored",
		humanize.IBytes(uint64(s.usedBytes)), humanize.IBytes(uint64(s.getLimit())),
		humanize.IBytes(uint64(s.getReservedBytes())))
}

// getLogFill returns quota.Report.LogFill. It ignores owedBytes, which is an estimate: a service limit rejects spans
// permanently, whereas clients retry after checkRequestSpace has failed.
func (s *diskSample) getLogFill(logBytes int64) float64 {
	return float64(logBytes) / float64(logBytes+max(min(s.getFreeBytes(requestDivisor)), 1))
}

// getFills returns a report with StoreCapacity, StoreFill and DiskFill.
func (s *diskSample) getFills() quota.Report {
	capacity := float64(min(s.budget/storeDiskDivisor, s.getLimit()))
	// The next release can come later than the recent ones did.
	peak := max(s.streamPeaks[0], s.streamPeaks[1], s.streamBytes)
	freeBytes := s.getRequestBytes() - (peak - s.streamBytes) - (peak-min(s.streamLows[0], s.streamLows[1]))/2
	return quota.Report{
		StoreCapacity: capacity, StoreFill: float64(s.storeBytes) / max(capacity, 1),
		DiskFill: 1 - float64(freeBytes)/float64(max(s.getLimit(), 1)),
	}
}

// getLimit returns the budget, or the space that the node could use on the file system if that is less.
func (s *diskSample) getLimit() int64 {
	if s.fileSystem.TotalBytes == 0 {
		return s.budget
	}
	return min(s.budget, s.usedBytes+int64(s.fileSystem.AvailBytes))
}

// getStoreSpace describes the disk for store. NeedsCompaction is state.NodeStatus.IsStoreFull.
func (s *diskSample) getStoreSpace(store *consensus.Service) consensus.DiskSpace {
	// The other replicas have as much to flush, and may be on the same file system.
	const sharedFlushCount = 4
	inBudget, onFileSystem := s.getFreeBytes(storingDivisor)
	unflushedBytes := store.GetUnflushedBytes()
	freeBytes := min(inBudget-unflushedBytes, onFileSystem-sharedFlushCount*unflushedBytes)
	return consensus.DiskSpace{
		FreeBytes: freeBytes, IsExhausted: s.checkSpace(shardReplicaDivisor) != nil,
		NeedsCompaction: freeBytes <= 0 || store.GetStoredBytes() >= s.getLimit()/storeDiskDivisor,
	}
}

// diskMonitor samples the disk in the background, so that admission never blocks on it.
type diskMonitor struct {
	config *Config
	latest atomic.Pointer[diskSample]
}

func newDiskMonitor(config *Config) *diskMonitor {
	monitor := &diskMonitor{config: config}
	monitor.takeSample(diskUsage{})
	factory := metric.NewFactory(config.Metrics, "flowdedup_")
	factory.NewGauge("disk_budget_bytes", "Disk budget of this node. Requests are refused above 80%.").
		Set(float64(config.DiskBudget))
	factory.AddGauge("disk_used_bytes", "Disk usage that counts against the budget.",
		func() float64 { return float64(monitor.latest.Load().usedBytes) })
	factory.AddGauge("disk_available_bytes", "Free space of the data directory's file system.",
		func() float64 { return float64(monitor.latest.Load().fileSystem.AvailBytes) })
	return monitor
}

// run keeps the sample, and store's view of it, current until ctx ends.
func (m *diskMonitor) run(ctx context.Context, store *consensus.Service, getUsage func() diskUsage) error {
	timer := time.NewTimer(diskSampleInterval)
	defer timer.Stop()
	for {
		m.updateStoreSpace(store, getUsage())
		timer.Reset(diskSampleInterval)
		select {
		case <-timer.C:
		case <-store.WatchStoredBytes():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *diskMonitor) updateStoreSpace(store *consensus.Service, used diskUsage) {
	m.takeSample(used)
	store.SetDiskSpace(m.latest.Load().getStoreSpace(store))
}

func (m *diskMonitor) takeSample(used diskUsage) {
	usage, _ := m.config.Host.Disk.GetDiskUsage(m.config.Directory) // Package stream detects a failed disk.
	sample := *cmp.Or(m.latest.Load(), &diskSample{budget: m.config.DiskBudget, margin: writeMargin})
	if sample.streamPeaks == [2]int64{} { // The samples before the streams were opened are no minimum.
		sample.streamLows = [2]int64{used.streamBytes, used.streamBytes}
	}
	if time.Since(sample.peakStart) >= peakInterval {
		sample.streamPeaks, sample.peakStart = [2]int64{0, sample.streamPeaks[0]}, time.Now()
		sample.streamLows = [2]int64{used.streamBytes, sample.streamLows[0]}
	}
	sample.streamLows[0] = min(sample.streamLows[0], used.streamBytes)
	sample.diskUsage, sample.fileSystem, sample.streamPeaks[0] = used, usage, max(sample.streamPeaks[0], used.streamBytes)
	sample.inodes = host.GetInodeCounts(m.config.Host.Disk, m.config.Directory)
	m.latest.Store(&sample)
}

// checkRequestSpace fails while the node must refuse its own clients.
func (m *diskMonitor) checkRequestSpace() error { return m.latest.Load().checkRequestSpace() }

// checkReplicaSpace fails while the node must also refuse other nodes' records.
func (m *diskMonitor) checkReplicaSpace() error { return m.latest.Load().checkSpace(streamCopyDivisor) }

// checkCopySpace implements stream.Config.CheckCopySpace. An additional copy leaves the whole reserve, because storing
// needs it before any stream is released.
func (m *diskMonitor) checkCopySpace(streamBytes int64, isUrgent bool) error {
	sample := *m.latest.Load()
	growth := max(streamBytes-sample.streamBytes, 0)
	sample.usedBytes += growth
	sample.fileSystem.AvailBytes -= min(uint64(growth), sample.fileSystem.AvailBytes)
	if isUrgent {
		return sample.checkSpace(streamCopyDivisor)
	}
	return sample.checkRequestSpace()
}

// getKeepHeadroom implements materialize.Config.GetKeepHeadroom.
func (m *diskMonitor) getKeepHeadroom() int64 {
	sample := m.latest.Load()
	fills := sample.getFills()
	return int64(fills.GetKeepHeadroom() * float64(sample.getLimit()))
}

// getUsagePercent returns state.NodeStatus.DiskUsagePercent.
func (m *diskMonitor) getUsagePercent() int {
	sample := m.latest.Load()
	return int(100 * sample.usedBytes / max(sample.getLimit(), 1))
}

// getShortage returns state.NodeStatus.DiskShortage.
func (m *diskMonitor) getShortage() string {
	if err := m.checkRequestSpace(); err != nil {
		return err.Error()
	}
	return ""
}

// getMaxSize returns the most that the node could ever store.
func (m *diskMonitor) getMaxSize() int64 {
	sample := m.latest.Load()
	return min(sample.budget, cmp.Or(int64(sample.fileSystem.TotalBytes), sample.budget))
}
