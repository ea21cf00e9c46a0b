package metadata

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"
)

const (
	// commitTimeout is how long a leader serves heartbeats without being able to commit. Raft deposes one with a hung
	// disk or without a quorum sooner, and restarting one that is only slow would make every member search for it.
	commitTimeout = 15 * time.Second
	// maxPendingOperations bounds the queue of operations, and one batch of them.
	maxPendingOperations = 256
	// In a cluster above control.PromptClusterSize, a publication, which costs a heartbeat per member, waits
	// publishIntervalPerNode for each member or until the next control step, and commits are batchIntervalPerNode apart.
	publishIntervalPerNode = 2 * time.Millisecond
	batchIntervalPerNode   = 50 * time.Microsecond
)

var errStaleBase = errors.New("the state changed during the proposal")

// leader is one period in which this node leads the metadata group. One goroutine proposes, with
// one proposal in flight.
type leader struct {
	*Service
	operations chan *pendingOperation
	// stopped is closed at the end of the period.
	stopped     chan struct{}
	publishedAt time.Duration
	// hasUrgentChange is true while an operation or a delta that is not routine is unpublished.
	hasUrgentChange bool
	// round is heartbeatResponse.Round.
	round atomic.Uint64
	// confirmedTime is the model.Time of the last version plus the later corrections. See confirmTime.
	confirmedTime atomic.Int64
	// slew is heartbeatResponse.Slew.
	slew atomic.Int64

	mutex      sync.Mutex
	controller *control.Controller
	counters   counterTable
	// changedCounters holds the records of counters that are not yet proposed.
	changedCounters counterTable
	// reportedEnds holds the ends from heartbeats that are not yet proposed.
	reportedEnds streamEnds
	publication  *publication
	// published is notified when publication is replaced.
	published notify.Broadcast
	// reported is notified at each heartbeat.
	reported notify.Broadcast
}

type pendingOperation struct {
	request  *control.Operation
	response control.OperationResponse
	// abandoned is closed when the caller stops waiting, and committed once response is final.
	abandoned <-chan struct{}
	committed chan struct{}
}

// leadGroup acts as the leader until ctx ends, starting again after a failed proposal.
func (s *Service) leadGroup(ctx context.Context) {
	defer s.hasCommittedInTerm.Store(false)
	for {
		err := s.prepareLeadership(ctx)
		if err == nil {
			err = s.migrateState(ctx)
		}
		if err == nil {
			err = s.newLeader().run(ctx)
		}
		if host.Sleep(ctx, state.RetryDelay) != nil {
			return
		}
		s.config.Logger.Warn("the metadata leader cannot commit", "error", err)
	}
}

func (s *Service) newLeader() *leader {
	return &leader{
		Service: s, operations: make(chan *pendingOperation, maxPendingOperations), stopped: make(chan struct{}),
		controller: control.New(s.config.Logger, s.Clock.GetMonotonicTime()),
		counters:   s.machine.copyCounters(), changedCounters: counterTable{}, reportedEnds: streamEnds{},
		publication: newPublication(0, 0),
	}
}

func (l *leader) run(ctx context.Context) error {
	if err := l.commitBatch(ctx, nil, true); err != nil {
		return err
	}
	l.config.Logger.Info("leading the metadata group")
	l.round.Store(l.machine.getState().Version * roundsPerVersion)
	l.leader.Store(l)
	l.hasCommittedInTerm.Store(true)
	defer close(l.stopped)
	defer l.leader.Store(nil)

	epochLength := l.Bootstrap.FindRecord().Configuration.Settings.EpochLength
	getStepDelay := func() time.Duration { return epochLength - l.Clock.GetReading()%epochLength + time.Millisecond }
	timer := time.NewTimer(getStepDelay())
	for {
		var err error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			err = l.commitBatch(ctx, nil, true)
			timer.Reset(getStepDelay())
		case first := <-l.operations:
			err = l.commitOperations(ctx, first)
		}
		if err != nil {
			return err
		}
	}
}

