package assembly

import (
	"context"
	"fmt"
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
)

// ReportSink delivers reports to the registry.
type ReportSink interface {
	// SubmitReport returns the cursor in shard of each of report.Partitions afterwards. A report with
	// content applies only if all of those cursors equal report.Range.From. An empty report advances
	// each cursor that is in report.Range.
	SubmitReport(ctx context.Context, shard model.Shard, report *model.Report) (cursors []model.Time, err error)
}

// Config holds the dependencies of a Service.
type Config struct {
	Disk vfs.FS
	// Directory holds the scratch files. New deletes its content.
	Directory string
	Node      model.NodeID
	// View must already have the cluster's settings.
	View      metadata.View
	Indexes   IndexSource
	Registry  ReportSink
	Transport *transport.Transport
	// MemoryBudget is the Status.MemoryBytes at which Status.IsFull becomes true. Zero means no limit.
	MemoryBudget int64
	Gate         *priority.Gate
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Status is the progress and the resource use of a Service.
type Status struct {
	// Partitions covers the partitions that the node assembles as owner or successor, in ascending order.
	Partitions   []metadata.PartitionProgress
	MemoryBytes  int64
	ScratchBytes int64
	// IsFull asks admission to refuse spans. Assembly continues, because that is what frees memory.
	IsFull bool
}

// Service assembles the partitions that the metadata assigns to one node.
type Service struct {
	config   Config
	settings model.Settings
	metrics  serviceMetrics
	// Tests lower blockSize and maxOutputSize.
	blockSize, maxOutputSize int
	workspaces               sync.Pool
	// schedulerWakeup is pending while the scheduler may have work that no new state announces.
	schedulerWakeup   notify.Signal
	scratchErrorCount atomic.Uint64
	serviceNames      nameCache

	mutex sync.Mutex
	// partitions is in ascending order of ID. The slice is replaced, never modified.
	partitions []*partition
	// hasPausedGroup is true while a step waits for reports to be applied.
	hasPausedGroup bool
	// progressed is notified when a step ends.
	progressed notify.Broadcast
}

// New empties the scratch directory and registers the lookup handlers.
func New(config Config) (*Service, error) {
	settings := config.View.GetState().Settings
	if gap := getTraceGap(settings); gap > maxRetainedTime/4 {
		return nil, fmt.Errorf("window plus lookback is %s, over the limit of %s", gap, maxRetainedTime/4)
	}
	if err := config.Disk.RemoveAll(config.Directory); err != nil {
		return nil, fmt.Errorf("empty the scratch directory: %w", err)
	}
	if err := config.Disk.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the scratch directory: %w", err)
	}
	s := &Service{
		config:          config,
		settings:        settings,
		blockSize:       defaultBlockSize,
		maxOutputSize:   defaultMaxOutputSize,
		workspaces:      sync.Pool{New: func() any { return new(workspace) }},
		schedulerWakeup: notify.NewSignal(),
	}
	s.metrics = newServiceMetrics(config.Metrics, s.GetStatus)
	s.registerHandlers()
	return s, nil
}

// Run assembles and reports until ctx ends. Disk errors do not end it: records that cannot be
// written stay in memory, and a partition whose records cannot be read is replayed.
func (s *Service) Run(ctx context.Context) error {
	var reporters sync.WaitGroup
	for shard := range s.settings.ShardCount {
		reporters.Go(func() { (&reporter{Service: s, shard: model.Shard(shard)}).run(ctx) })
	}
	(&scheduler{Service: s}).run(ctx)
	reporters.Wait()
	return nil
}

// GetStatus returns the status as of each partition's last step. It does not wait for the disk.
func (s *Service) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := Status{Partitions: make([]metadata.PartitionProgress, 0, len(s.partitions))}
	for _, p := range s.partitions {
		status.Partitions = append(status.Partitions, metadata.PartitionProgress{
			Partition: p.id, Epoch: p.nextEpoch - 1, Reported: p.getReportedTo(),
		})
		status.MemoryBytes += int64(p.memorySize + getOutputSize(p.outputs))
		status.ScratchBytes += p.scratchSize
	}
	status.IsFull = s.config.MemoryBudget > 0 && status.MemoryBytes >= s.config.MemoryBudget
	return status
}

// logScratchError counts every error, and logs those whose number is a power of two.
func (s *Service) logScratchError(err error) {
	s.metrics.scratchErrors.Inc()
	if count := s.scratchErrorCount.Add(1); bits.OnesCount64(count) == 1 {
		s.config.Logger.Warn("cannot write or delete a scratch file", "error", err, "error_count", count)
	}
}

// failPartition makes the scheduler discard p and replay it. The caller holds mutex.
func (s *Service) failPartition(p *partition, cause error) {
	if p.failure == nil {
		p.failure = cause
		s.schedulerWakeup.NotifyOne()
	}
}
