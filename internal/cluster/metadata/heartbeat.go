package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// maxJoinUncertainty is the largest round trip of a heartbeat that sets a joining node's clock well
// enough. The limit doubles with each heartbeat, so that a node on a slow network can join too.
const maxJoinUncertainty = 100 * time.Millisecond

// lastHeartbeatTimeout limits the heartbeat with which a stopping process reports its final counters.
const lastHeartbeatTimeout = 500 * time.Millisecond

// followLeader sends heartbeats and registers this process. It returns when ctx ends or the process
// must stop.
func (s *Service) followLeader(ctx context.Context) error {
	isRegistered, uncertaintyLimit := false, maxJoinUncertainty
	for ctx.Err() == nil {
		_ = s.Clock.ExamineWallGain(clock.PingTimeout) // The response corrects the time too.
		response, uncertainty := s.sendHeartbeat(ctx)
		if err := s.Clock.CheckLead(response != nil); err != nil {
			return err
		}
		if response == nil {
			s.probeLeaderRoute(ctx, s.GetState())
			continue
		}
		if err := s.receiveDeltas(s.fetchDeltas(ctx, response)); err != nil {
			return err
		}
		current := s.GetState()
		switch {
		case current.Version == 0: // The source of the snapshot has not answered.
		case current.IsRegistered(s.config.Self.Process):
			isRegistered = true
			s.renewLease(current)
		case slices.Contains(current.Removed, s.config.Self.GetReplica()):
			return state.ErrRemoved
		case isRegistered:
			return state.ErrSuperseded
		default:
			if err := s.registerProcess(ctx, current); err != nil {
				return err
			}
		}
		if isRegistered && !isClosed(s.joined) {
			if uncertainty <= uncertaintyLimit {
				s.config.Logger.Info("joined the cluster", "member_count", len(current.Members))
				s.Bootstrap.ConfirmLocation()
				s.logOptionConflicts(current)
				close(s.joined)
			}
			uncertaintyLimit *= 2
		}
	}
	return nil
}

// sendHeartbeat exchanges one heartbeat and synchronizes the clock with it. The response is nil if
// no leader answered in time, or if this process disputes the leader's time.
func (s *Service) sendHeartbeat(ctx context.Context) (response *heartbeatResponse, uncertainty time.Duration) {
	method := heartbeatMethod
	method.ExtraHoldTime = s.GetState().GetHeartbeatExtension()
	ctx, cancel := context.WithTimeout(ctx, state.LeaderCallTimeout+method.ExtraHoldTime)
	defer cancel()
	request := s.buildHeartbeat()
	request.Round, request.IsClockDisputed = s.receivedRound.Load(), s.isClockDisputed.Load()
	sentAt := s.Clock.GetMonotonicTime()
	response, err := callLeader(ctx, s, method, request)
	if err != nil {
		return nil, 0
	}
	receivedAt := s.Clock.GetMonotonicTime()
	uncertainty = max(0, receivedAt-sentAt-response.HoldDuration)
	slewDuration := receivedAt - sentAt + s.GetState().Settings.EpochLength // One control step slews for a whole epoch.
	isDisputed := !request.IsClockDisputed && !response.IsOwnReading &&
		s.Clock.ContradictsReading(response.ClusterReading, uncertainty, receivedAt, slewDuration)
	s.isClockDisputed.Store(isDisputed)
	if isDisputed {
		return nil, 0
	}
	s.Clock.RecordRoundTrip(uncertainty)
	// The leader's clock is the reference. With unequal latency, each of its own readings would move it further.
	if !response.IsOwnReading {
		s.Clock.ApplyLeaderReading(response.ClusterReading, uncertainty, receivedAt, response.Slew)
		s.Refusals.ConfirmGap(sentAt)
	}
	s.contactAt.Store(new(time.Now()))
	s.receivedRound.Store(response.Round)
	return response, uncertainty
}

// sendLastHeartbeat reports the final counters and has the node's work reassigned at once. If it
// fails, the leader notices the missing heartbeats instead.
func (s *Service) sendLastHeartbeat(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastHeartbeatTimeout)
	defer cancel()
	request := s.buildHeartbeat()
	request.IsStopping = true
	_, _ = callLeader(ctx, s, heartbeatMethod, request)
}

func (s *Service) buildHeartbeat() *control.Heartbeat {
	now, current := s.GetTime(), s.GetState()
	request := &control.Heartbeat{
		Process: s.config.Self.Process, Version: current.Version, ClockSkew: s.getClockSkew(), Status: s.getNodeStatus(),
		Detours: s.config.Transport.ListDetours(), LatestFormat: model.LatestFormatVersion, Time: now,
		UnreachablePeers: s.listUnreachablePeers(), TermID: current.GetTermID(),
	}
	if current.AllowsFormat(model.FormatVersion6) {
		request.GroupProgress()
	}
	for _, status := range s.config.Consensus.ListStatuses() {
		if !status.IsLeader {
			continue
		}
		report := control.GroupReport{Group: status.Group, Term: status.Term, IsSettled: status.IsSettled}
		for _, replica := range status.Replicas {
			if !replica.IsLearner && !slices.Contains(report.Voters, replica.Node) {
				report.Voters = append(report.Voters, replica.Node)
			}
		}
		request.Groups = append(request.Groups, report)
	}
	return request
}

// registerProcess tries to replace the process that state lists for this node. The next heartbeat
// shows the outcome.
func (s *Service) registerProcess(ctx context.Context, state *state.State) error {
	request, err := s.Bootstrap.PrepareRegistration(ctx, state)
	if request == nil {
		return err
	}
	// The leader refuses every operation of a node that was removed since state. The next heartbeat shows that.
	attemptContext, cancel := context.WithTimeout(ctx, registrationAttemptTimeout)
	defer cancel()
	if err := s.sendRegistration(attemptContext, state, request); attemptContext.Err() == nil {
		return err
	}
	return ctx.Err()
}

const registrationAttemptTimeout = time.Minute

func (s *Service) sendRegistration(ctx context.Context, current *state.State, request *control.Registration) error {
	if err := s.applyOptions(ctx, current); err != nil {
		return err
	}
	response, err := s.sendOperation(ctx, control.Operation{Register: request})
	if err == nil && response.Rejection != "" {
		return host.Sleep(ctx, state.RetryDelay)
	}
	return err
}