// commitOperations commits first together with the operations that are queued behind it.
func (l *leader) commitOperations(ctx context.Context, first *pendingOperation) error {
	if memberCount := len(l.machine.getState().Members); memberCount > control.PromptClusterSize {
		if err := host.Sleep(ctx, time.Duration(memberCount)*batchIntervalPerNode); err != nil {
			return err
		}
	}
	batch := []*pendingOperation{first}
	for range len(l.operations) {
		batch = append(batch, <-l.operations)
	}
	return l.commitBatch(ctx, batch, false)
}

// commitBatch commits one version with the effects of batch and, if hasStep, of a control step.
func (l *leader) commitBatch(ctx context.Context, batch []*pendingOperation, hasStep bool) error {
	base := l.machine.getState()
	if base.Version == 0 {
		return errNoState
	}
	now, err := l.confirmTime(ctx, base)
	if err != nil {
		return err
	}
	input := control.Input{Time: now}
	for _, pending := range batch {
		if isClosed(pending.abandoned) {
			pending.response.IsRedirect = true
		} else {
			if seal := pending.request.SealStream; seal != nil {
				l.checkSeal(base, seal)
			}
			input.Calls = append(input.Calls, control.Call{Request: pending.request, Response: &pending.response})
		}
		// DeclareLost needs a step, because no version may assign a partition to a removed node.
		hasStep = hasStep || pending.request.RunControlStep || pending.request.DeclareLost != nil
	}
	l.mutex.Lock()
	input.HasStep, input.MonotonicTime = hasStep, l.Clock.GetMonotonicTime()
	next := l.controller.BuildNextVersion(base, input)
	if hasStep {
		l.pingOverdueMembers(ctx, next, input.MonotonicTime)
		slew := l.Clock.CorrectSkew(l.controller.TakeSkews(), next.Settings.EpochLength)
		l.slew.Store(int64(slew))
		l.confirmedTime.Add(slew.Milliseconds())
	}
	proposal := entry{Counters: l.changedCounters, StreamEnds: l.takeStreamEnds(next)}
	l.changedCounters = counterTable{}
	l.mutex.Unlock()
	change := state.NewDelta(base, next)
	proposal.Delta = state.EncodeVersioned(next.FormatVersion, change)
	if err := l.proposeEntry(ctx, &proposal); err != nil {
		return err
	}
	for _, pending := range batch {
		pending.response.Version = next.Version
		close(pending.committed)
	}
	hasOperation := slices.ContainsFunc(batch, func(p *pendingOperation) bool { return !p.request.CommitsCounters })
	l.hasUrgentChange = l.hasUrgentChange || hasOperation || !change.IsRoutine(base)
	if l.isPublicationDue(next, hasStep) {
		l.publishVersion(next)
	}
	return nil
}

func (l *leader) isPublicationDue(state *state.State, hasStep bool) bool {
	elapsed := l.Clock.GetMonotonicTime() - l.publishedAt
	if hasStep {
		return l.hasUrgentChange || elapsed >= state.GetHeartbeatExtension()*9/8
	}
	return len(state.Members) <= control.PromptClusterSize ||
		l.hasUrgentChange && elapsed >= time.Duration(len(state.Members))*publishIntervalPerNode
}

func (s *Service) proposeEntry(ctx context.Context, proposal *entry) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	result, err := s.group.Propose(ctx, state.EncodeVersioned(s.machine.getState().FormatVersion, proposal))
	if isApplied, _ := result.(bool); err == nil && !isApplied {
		return errStaleBase
	}
	return err
}

// publishVersion releases the heartbeats that wait for a version up to that of next.
func (l *leader) publishVersion(next *state.State) {
	l.publishedAt, l.hasUrgentChange = l.Clock.GetMonotonicTime(), false
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.publication = newPublication(next.Version, len(next.Members))
	l.published.NotifyAll()
}

