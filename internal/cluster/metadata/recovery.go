package metadata

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// recoveryStreamIDGap does the same for stream IDs, which are never reused.
const recoveryStreamIDGap = 1 << 20

var errNoState = errors.New("the cluster exists, but this leader has no copy of its metadata")

// prepareLeadership makes sure that a new leader has cluster time and a state to continue from.
func (s *Service) prepareLeadership(ctx context.Context) error {
	current, record := s.machine.getState(), s.Bootstrap.FindRecord()
	var witnessVersion uint64
	if current.Version == 0 {
		current = record.BuildState()
	} else if !s.machine.isRecoveryNeeded() && !s.hasContinuousVoters(ctx, current) {
		witnessVersion = s.Bootstrap.FetchWitnessVersion(ctx, current)
	}
	if s.Clock.GetReading() == 0 {
		if err := s.Clock.Start(ctx, s.Bootstrap.LocateMembers(current)); err != nil {
			return err
		}
	}
	s.Clock.AdvanceTo(clock.ConvertToReading(current.Time))
	switch {
	// If a witness has a newer version than the leader, every replica that had it has an old or empty disk.
	case s.machine.isRecoveryNeeded(), witnessVersion > current.Version,
		record.Version > current.Version && s.GetState().Version == 0:
		return s.recoverState(ctx, current, witnessVersion)
	case current.Version != 0:
		return nil
	case record.Version != 0:
		return errNoState
	}
	current.Version = 1
	current.SetOrigin(s.GetTime())
	return s.proposeEntry(ctx, &entry{Delta: state.EncodeSnapshot(current)})
}

// hasContinuousVoters reports whether this node and at least half of the voters still run the processes that current
// lists. One of them is then in every quorum, so no restart can have lost a committed version. It waits for a failed
// voter only if the others do not suffice.
func (s *Service) hasContinuousVoters(ctx context.Context, current *state.State) bool {
	if s.GetState().Version == 0 {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := s.Bootstrap.LocateMembers(current).LookUpMembers(current.MetadataGroup.Voters)
	var continuousCount atomic.Int32
	isSufficient := func() bool { return 2*int(continuousCount.Load()) >= len(voters) }
	pingVoter := func(ctx context.Context, voter *state.Member) (*clock.Ping, error) {
		ping, err := &clock.Ping{Process: s.config.Self.Process}, error(nil)
		if voter.Process.Node != ping.Process.Node {
			ping, err = clock.PingMethod.Call(ctx, s.config.Transport, voter.GetPeer(), &transport.Empty{})
		}
		if err == nil && ping.Process == voter.Process {
			if continuousCount.Add(1); isSufficient() {
				cancel()
			}
		}
		return ping, err
	}
	transport.CallEach(ctx, voters, state.PeerCallTimeout, pingVoter)
	return isSufficient()
}

// recoverState continues after a forced reconfiguration or a rollback from the newest version that a reachable member
// has, so that no stream, seal or frontier on which a survivor has acted is forgotten. If that precedes witnessVersion,
// it marks the time since as lost.
func (s *Service) recoverState(ctx context.Context, current *state.State, witnessVersion uint64) error {
	if received := s.GetState(); received.Version > current.Version {
		current = received
	}
	if current.Version == 0 {
		current = s.Bootstrap.AddDiscoveredPeers(current)
	}
	current, err := s.fetchNewestState(ctx, current)
	if err != nil {
		return err
	}
	witnessVersion = max(witnessVersion, s.Bootstrap.FetchWitnessVersion(ctx, current))
	if current.Version == 0 && s.machine.isRecoveryNeeded() || current.Version != 0 && witnessVersion > current.Version {
		if current, err = s.recoverStateFromCopy(ctx, current); err != nil {
			return err
		}
	}
	if current.Version == 0 {
		return errNoState
	}
	s.config.Logger.Warn("continuing after a forced reconfiguration of the metadata group", "version", current.Version)
	s.Clock.AdvanceTo(clock.ConvertToReading(current.Time))
	current = current.Clone()
	s.Bootstrap.FetchNewestRecord(ctx, current, slices.Sorted(maps.Keys(current.Members))).RestoreLaterSettings(current)
	if witnessVersion > current.Version {
		current.AddLossRange(model.TimeRange{From: current.Cursor, To: s.GetTime() + 1})
	}
	current.StartTerm(rand.Uint64(), true)
	current.Version += bootstrap.RecoveryVersionGap
	current.LastStreamID += recoveryStreamIDGap
	return s.proposeEntry(ctx, &entry{Delta: state.EncodeSnapshot(current)})
}

// fetchNewestState returns the newest state of the running members, or state if none is newer.
func (s *Service) fetchNewestState(ctx context.Context, current *state.State) (*state.State, error) {
	for {
		pings := s.Clock.PingMembers(ctx, s.Bootstrap.LocateMembers(current).ListMembers(), bootstrap.SnapshotTimeout)
		if len(pings) == 0 {
			return nil, errors.New("no member is reachable")
		}
		newest := slices.MaxFunc(pings, func(a, b *clock.Ping) int { return cmp.Compare(a.Version, b.Version) })
		if newest.Version <= current.Version {
			return current, nil
		}
		peer := s.Bootstrap.LocateMembers(current).GetPeer(newest.Process.Node)
		response, err := bootstrap.SnapshotMethod.CallWithTimeout(ctx, bootstrap.SnapshotTimeout, s.config.Transport, peer,
			&transport.Empty{})
		if err != nil {
			return nil, err
		}
		current, err = state.ApplyDeltas(current, response.Snapshot)
		if err != nil {
			return nil, err
		}
	}
}

// recoverStateFromCopy returns state if no reachable member has a newer copy.
func (s *Service) recoverStateFromCopy(ctx context.Context, current *state.State) (*state.State, error) {
	stored, err := s.Bootstrap.FetchStateCopy(ctx, s.Bootstrap.ListWitnesses(current)...)
	if err != nil || stored.Version <= current.Version {
		return current, err
	}
	running, err := s.fetchNewestState(ctx, &state.State{Members: stored.Members})
	if err != nil || running.Version >= stored.Version {
		return running, err
	}
	s.config.Logger.Warn("no running member has the metadata, so a stored copy is used", "time", stored.Time)
	// The shards ignore arrivals before their cursors, which later versions have advanced.
	s.Clock.AdvanceTo(clock.ConvertToReading(stored.Time))
	if err := host.Sleep(ctx, stored.Time.Add(2*bootstrap.GetCopyInterval(stored)).Sub(s.GetTime())); err != nil {
		return nil, err
	}
	stored.AddLossRange(model.TimeRange{From: stored.Cursor, To: s.GetTime() + 1})
	return stored, nil
}
