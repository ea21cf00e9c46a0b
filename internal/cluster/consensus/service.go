package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/raftstore/rows"
	"flowdedup/internal/cluster/raftstore/salvage"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/workqueue"
)

const (
	// tickInterval is also the heartbeat interval.
	tickInterval   = 200 * time.Millisecond
	eventQueueSize = 256
	// failedShutdownTimeout bounds the wait for goroutines that a failed Pebble store may never release.
	failedShutdownTimeout = 5 * time.Second
)

var errStopped = errors.New("consensus service has stopped")

// Config configures a Service.
type Config struct {
	Host host.Host
	// Directory belongs to this package alone.
	Directory string
	Process   model.Process
	// Address is this node's peer address.
	Address string
	// MemoryBudget sizes the memtables and the block cache, and separately the unapplied entries in memory, in bytes.
	MemoryBudget int64
	// DiskBudget is the whole node's disk budget in bytes, or 0 for no limit.
	DiskBudget int64
	Gate       *priority.Gate
	Transport  *transport.Transport
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Service hosts the replicas of one node.
type Service struct {
	config  Config
	metrics metrics
	store   *raftstore.Store
	rows    *rows.Service
	space   *spaceTracker
	writes  *workqueue.Queue[logWrite]
	// queuedCommandBytes is the approximate size of the commands in writes.
	queuedCommandBytes atomic.Int64
	hasFormatVersion6  atomic.Bool
	events             chan func()
	// fencingEpoch counts the calls of discardReplica.
	fencingEpoch atomic.Uint64
	// groupsChanged signals a call of OpenGroup or SetPlacement.
	groupsChanged notify.Signal
	// snapshotSlots limits the concurrent outgoing snapshots.
	snapshotSlots chan struct{}

	// lifetime ends when the event loop has stopped.
	lifetime context.Context
	stop     context.CancelFunc
	workers  workqueue.Workers

	mutex sync.Mutex
	// groups is append-only.
	groups []*Group
	// placements holds the declared placements that the event loop has not adopted yet.
	placements map[GroupID]Placement

	// The event loop owns the remaining fields.
	startedGroups map[GroupID]*Group
	// stored holds what was found on disk, for the start of each group.
	stored raftstore.Replicas
	peers  map[model.NodeID]*peerState
	// stagedOutboxes lists the outboxes that have staged messages.
	stagedOutboxes []*outbox
	pacer          proposalPacer
}

// New opens the store if one exists and registers the peer methods. Run closes the store.
func New(config Config) (*Service, error) {
	s := &Service{
		config:        config,
		metrics:       newMetrics(config.Metrics),
		events:        make(chan func(), eventQueueSize),
		groupsChanged: notify.NewSignal(),
		snapshotSlots: make(chan struct{}, maxConcurrentSnapshots),
		placements:    map[GroupID]Placement{},
		startedGroups: map[GroupID]*Group{},
		peers:         map[model.NodeID]*peerState{},
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.writes = workqueue.New(&s.workers, s.commitWrites)
	var err error
	s.store, s.stored, err = raftstore.Open(s.lifetime, raftstore.Config{
		Disk: config.Gate.WrapPebbleDisk(config.Host.Disk), Directory: config.Directory, Logger: config.Logger,
		MemoryBudget: config.MemoryBudget, DiskBudget: config.DiskBudget,
	})
	if err != nil {
		return nil, fmt.Errorf("open Raft store in %s: %w", config.Directory, err)
	}
	s.space = &spaceTracker{store: s.store, reports: map[model.NodeID]spaceReport{}}
	s.rows = rows.New(s.lifetime, rows.Config{
		Store: s.store, QueueWrite: s.queueWrite, Workers: &s.workers, Node: config.Process.Node,
		Transport: config.Transport, Gate: config.Gate, Logger: config.Logger, Metrics: config.Metrics,
	})
	controlMethod.Handle(config.Transport, s.handleDelivery)
	bulkMethod.Handle(config.Transport, s.handleDelivery)
	probeMethod.Handle(config.Transport, s.handleProbe)
	copyMethod.Handle(config.Transport, s.handleCopy)
	forceMethod.Handle(config.Transport, s.handleForce)
	deleteRowsMethod.Handle(config.Transport, s.handleDeleteRows)
	salvage.ServeScans(config.Transport, s.store, s.lookUpReplica)
	return s, nil
}

// Run drives the replicas until ctx ends, which returns nil, or until the disk fails.
func (s *Service) Run(ctx context.Context) error {
	s.workers.Go(func() { s.store.ReclaimSpace(s.lifetime) })
	s.rows.Start()
	s.workers.Go(func() { s.store.SyncMirrors(s.lifetime) })
	s.runEventLoop(ctx)
	for _, group := range s.listGroups() {
		group.stopReplica()
	}
	s.stop()
	closed := make(chan error, 1)
	go func() {
		s.workers.Close()
		closed <- s.store.Close()
	}()
	for {
		select {
		case err := <-closed:
			return errors.Join(s.store.GetFailure(), err)
		case <-time.After(failedShutdownTimeout):
			if err := s.store.GetFailure(); err != nil {
				return err
			}
		}
	}
}

// GetStoredBytes returns the disk usage of the store.
func (s *Service) GetStoredBytes() int64 {
	return s.store.GetStoredBytes()
}

// OpenGroup returns this node's handle of a group. Every node calls it once per group, before or
// during Run, whether or not it holds a replica. A replica found on disk starts without a placement.
func (s *Service) OpenGroup(id GroupID, machine StateMachine) *Group {
	group := newGroup(s, id, machine)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.groups = append(s.groups, group)
	s.groupsChanged.NotifyOne()
	return group
}

// SetPlacement declares where a group's replicas belong. It is cheap, does not block, and may be called
// before OpenGroup and from a StateMachine. The caller must not modify the slices afterwards.
func (s *Service) SetPlacement(id GroupID, placement Placement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.placements[id] = placement
	s.groupsChanged.NotifyOne()
}

func (s *Service) takePlacement(id GroupID) (placement Placement, isDeclared bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	placement, isDeclared = s.placements[id]
	delete(s.placements, id)
	return placement, isDeclared
}

func (s *Service) listGroups() []*Group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.groups
}

func (s *Service) runEventLoop(ctx context.Context) {
	defer s.recoverLogReadFailure()
	// The random phase keeps nodes that start together from campaigning at the same instant.
	timer := time.NewTimer(rand.N(tickInterval))
	defer timer.Stop()
	s.pacer.timer = time.NewTimer(0)
	defer s.pacer.timer.Stop()
	for isTickScheduled := true; ; {
		isTick := false
		select {
		case <-ctx.Done():
			return
		case <-s.store.WatchFailure():
			if s.store.GetFailure() != nil {
				return
			}
		case <-s.groupsChanged:
			s.refreshGroups()
		case <-timer.C:
			isTick, isTickScheduled = true, false
			s.space.writeDelay.Store(int64(s.writes.GetDelay()))
			s.visitReplicas((*replica).handleTick)
		case <-s.pacer.timer.C:
			s.pacer.isWaiting = false
		case event := <-s.events:
			event()
			for range len(s.events) {
				(<-s.events)()
			}
		}
		s.visitReplicas((*replica).processReady)
		s.pacer.finishIteration()
		s.flushMessages(isTick)
		// Most nodes of a large cluster have no replica, and need no ticks.
		if !isTickScheduled && slices.ContainsFunc(s.listGroups(), func(g *Group) bool { return g.replica != nil }) {
			isTickScheduled = true
			timer.Reset(tickInterval)
		}
	}
}

func (s *Service) recoverLogReadFailure() {
	switch value := recover().(type) {
	case nil:
	case logReadFailure:
		_ = s.store.RecordFailure(value.err)
	default:
		panic(value)
	}
}

func (s *Service) visitReplicas(visit func(*replica)) {
	for _, group := range s.listGroups() {
		if group.replica != nil {
			visit(group.replica)
		}
	}
}

// refreshGroups starts the newly opened groups and adopts new placements.
func (s *Service) refreshGroups() {
	for _, group := range s.listGroups() {
		if s.startedGroups[group.id] == nil {
			s.startedGroups[group.id] = group
			group.quarantined = s.stored.Quarantined[group.id]
			if group.quarantined != nil {
				group.isMergePending = true
				s.workers.Go(group.mergeQuarantines)
			}
			if record, isStored := s.stored.Records[group.id]; isStored {
				delete(s.stored.Records, group.id)
				group.mayHaveHistory = true
				group.restartReplica(record, nil)
			}
		}
		group.adoptPlacement()
	}
}

// postEvent schedules event on the event loop. It is dropped if the service has stopped.
func (s *Service) postEvent(event func()) {
	select {
	case s.events <- event:
	case <-s.lifetime.Done():
	}
}

// callEventLoop runs start on the event loop and waits until any goroutine calls reply, which must
// happen at most once.
func callEventLoop[Result any](ctx context.Context, s *Service, start func(reply func(Result, error))) (Result, error) {
	var result, zero Result
	replied := make(chan error, 1)
	event := func() {
		start(func(value Result, err error) {
			result = value
			replied <- err
		})
	}
	for events := s.events; ; events = nil {
		select {
		case events <- event:
		case err := <-replied:
			return result, err
		case <-ctx.Done():
			return zero, ctx.Err()
		case <-s.lifetime.Done():
			return zero, errStopped
		}
	}
}