// handleHeartbeat records request and responds once there is a published version that the node lacks.
func (l *leader) handleHeartbeat(ctx context.Context, request *control.Heartbeat) (*heartbeatResponse, error) {
	receivedAt := l.Clock.GetMonotonicTime()
	request.UngroupProgress()
	l.mutex.Lock()
	current := l.machine.getState()
	// A member returns only once it has accepted a state of this term. Until then, it may follow another history.
	// A node of format version 5 sends no TermID.
	followsThisHistory := (request.TermID == 0 || request.TermID == current.GetTermID()) &&
		request.Version <= current.Version
	if current.IsRegistered(request.Process) && (current.IsLive(request.Process.Node) || followsThisHistory) {
		l.controller.RecordHeartbeat(request, receivedAt)
		l.reported.NotifyAll()
		l.recordCounters(request.Process, request.Status.Counters)
		l.reportedEnds.addEnds(request.Status.StreamEnds)
		l.publication.addSource(current, request)
	}
	published, isCurrent := l.published.WatchNext(), request.Version >= l.publication.version
	l.mutex.Unlock()

	if request.Version > current.Version {
		return nil, consensus.ErrNotLeader
	}
	if request.IsStopping {
		_, err := l.handleOperation(ctx, &control.Operation{RunControlStep: true})
		return &heartbeatResponse{}, err
	}
	maxHold := state.MaxHeartbeatHold + current.GetHeartbeatExtension()
	isAwaited := len(current.Members) <= control.PromptClusterSize && request.Round < l.round.Load()
	if request.IsClockDisputed {
		l.SynchronizeClock()
	} else if isCurrent && !isAwaited {
		select {
		case <-published:
		case <-time.After(maxHold):
		case <-l.stopped:
			return nil, consensus.ErrNotLeader
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	response, err := l.waitForDeltas(ctx, request, receivedAt+maxHold-l.Clock.GetMonotonicTime())
	if err != nil {
		return nil, err
	}
	return l.completeHeartbeatResponse(response, request, receivedAt)
}

// completeHeartbeatResponse adds the time to the response to request, which arrived at the monotonic time receivedAt.
func (l *leader) completeHeartbeatResponse(
	response *heartbeatResponse, request *control.Heartbeat, receivedAt time.Duration,
) (*heartbeatResponse, error) {
	_ = l.Clock.ExamineWallGain(clock.PingTimeout) // Restarted members have no time before this response.
	response.Round = l.round.Load()
	response.Slew, response.IsOwnReading = time.Duration(l.slew.Load()), request.Process == l.config.Self.Process
	if !response.IsOwnReading && l.Clock.WaitForGapCheck(state.LeaderCallTimeout) != nil {
		if isClosed(l.stopped) {
			return nil, consensus.ErrNotLeader
		}
		// The voters may need a response before they can answer a ping, as after a change of their addresses.
		l.Refusals.ConfirmGap(l.Clock.GetMonotonicTime())
	}
	sentAt := l.Clock.GetMonotonicTime()
	response.ClusterReading, response.HoldDuration = l.Clock.GetReadingAt(sentAt), sentAt-receivedAt
	if !l.isTimeConfirmed(clock.ConvertToTime(response.ClusterReading)) {
		return nil, consensus.ErrNotLeader
	}
	return response, nil
}

func (l *leader) handleOperation(ctx context.Context, request *control.Operation) (*control.OperationResponse, error) {
	if request.Version > l.machine.getState().Version {
		return nil, consensus.ErrNotLeader
	}
	// An entry that is proposed without a quorum commits whenever this replica leads again.
	if request.Command != nil {
		if err := l.group.WaitForReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	pending := &pendingOperation{request: request, abandoned: ctx.Done(), committed: make(chan struct{})}
	for queue := l.operations; ; {
		select {
		case queue <- pending:
			queue = nil
		case <-pending.committed:
			return &pending.response, nil
		case <-l.stopped:
			return nil, consensus.ErrOutcomeUnknown
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// pingOverdueMembers records in the background which overdue members fail a ping. The caller must hold l.mutex.
func (l *leader) pingOverdueMembers(ctx context.Context, current *state.State, now time.Duration) {
	for _, member := range l.controller.ListOverdueMembers(current, now) {
		go func() {
			if len(l.Clock.PingMembers(ctx, []*state.Member{member}, state.LeaderCallTimeout)) == 0 {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.controller.RecordFailedPing(member.Process, now)
			}
		}()
	}
}
