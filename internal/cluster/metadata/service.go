package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/refusals"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

var (
	errUnlistedDirectory = errors.New("the cluster runs from disks that are older than this node's last join, so the " +
		"node keeps its data directory: empty it to add the node again")
	errOutdatedGroup = errors.New("this node has followed a metadata group that has restarted from old disks: restart it")
)

// Service is a node's membership in the cluster. It implements StreamCatalog.
type Service struct {
	config Config
	// Clock has this node's cluster time.
	Clock *clock.Clock
	// Refusals records when this node has refused spans.
	Refusals *refusals.Recorder
	machine  *machine
	group    *consensus.Group
	client   *consensus.Client
	// leader is set while this node leads the metadata group.
	leader atomic.Pointer[leader]
	// hasCommittedInTerm is true from a leader's first commit until its Raft leadership ends.
	hasCommittedInTerm atomic.Bool
	statusSource       atomic.Pointer[func() state.NodeStatus]
	// joined is closed once this process is registered and has cluster time.
	joined chan struct{}
	// removed is closed before Run returns ErrRemoved.
	removed chan struct{}

	phase atomic.Int32
	// record is nil until the node belongs to a cluster.
	record atomic.Pointer[clusterRecord]
	// startCopy is the file stateCopyFileName as of the start, until this process replaces it, or nil.
	startCopy atomic.Pointer[stateCopy]
	// witnessCopyVersion is the highest CopyVersion in the discovery messages of this cluster.
	witnessCopyVersion atomic.Uint64
	// hasDamagedRecord is true if the directory belongs to a cluster although record was nil at the start.
	hasDamagedRecord bool
	// adoptionMutex orders the first assignment of record with the answers to a creator.
	adoptionMutex    sync.Mutex
	preparationCount atomic.Uint64
	// isBound is closed at that assignment.
	isBound chan struct{}
	// isCreating is true while handleCreate runs.
	isCreating atomic.Bool
	// lastCallerAddress is that of the last discovery caller that belongs to a cluster.
	lastCallerAddress atomic.Pointer[string]
	// startLocation is where the data directory had last joined when this process started.
	startLocation location
	// joinedLocation is the location that this process has stored when it joined.
	joinedLocation location
	// replacedRunID is added to location.ReplacedRunIDs at the join. It belongs to followLeader.
	replacedRunID uint64
	// confirmedVersion belongs to checkUnlistedDirectory.
	confirmedVersion uint64
	announcements    announcementTable
	// newerRecordAddress is that of the last discovery caller with a newer record. It leads a node with an
	// old or empty disk to the cluster after all of its seeds and recorded peers have been removed.
	newerRecordAddress atomic.Pointer[string]
	// witnessVersions maps a model.NodeID to the lowest record version that the node has reported to this process.
	witnessVersions sync.Map
	// discoveredAddresses maps a model.NodeID to the last address that the node has given in a discovery call.
	discoveredAddresses sync.Map
	liveAddresses       atomic.Pointer[addressSet]
	// unreachablePeers is nil or the value of Heartbeat.UnreachablePeers.
	unreachablePeers atomic.Pointer[[]model.NodeID]
	// schedulingDelay is the value of NodeStatus.SchedulingDelay.
	schedulingDelay atomic.Int64

	// updateMutex serializes the writers of view.
	updateMutex sync.Mutex
	view        atomic.Pointer[stateView]
	history     processHistory
	// contactAt is when the last heartbeat response arrived, or nil.
	contactAt atomic.Pointer[time.Time]
	// isClockDisputed is true if the last heartbeat's reading has contradicted this process's clock.
	isClockDisputed atomic.Bool
	// receivedRound is the Round of the last heartbeatResponse.
	receivedRound atomic.Uint64
	lease         lease
}

type stateView struct {
	state *state.State
	// replaced is closed when a newer state arrives.
	replaced chan struct{}
}

// New validates config, opens the metadata group and registers the peer methods.
func New(config Config) (*Service, error) {
	if len(config.Seeds) == 0 {
		return nil, errors.New("no seed address is given")
	}
	if _, err := config.buildConfiguration(); err != nil {
		return nil, err
	}
	config.Self.Options = &state.Options{
		Limits: config.Limits, TagKeys: config.TagKeys,
		MaxSiblingCount: config.MaxSiblingCount, DurationThresholds: config.DurationThresholds,
	}
	s := &Service{
		config: config, machine: newMachine(),
		joined: make(chan struct{}), removed: make(chan struct{}), isBound: make(chan struct{}),
	}
	s.Clock = clock.New(clock.Config{
		Source: config.Host.Clock, Self: &s.config.Self, Transport: config.Transport, Logger: config.Logger,
		GetState: s.GetState, GetGroupStatus: func() consensus.GroupStatus { return s.group.GetStatus() },
		ConfirmGap: func(checkedAt time.Duration) { s.Refusals.ConfirmGap(checkedAt) },
	})
	s.Refusals = refusals.NewRecorder(s.Clock, s.GetState)
	s.announcements.entries = map[model.NodeID]announcement{}
	s.view.Store(&stateView{state: &state.State{}, replaced: make(chan struct{})})
	if err := s.loadDirectory(); err != nil {
		return nil, err
	}
	s.loadStateCopy()
	s.client = consensus.NewClient(config.Transport, s.listLeaderAddresses)
	s.client.GetMaxJitter = func() time.Duration {
		return time.Duration(cmp.Or(len(s.GetState().Members), config.ExpectedNodeCount)) * state.RetryJitterPerNode
	}
	config.Consensus.SetPlacement(consensus.MetadataGroup, consensus.Placement{
		ListPendingWitnesses: s.newWitnessLister(&clusterRecord{}),
	})
	config.Transport.EnableCallerCheck(transport.Caller(config.Self.GetReplica()), func(caller transport.Caller) bool {
		return slices.Contains(s.GetState().Removed, state.Replica(caller))
	})
	s.group = config.Consensus.OpenGroup(consensus.MetadataGroup, s.machine)
	config.Transport.EnableDetours(s)
	s.registerHandlers()
	s.registerMetrics()
	return s, nil
}

