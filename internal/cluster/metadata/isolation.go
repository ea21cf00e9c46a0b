package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A partition can make clients drop spans, and end before its node is marked down: a new leader first waits for every
// member. So a node that receives no new state pings the metadata voters. A slow disk or an election delays only the
// state, while a partition also keeps a majority of them from answering.

// minUnansweredDuration follows overdueHeartbeatAge, so a partition counts from downTimeout on, like a pause.
const minUnansweredDuration = downTimeout - overdueHeartbeatAge

// watchIsolation records the partitions of this node as refusals until ctx ends.
func (s *Service) watchIsolation(ctx context.Context) {
	for ctx.Err() == nil {
		state, replaced := s.WatchState()
		// The partition can have begun while state was on its way, and this node's clock can lead the others'.
		contactTime, voters := s.GetTime().Add(-ClockTolerance), state.MetadataGroup.Voters
		select {
		case <-ctx.Done():
		case <-replaced:
		case <-time.After(overdueHeartbeatAge + state.getHeartbeatExtension()):
			// The pings of all members of a large cluster would delay an election.
			mayPing := len(state.Members) < largeClusterSize || slices.Contains(voters, s.config.Self.Process.Node)
			if mayPing && len(voters) > 0 && s.HasLease() {
				s.measureIsolation(ctx, state, replaced, contactTime)
			}
		}
	}
}

// measureIsolation returns once a majority of the voters of state has answered, replaced is closed or the lease has
// ended. After minUnansweredDuration, it records a refusal from contactTime on.
func (s *Service) measureIsolation(
	ctx context.Context, state *State, replaced <-chan struct{}, contactTime model.Time,
) {
	s.setIsolationStart(contactTime)
	defer s.setIsolationStart(0)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, missingCount := s.pingVoters(ctx, state), len(state.MetadataGroup.Voters)/2+1
	var unansweredDuration time.Duration
	for polledAt := s.getMonotonicTime(); missingCount > 0 && s.HasLease(); {
		select {
		case <-ctx.Done():
			return
		case <-replaced:
			return
		case <-answers:
			missingCount--
		case <-time.After(clockPollInterval):
			// A pause of this process or a jump of its clock says nothing about the network.
			now := s.getMonotonicTime()
			unansweredDuration, polledAt = unansweredDuration+min(now-polledAt, minClockGap), now
			if unansweredDuration >= minUnansweredDuration {
				s.refusals.mutex.Lock()
				s.addPauseLocked(contactTime)
				s.refusals.mutex.Unlock()
			}
		}
	}
}

// pingVoters pings each voter of state until it answers or ctx ends. The result receives one value for each answer.
func (s *Service) pingVoters(ctx context.Context, state *State) <-chan struct{} {
	answers := make(chan struct{}, len(state.MetadataGroup.Voters))
	for _, node := range state.MetadataGroup.Voters {
		go func() {
			for peer := state.GetPeer(node); node != s.config.Self.Process.Node; {
				_, err := pingMethod.CallWithTimeout(ctx, leaderCallTimeout, s.config.Transport, peer, &transport.Empty{})
				if err == nil {
					break
				}
				if host.Sleep(ctx, retryDelay) != nil {
					return
				}
			}
			answers <- struct{}{}
		}()
	}
	return answers
}

func (s *Service) setIsolationStart(start model.Time) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	s.refusals.isolationStart = start
}
