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

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/refusals"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// Service is a node's membership in the cluster. It implements StreamCatalog.
type Service struct {
	config bootstrap.Config
	// Clock has this node's cluster time.
	Clock *clock.Clock
	// Refusals records when this node has refused spans.
	Refusals *refusals.Recorder
	// Bootstrap binds the data directory to the cluster.
	Bootstrap *bootstrap.Node
	// Admin executes operators' commands.
	Admin   *admin.Client
	machine *machine
	group   *consensus.Group
	client  *consensus.Client
	// leader is set while this node leads the metadata group.
	leader atomic.Pointer[leader]
	// hasCommittedInTerm is true from a leader's first commit until its Raft leadership ends.
	hasCommittedInTerm atomic.Bool
	statusSource       atomic.Pointer[func() state.NodeStatus]
	// joined is closed once this process is registered and has cluster time.
	joined chan struct{}
	// removed is closed before Run returns ErrRemoved.
	removed chan struct{}

	routeTable atomic.Pointer[routeTable]
	// unreachablePeers is nil or the value of Heartbeat.UnreachablePeers.
	unreachablePeers atomic.Pointer[[]model.NodeID]
	// schedulingDelay is the value of NodeStatus.SchedulingDelay.
	schedulingDelay atomic.Int64

	// updateMutex protects history, and serializes the writers of view.
	updateMutex sync.Mutex
	history     history
	view        atomic.Pointer[stateView]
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
func New(config bootstrap.Config) (*Service, error) {
	if len(config.Seeds) == 0 {
		return nil, errors.New("no seed address is given")
	}
	if _, err := config.BuildConfiguration(); err != nil {
		return nil, err
	}
	config.Self.Options = &state.Options{
		Limits: config.Limits, TagKeys: config.TagKeys,
		MaxSiblingCount: config.MaxSiblingCount, DurationThresholds: config.DurationThresholds,
	}
	s := &Service{
		config: config, machine: newMachine(), history: newHistory(memberHistoryCount),
		joined: make(chan struct{}), removed: make(chan struct{}),
	}
	s.Clock = clock.New(clock.Config{
		Source: config.Host.Clock, Self: &s.config.Self, Transport: config.Transport, Logger: config.Logger,
		GetState: s.GetState, GetGroupStatus: func() consensus.GroupStatus { return s.group.GetStatus() },
		ConfirmGap: func(checkedAt time.Duration) { s.Refusals.ConfirmGap(checkedAt) },
	})
	s.Refusals = refusals.NewRecorder(s.Clock, s.GetState)
	s.view.Store(&stateView{state: s.history.state, replaced: make(chan struct{})})
	var err error
	s.Bootstrap, err = bootstrap.Open(&s.config, s.describeMembership())
	if err != nil {
		return nil, err
	}
	s.Admin = admin.NewClient(s.buildAdminConfig())
	s.client = consensus.NewClient(config.Transport, s.Bootstrap.ListLeaderAddresses)
	s.client.GetMaxJitter = func() time.Duration {
		return time.Duration(cmp.Or(len(s.GetState().Members), config.ExpectedNodeCount)) * state.RetryJitterPerNode
	}
	config.Consensus.SetPlacement(consensus.MetadataGroup, consensus.Placement{
		ListPendingWitnesses: s.Bootstrap.NewWitnessLister(&bootstrap.Record{}),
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

func (s *Service) describeMembership() bootstrap.Membership {
	return bootstrap.Membership{
		GetState: s.GetState, GetReplicaState: s.machine.getState, GetTime: s.GetTime, GetContactTime: s.contactAt.Load,
		HasLeaderContact: s.hasLeaderContact, HasLease: s.HasLease, SendOperation: s.sendOperation,
		IsLeader: func() bool { return s.leader.Load() != nil },
	}
}

func (s *Service) buildAdminConfig() admin.Config {
	return admin.Config{
		Self: &s.config.Self, Bootstrap: s.Bootstrap, Clock: s.Clock, Consensus: s.config.Consensus,
		Logger: s.config.Logger, Removed: s.removed, GetState: s.GetState, WaitForState: s.waitForState,
		HasLeaderContact: s.hasLeaderContact, ExecuteOperation: s.executeOperation, AddLoss: s.AddLoss,
	}
}

// Run joins the cluster and follows the metadata until ctx ends, then returns nil.
// Config.Consensus and Config.Transport must run until it has returned.
func (s *Service) Run(ctx context.Context) error {
	err := s.Bootstrap.RunDiscovery(ctx)
	if err == nil {
		err = s.runMembership(ctx)
	}
	s.Bootstrap.StoreExitLocation(err)
	if errors.Is(err, state.ErrRemoved) {
		close(s.removed)
	}
	s.Bootstrap.FetchExcludingState(ctx, err)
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
	tasks.Go(func() error { return s.Bootstrap.MaintainRecord(ctx) })
	tasks.Go(func() error { return s.Bootstrap.MaintainStateCopy(ctx) })
	tasks.Go(func() error { return s.Admin.ResumeLossRecovery(ctx) })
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
	for _, encoded := range encodedDeltas {
		if _, err := s.history.applyDelta(encoded); err != nil {
			return err
		}
	}
	previous, state := s.view.Load(), s.history.state
	if state == previous.state {
		return nil
	}
	if err := s.Bootstrap.AcceptState(state); err != nil {
		return err
	}
	s.declarePlacements(state)
	s.view.Store(&stateView{state: state, replaced: make(chan struct{})})
	close(previous.replaced)
	return nil
}

// declarePlacements tells package consensus where the groups of state belong.
func (s *Service) declarePlacements(state *state.State) {
	var readded []consensus.Peer
	for _, removed := range state.Removed {
		if member := state.Members[removed.Node]; member != nil {
			readded = append(readded, consensus.Peer{Node: removed.Node, Address: member.Address})
		}
	}
	for id, group := range state.IterateGroups {
		placement := bootstrap.GetPlacement(state, group)
		placement.Readded = readded
		// A node that this history has not heard from may have replicas of another, whose terms and indexes collide with
		// the shard's. The metadata group must accept every node, because a lagging replica learns the members from it.
		if id != consensus.MetadataGroup {
			placement.AcceptsNode = func(node model.NodeID) bool {
				return state.IsLive(node) || slices.Contains(group.Desired, node) || slices.Contains(group.Voters, node)
			}
		}
		for _, node := range group.Voters {
			if member := state.Members[node]; member != nil && member.IsDown {
				placement.Down = append(placement.Down, node)
			}
		}
		s.config.Consensus.SetPlacement(id, placement)
	}
}
