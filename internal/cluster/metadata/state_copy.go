package metadata

import (
	"context"
	"slices"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// lacksMetadataReplica reports whether each node of state.MetadataGroup is among lost or responds without a replica.
func (s *Service) lacksMetadataReplica(ctx context.Context, state *state.State, lost []model.NodeID) bool {
	members := s.Bootstrap.LocateMembers(state).LookUpMembers(state.MetadataGroup.ListNodes())
	peers := slices.DeleteFunc(listPeers(members), func(peer consensus.Peer) bool {
		return slices.Contains(lost, peer.Node)
	})
	return s.config.Consensus.HasNoReplica(ctx, consensus.MetadataGroup, peers)
}

// substituteStateCopy returns the newest copy if state is only a record's and no replica survives, and otherwise state.
func (s *Service) substituteStateCopy(
	ctx context.Context, current *state.State, lost []model.NodeID,
) (*state.State, error) {
	if current.Version != 0 || s.Bootstrap.FindRecord() == nil || !s.lacksMetadataReplica(ctx, current, lost) {
		return current, nil
	}
	stored, err := s.Bootstrap.FetchStateCopy(ctx)
	if err != nil || stored.Version == 0 {
		return current, err
	}
	if len(lost) > 0 {
		if err := s.checkDeclaration(ctx, stored, lost); err != nil {
			return nil, err
		}
	}
	if s.lacksMetadataReplica(ctx, stored, lost) {
		stored.MetadataGroup.Voters = nil // forceGroup then needs every member, any of which may have a newer copy.
	}
	// The restarted members know only the lost nodes. This call makes them ask this node.
	s.Bootstrap.AnnounceToMembers(ctx, stored)
	return stored, nil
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
