package metadata

import (
	"context"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/notify"
)

// An operator destroys the next copy as soon as the status is OK, so no report from before a failure may make it so.
// Each status request starts a round. Heartbeat responses carry its number, and a heartbeat that repeats the number was
// built after the request.

const (
	// A leader's first round is its state's version times roundsPerVersion, which exceeds its predecessors' rounds.
	roundsPerVersion = 1 << 20
	// statusResponseTime is the part of a caller's timeout in which the leader does not wait for heartbeats.
	statusResponseTime = 400 * time.Millisecond
	// statusTimeout exceeds an election.
	statusTimeout = 3 * time.Second
	// slowStatusTimeout is the further time for a leader that still answers heartbeats, and for its successor.
	slowStatusTimeout   = 10 * time.Second
	statusRetryInterval = time.Second
)

type statusRequest struct {
	// ReportTimeout is how long the leader waits for new heartbeats.
	ReportTimeout time.Duration `cbor:",omitempty"`
}

// minReportTimeout is the lowest effective statusRequest.ReportTimeout.
const minReportTimeout = 100 * time.Millisecond

// GetClusterStatus asks the leader for the status of the cluster. If the node has no leader at the call, and finds
// none, it fails after statusTimeout.
func (s *Service) GetClusterStatus(ctx context.Context) (*state.ClusterStatus, error) {
	status, err := s.requestStatus(ctx, statusTimeout, 0)
	if err == nil {
		return status, nil
	}
	ctx, cancel := context.WithTimeout(ctx, slowStatusTimeout)
	defer cancel()
	// A slow leader can be replaced at any time. Requests overlap, so that one reaches its successor while the earlier
	// ones still wait for it, and they continue for the duration of an election after its last heartbeat response.
	statuses := make(chan *state.ClusterStatus)
	for ctx.Err() == nil && s.hadLeaderContact(statusTimeout) {
		go func() {
			if status, err := s.requestStatus(ctx, slowStatusTimeout, barrierTimeout); err == nil {
				select {
				case statuses <- status:
				case <-ctx.Done():
				}
			}
		}()
		select {
		case status := <-statuses:
			return status, nil
		case <-time.After(statusRetryInterval):
		case <-ctx.Done():
		}
	}
	return nil, err
}

// requestStatus adds extraHoldTime to the timeout of each attempt.
func (s *Service) requestStatus(
	ctx context.Context, maxDuration, extraHoldTime time.Duration,
) (*state.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	// This finds the leader, so that the wait for heartbeats gets only the time that an election has left.
	if extraHoldTime == 0 {
		if _, err := s.fetchState(ctx, 0); err != nil {
			return nil, err
		}
	}
	timeout := control.OverdueHeartbeatAge + s.GetState().GetHeartbeatExtension()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, max(time.Until(deadline)-statusResponseTime, 0))
	}
	method := statusMethod
	method.ExtraHoldTime += timeout + extraHoldTime
	response, err := callLeader(ctx, s, method, &statusRequest{ReportTimeout: timeout})
	if err != nil {
		return nil, err
	}
	return response.Status, nil
}

func (l *leader) handleStatus(ctx context.Context, request *statusRequest) (*statusResponse, error) {
	round := l.refreshReports(ctx, max(request.ReportTimeout, minReportTimeout))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.machine.getState()
	if state.Version == 0 {
		return nil, consensus.ErrNotLeader // The replica was reset during refreshReports.
	}
	status := l.controller.DescribeCluster(state, l.Clock.GetMonotonicTime())
	status.Time, status.Leader = l.GetTime(), l.config.Self.Process.Node
	for _, member := range state.ListMembers() {
		if l.controller.LacksReport(member, round) {
			status.SilentNodes = append(status.SilentNodes, member.Process.Node)
		}
	}
	return &statusResponse{Status: status, Version: state.Version}, nil
}

// refreshReports starts a round, and waits up to timeout for every live member's heartbeat of it. It releases the held
// heartbeats only in a small cluster, so that status requests add no load to the leader of a large one.
func (l *leader) refreshReports(ctx context.Context, timeout time.Duration) (round uint64) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state, round := l.machine.getState(), l.round.Add(1)
	if len(state.Members) <= control.PromptClusterSize {
		l.published.NotifyAll()
	}
	for node := range state.Members {
		for ctx.Err() == nil && l.controller.LacksReport(l.machine.getState().Members[node], round) {
			reported := l.reported.WatchNext()
			l.mutex.Unlock()
			_ = notify.Wait(ctx, reported)
			l.mutex.Lock()
		}
	}
	return round
}
