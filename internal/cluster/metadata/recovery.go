package metadata

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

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
	if current.Version == 0 {
		current = record.BuildState()
	} else if s.GetState().Version == 0 {
		// The replicas that have elected this one may have fetched a witness's record first.
		record = s.Bootstrap.FetchNewestRecord(ctx, current, current.MetadataGroup.Voters)
	}
	if s.Clock.GetReading() == 0 {
		if err := s.Clock.Start(ctx, s.Bootstrap.LocateMembers(current)); err != nil {
			return err
		}
	}
	s.Clock.AdvanceTo(clock.ConvertToReading(current.Time))
	switch {
	// If a witness has a newer version than the first leader, every replica has an old disk.
	case s.machine.isRecoveryNeeded(),
		(record.Version > current.Version || s.Bootstrap.HasNewerWitnessCopy(current)) && s.GetState().Version == 0:
		return s.recoverState(ctx, current)
	case current.Version != 0:
		return nil
	case record.Version != 0:
		return errNoState
	}
	current.Version = 1
	current.SetOrigin(s.GetTime())
	return s.proposeEntry(ctx, &entry{Delta: state.EncodeSnapshot(current)})
}

// recoverState continues after a forced reconfiguration from the newest version that a reachable
// member has, so that no stream, seal or frontier on which a survivor has acted is forgotten.
func (s *Service) recoverState(ctx context.Context, current *state.State) error {
	if received := s.GetState(); received.Version > current.Version {
		current = received
	}
	if current.Version == 0 {
		current = s.Bootstrap.AddDiscoveredPeers(current)
	}
	current, err := s.fetchNewestState(ctx, current)
	if err == nil && (current.Version == 0 && s.machine.isRecoveryNeeded() || s.Bootstrap.HasNewerWitnessCopy(current)) {
		current, err = s.recoverStateFromCopy(ctx, current)
	}
	if err != nil {
		return err
	}
	if current.Version == 0 {
		return errNoState
	}
	s.config.Logger.Warn("continuing after a forced reconfiguration of the metadata group", "version", current.Version)
	s.Clock.AdvanceTo(clock.ConvertToReading(current.Time))
	current = current.Clone()
	s.Bootstrap.FetchNewestRecord(ctx, current, slices.Sorted(maps.Keys(current.Members))).RestoreLaterSettings(current)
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
	stored, err := s.Bootstrap.FetchStateCopy(ctx)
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
