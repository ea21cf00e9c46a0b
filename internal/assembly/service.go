package assembly

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
)

// ReportSink delivers reports to the registry.
type ReportSink interface {
	// SubmitReport applies a report with content only if the cursors in shard of all its partitions equal
	// report.Range.From. An empty report advances each cursor that is in report.Range.
	SubmitReport(ctx context.Context, shard model.Shard, report *model.Report) (model.ReportResult, error)
	QueryTraffic(ctx context.Context, shard model.Shard, query *model.TrafficQuery) (*model.TrafficNumbers, error)
}

// Config holds the dependencies of a Service.
type Config struct {
	Disk vfs.FS
	// Directory holds the checkpoint files.
	Directory string
	Node      model.NodeID
	// View must already have the cluster's settings.
	View      state.CheckpointCatalog
	Indexes   IndexSource
	Registry  ReportSink
	Transport *transport.Transport
	// MemoryBudget is the highest Status.MemoryLimit. Zero means no limit.
	MemoryBudget int64
	// CheckSpace fails while the node must not take copies of checkpoints for other nodes.
	CheckSpace func() error
	Gate       *priority.Gate
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Status is the progress and the resource use of a Service.
type Status struct {
	// Partitions covers the partitions that the node assembles as owner or successor, in ascending order.
	Partitions []state.PartitionProgress
	// Checkpoints covers the partitions of which the node has synced segments, in ascending order.
	Checkpoints     []state.CheckpointRange
	MemoryBytes     int64
	CheckpointBytes int64
	// MemoryLimit is the MemoryBytes at which IsFull becomes true.
	MemoryLimit int64
	// IsFull asks admission to refuse spans. Assembly continues, because that is what frees memory.
	IsFull bool
}

// Service assembles the partitions that the metadata assigns to one node.
type Service struct {
	config      Config
	settings    model.Settings
	metrics     serviceMetrics
	checkpoints *checkpoint.Store
	// Tests lower maxOutputSize.
	maxOutputSize int
	workspaces    bufferpool.Objects[workspace]
	// schedulerWakeup is pending while the scheduler may have work that no new state announces.
	schedulerWakeup notify.Signal
	serviceNames    nameCache
	// oldestOwnedEpoch is the next epoch of the partitions that every decision waits for, whose step goes first.
	oldestOwnedEpoch atomic.Int64

	mutex sync.Mutex
	// partitions is in ascending order of ID. The slice is replaced, never modified.
	partitions []*partition
	// series is the table for new steps.
	series *traffic.Table
	// hasPausedGroup is true while a step waits for reports to be applied.
	hasPausedGroup bool
	// progressed is notified when a step ends.
	progressed notify.Broadcast
}

// New opens the checkpoints and registers the lookup handlers.
func New(config Config) (*Service, error) {
	settings := config.View.GetState().Settings
	if gap := getTraceGap(settings); gap > maxRetainedTime/4 {
		return nil, fmt.Errorf("window plus lookback is %s, over the limit of %s", gap, maxRetainedTime/4)
	}
	s := &Service{
		config:          config,
		settings:        settings,
		maxOutputSize:   defaultMaxOutputSize,
		schedulerWakeup: notify.NewSignal(),
	}
	startedAt := config.View.GetState().Reported
	s.series = traffic.NewTable(settings.ShardCount, getSeriesLimit(config.MemoryBudget), startedAt)
	var err error
	if s.checkpoints, err = checkpoint.Open(checkpoint.Config{
		Disk: config.Disk, Directory: config.Directory, Node: config.Node, Catalog: config.View, Transport: config.Transport,
		CheckSpace: config.CheckSpace, Fetched: s.schedulerWakeup, Gate: config.Gate, Logger: config.Logger,
		Metrics: config.Metrics,
	}); err != nil {
		return nil, err
	}
	s.metrics = newServiceMetrics(config.Metrics, s.GetStatus)
	s.registerHandlers()
	return s, nil
}

// Run assembles and reports until ctx ends. Disk errors do not end it: records that cannot be
// written stay in memory, and a partition whose records cannot be read is restarted.
func (s *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	buildSlots := semaphore.NewWeighted(int64(max(s.config.Gate.GetCoreCount()/coresPerReportBuild, 1)))
	tasks.Go(func() { s.checkpoints.Run(ctx) })
	for shard := range s.settings.ShardCount {
		tasks.Go(func() { newReporter(s, model.Shard(shard), buildSlots).run(ctx) })
	}
	(&scheduler{Service: s}).run(ctx)
	tasks.Wait()
	return nil
}

// GetStatus returns the status as of each partition's last step. It does not wait for the disk.
func (s *Service) GetStatus() Status {
	current := s.config.View.GetState()
	memoryLimit := getMemoryLimit(current, s.config.Node, s.config.MemoryBudget)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := s.checkpoints.GetStatus()
	status := Status{
		Partitions:  make([]state.PartitionProgress, 0, len(s.partitions)),
		Checkpoints: stored.Ranges, MemoryBytes: stored.UnwrittenBytes, CheckpointBytes: stored.StoredBytes,
		MemoryLimit: max(memoryLimit-s.estimateReplaySize(current), s.config.MemoryBudget/2),
	}
	status.MemoryBytes += int64(s.series.GetMemorySize())
	for _, p := range s.partitions {
		status.Partitions = append(status.Partitions, state.PartitionProgress{
			Partition: p.id, Epoch: p.nextEpoch - 1, Reported: p.getReportedTo(),
		})
		status.MemoryBytes += int64(p.memorySize + getOutputSize(p.outputs))
	}
	status.IsFull = status.MemoryLimit > 0 && status.MemoryBytes >= status.MemoryLimit
	return status
}

// failPartition makes the scheduler discard p and start it again. The caller holds mutex.
func (s *Service) failPartition(p *partition, cause error) {
	if p.failure == nil {
		p.failure = cause
		s.schedulerWakeup.NotifyOne()
	}
}
