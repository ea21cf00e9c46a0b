package rows

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/workqueue"
)

// Config holds the dependencies of a Service.
type Config struct {
	Store *raftstore.Store
	// QueueWrite passes write to the store's log writer, and calls onDurable once its batch is synced. It does not block.
	QueueWrite func(write func(*raftstore.Batch), onDurable func())
	// Workers gets the service's goroutines.
	Workers   *workqueue.Workers
	Node      model.NodeID
	Transport *transport.Transport
	Gate      *priority.Gate
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Service maintains the attached rows of one node.
type Service struct {
	config   Config
	lifetime context.Context
	// queuedRepairBytes is the size of the recovered rows that are not yet written and verified.
	queuedRepairBytes atomic.Int64
	// damageFound signals a change of a Group.damage.
	damageFound               notify.Signal
	repairedRows, scrubPasses prometheus.Counter

	mutex sync.Mutex
	// groups is append-only.
	groups []*Group
}

// New registers the peer method and the metrics. All work of the service ends with lifetime.
func New(lifetime context.Context, config Config) *Service {
	factory := metric.NewFactory(config.Metrics, "flowdedup_raft_")
	s := &Service{
		config: config, lifetime: lifetime, damageFound: notify.NewSignal(),
		repairedRows: factory.NewCounter("repaired_blocks_total", "Damaged blocks of stored traces restored."),
		scrubPasses:  factory.NewCounter("scrub_passes_total", "Completed verifications of this node's Raft store."),
	}
	factory.AddGauge("damaged_blocks", "Unreadable blocks of stored traces that are being restored.",
		func() float64 { return float64(s.GetDamage().PendingCount) })
	factory.AddGauge("lost_blocks", "Unreadable blocks of stored traces of which no replica has an intact copy.",
		func() float64 { return float64(s.GetDamage().LostCount) })
	readRowMethod.Handle(config.Transport, s.handleReadRow)
	return s
}

// Start starts the repairs and the scrub.
func (s *Service) Start() {
	s.config.Workers.Go(s.repairRows)
	s.config.Workers.Go(s.scrubStore)
}

// GroupConfig connects a Group with its replica.
type GroupConfig struct {
	ID raftstore.GroupID
	// ListPeers returns the members of the group, which may have a copy of a row.
	ListPeers func() []raftstore.Peer
	// ReadState calls read with the replica's applied state.
	ReadState func(read func(*raftstore.Reader) error) error
	// Gate, unless nil, makes the group's scans background work.
	Gate *priority.Gate
}

// Group maintains the attached rows of one Raft group. It is safe for concurrent use.
type Group struct {
	service        *Service
	config         GroupConfig
	files          *raftstore.RowFiles
	fileRemovals   *workqueue.Queue[raftstore.RowFile]
	discards       *workqueue.Queue[[]byte]
	writtenRepairs *workqueue.Queue[rowRepair]
	damage         damageSet
	repairBackoff  repairBackoff
	slowReads      slowReadState
	slowRows       *workqueue.Queue[[]byte]
	// rewriting is held while rows are moved out of files.
	rewriting *semaphore.Weighted
}

// AddGroup must be called once for each group.
func (s *Service) AddGroup(config GroupConfig) *Group {
	g := &Group{service: s, config: config, files: s.config.Store.GetRowFiles(config.ID)}
	g.rewriting = semaphore.NewWeighted(1)
	g.fileRemovals = workqueue.New(s.config.Workers, g.files.RemoveFiles)
	g.discards = workqueue.New(s.config.Workers, g.discardRows)
	g.writtenRepairs = workqueue.New(s.config.Workers, g.verifyRepairs)
	g.slowRows = workqueue.New(s.config.Workers, g.rewriteSlowRows)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.groups = append(s.groups, g)
	if g.files.WasTruncated() {
		g.RequestVerification()
	}
	return g
}

func (s *Service) listGroups() []*Group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.groups
}