// Run joins the cluster and follows the metadata until ctx ends, then returns nil.
// Config.Consensus and Config.Transport must run until it has returned.
func (s *Service) Run(ctx context.Context) error {
	err := s.runDiscovery(ctx)
	if err == nil {
		err = s.runMembership(ctx)
	}
	s.storeExitLocation(err)
	if errors.Is(err, state.ErrRemoved) {
		close(s.removed)
	}
	s.fetchExcludingState(ctx, err)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *Service) runMembership(ctx context.Context) error {
	// Leadership outlasts ctx, so that a stopping leader commits its own last heartbeat.
	leaderContext, stopLeading := context.WithCancel(context.WithoutCancel(ctx))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		s.Clock.Poll(leaderContext)
		return nil
	})
	tasks.Go(func() error { return s.maintainRecord(ctx) })
	tasks.Go(func() error { return s.maintainStateCopy(ctx) })
	tasks.Go(func() error { return s.resumeLossRecovery(ctx) })
	tasks.Go(func() error {
		if s.WaitUntilJoined(ctx) == nil {
			s.probePeers(ctx)
		}
		return nil
	})
	tasks.Go(func() error {
		defer stopLeading()
		defer s.sendLastHeartbeat(leaderContext)
		return s.followLeader(ctx)
	})
	s.group.RunWhileLeader(leaderContext, s.leadGroup)
	return tasks.Wait()
}

// WaitUntilJoined returns nil once this process is a member. The View is valid from then on.
func (s *Service) WaitUntilJoined(ctx context.Context) error {
	return notify.Wait(ctx, s.joined)
}

// SetStatusSource sets the function that each heartbeat calls. getStatus must not block, and must be
// safe for concurrent use.
func (s *Service) SetStatusSource(getStatus func() state.NodeStatus) {
	s.statusSource.Store(&getStatus)
}

func (s *Service) getNodeStatus() (status state.NodeStatus) {
	if getStatus := s.statusSource.Load(); getStatus != nil {
		status = (*getStatus)()
	}
	status.SchedulingDelay = time.Duration(s.schedulingDelay.Load())
	s.Refusals.AddToStatus(&status)
	return status
}

// GetState implements View.
func (s *Service) GetState() *state.State { return s.view.Load().state }

// WatchState implements View.
func (s *Service) WatchState() (*state.State, <-chan struct{}) {
	view := s.view.Load()
	return view.state, view.replaced
}

// GetTime implements View.
func (s *Service) GetTime() model.Time { return s.Clock.GetTime() }

// ReadClock implements state.StreamCatalog.
func (s *Service) ReadClock() state.ClockReading { return s.Clock.ReadBounds() }

// SynchronizeClock implements state.StreamCatalog.
func (s *Service) SynchronizeClock() { s.Clock.Synchronize() }

// getClockSkew returns the wall clock minus cluster time, or zero before this process has joined.
func (s *Service) getClockSkew() time.Duration {
	if !isClosed(s.joined) {
		return 0
	}
	return s.Clock.GetWallReading() - s.Clock.GetReadingAt(s.Clock.GetMonotonicTime())
}

// hasLeaderContact reports whether the leader has answered a heartbeat recently.
func (s *Service) hasLeaderContact() bool { return s.hadLeaderContact(0) }

// hadLeaderContact reports whether hasLeaderContact was true within the last maxAge.
func (s *Service) hadLeaderContact(maxAge time.Duration) bool {
	contactAt := s.contactAt.Load()
	return contactAt != nil && time.Since(*contactAt) < maxAge+state.DownTimeout+s.GetState().GetHeartbeatExtension()
}

func (s *Service) waitForState(ctx context.Context, isReached func(*state.State) bool) error {
	for {
		state, replaced := s.WatchState()
		if isReached(state) {
			return nil
		}
		if err := notify.Wait(ctx, replaced); err != nil {
			return err
		}
	}
}

// receiveDeltas applies the deltas of a response to this node's state.
func (s *Service) receiveDeltas(encodedDeltas [][]byte) error {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	previous := s.view.Load()
	state, err := state.ApplyDeltas(previous.state, encodedDeltas...)
	if err != nil || state == previous.state {
		return err
	}
	if state.IsRegistered(s.config.Self.Process) {
		s.history.recordState(state)
	}
	s.declarePlacements(state)
	s.view.Store(&stateView{state: state, replaced: make(chan struct{})})
	close(previous.replaced)
	return nil
}
