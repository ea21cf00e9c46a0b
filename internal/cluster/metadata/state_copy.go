package metadata

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// The members outside the metadata group store a copy of the state. It is used only if neither the leader's replica
// nor a running member has a state that is as new. The cluster has acted on later versions, so the time since
// the copy's cursor is marked as lost. journal/lost-metadata.md has the argument.

const (
	stateCopyFileName = "state"
	// A copy is replaced at an age of stateCopyIntervalPerNode for each member, and at least minStateCopyInterval.
	minStateCopyInterval     = 5 * time.Second
	stateCopyIntervalPerNode = 250 * time.Millisecond
	// stateCopyCheckCount is the number of checks for a changed placement in one such interval.
	stateCopyCheckCount = 5
)

var stateCopyMethod = transport.Method[transport.Empty, stateCopy]{Name: "metadata.StateCopy", IsDiscovery: true}

// stateCopy is the content of stateCopyFileName.
type stateCopy struct {
	ClusterID, Version uint64
	Snapshot           []byte
}

func getCopyInterval(state *state.State) time.Duration {
	return max(minStateCopyInterval, time.Duration(len(state.Members))*stateCopyIntervalPerNode)
}

// hasSamePlacement reports whether current and other have the same members, streams and nodes of each shard.
func hasSamePlacement(current *state.State, other *state.State) bool {
	return current.LastStreamID == other.LastStreamID && maps.Equal(current.Members, other.Members) &&
		slices.EqualFunc(current.Shards, other.Shards, func(a, b state.Group) bool {
			return slices.Equal(a.Voters, b.Voters) && slices.Equal(a.ListNodes(), b.ListNodes())
		})
}

func (s *Service) getStateCopyPath() string {
	return s.config.Host.Disk.PathJoin(s.config.Directory, stateCopyFileName)
}

// loadStateCopy ignores a file that is unreadable or from another cluster.
func (s *Service) loadStateCopy() {
	var stored stateCopy
	data, err := host.ReadFile(s.config.Host.Disk, s.getStateCopyPath())
	if err == nil {
		err = state.DecodeFile(data, &stored)
	}
	if err == nil && stored.ClusterID == s.getRecord().Configuration.ClusterID {
		s.startCopy.Store(&stored)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("cannot read the copy of the metadata", "path", s.getStateCopyPath(), "error", err)
	}
}

// getStartCopy returns a zero stateCopy if startCopy is nil.
func (s *Service) getStartCopy() *stateCopy { return cmp.Or(s.startCopy.Load(), &stateCopy{}) }

// maintainStateCopy returns nil when ctx ends.
func (s *Service) maintainStateCopy(ctx context.Context) error {
	stored, hasFailed := &state.State{}, false
	for host.Sleep(ctx, getCopyInterval(s.GetState())/stateCopyCheckCount) == nil {
		state := s.GetState()
		// A recovery from an earlier state would choose other founders for the shards.
		isUsable := state.IsRegistered(s.config.Self.Process) && len(state.Shards[0].Founders) > 0
		isCurrent := state.Time.Sub(stored.Time) < getCopyInterval(state) && hasSamePlacement(state, stored)
		if !isUsable || isCurrent {
			continue
		}
		s.startCopy.Store(nil)
		err := s.replaceStateCopy(state)
		if err == nil {
			stored = state
		} else if !hasFailed {
			s.config.Logger.Warn("cannot replace the copy of the metadata", "error", err)
		}
		hasFailed = err != nil
	}
	return nil
}

// replaceStateCopy deletes the file on a voter, whose replica is newer.
func (s *Service) replaceStateCopy(current *state.State) error {
	disk, path := s.config.NonWaitingDisk, s.getStateCopyPath()
	if !slices.Contains(current.MetadataGroup.Voters, s.config.Self.Process.Node) {
		stored := &stateCopy{ClusterID: current.ClusterID, Version: current.Version, Snapshot: state.EncodeSnapshot(current)}
		return host.WriteFile(disk, path, state.EncodeFile(current.FormatVersion, stored))
	}
	if _, err := disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return disk.Remove(path)
}

// fetchStateCopy returns the newest copy of this node, of its known peers and of the members that those copies list.
// Its Version is zero if there is none.
func (s *Service) fetchStateCopy(ctx context.Context) (*state.State, error) {
	newest, record := &state.State{}, s.getRecord()
	members := s.addDiscoveredPeers(record.buildState()).ListMembers()
	for {
		responses := selectIncarnation(transport.CallEach(ctx, members, state.PeerCallTimeout, s.identifyMember),
			s.getIncarnationID())
		if len(responses) == 0 {
			return nil, errors.New("no member is reachable")
		}
		record = findNewestRecord(append(slices.Clip(responses), &discoverResponse{Record: record}))
		source := slices.MaxFunc(responses, func(a, b *discoverResponse) int {
			return cmp.Compare(a.CopyVersion, b.CopyVersion)
		})
		if source.CopyVersion <= newest.Version {
			break
		}
		stored, err := stateCopyMethod.CallWithTimeout(ctx, recoveryTimeout, s.config.Transport, source.Self.GetPeer(),
			&transport.Empty{})
		if err == nil {
			newest, err = state.ApplyDeltas(newest, stored.Snapshot)
		}
		if err != nil {
			return nil, err
		}
		members = append(s.locateMembers(newest).ListMembers(), &s.config.Self)
	}
	newest = newest.Clone()
	record.restoreLaterSettings(newest)
	return newest, nil
}

// restoreLaterSettings overwrites the limits, identity and overrides of state, and adds to its losses, if r is
// newer. The record is stored at each change, so an earlier retention never returns. state must be a clone.
func (r *clusterRecord) restoreLaterSettings(state *state.State) {
	later := r.Configuration
	if state.Version != 0 && r.Version > state.Version {
		state.Limits, state.Identity = later.Limits, later.Identity
		if r.Overrides != nil {
			control.SetOverrides(state, r.Overrides)
		}
		for _, loss := range later.Losses {
			state.AddLossRange(loss)
		}
	}
}

// recordWitnessCopy raises witnessCopyVersion to version. Call it before recordWitness, which permits an election.
func (s *Service) recordWitnessCopy(clusterID, version uint64) {
	for clusterID == s.getRecord().Configuration.ClusterID {
		if known := s.witnessCopyVersion.Load(); version <= known || s.witnessCopyVersion.CompareAndSwap(known, version) {
			return
		}
	}
}

// hasNewerWitnessCopy reports whether state is a replica's or a member's, and a witness has reported a newer copy.
func (s *Service) hasNewerWitnessCopy(state *state.State) bool {
	return state.Version != 0 && s.witnessCopyVersion.Load() > state.Version
}

// lacksMetadataReplica reports whether each node of state.MetadataGroup is among lost or responds without a replica.
func (s *Service) lacksMetadataReplica(ctx context.Context, state *state.State, lost []model.NodeID) bool {
	members := s.locateMembers(state).LookUpMembers(state.MetadataGroup.ListNodes())
	peers := slices.DeleteFunc(listPeers(members), func(peer consensus.Peer) bool {
		return slices.Contains(lost, peer.Node)
	})
	return s.config.Consensus.HasNoReplica(ctx, consensus.MetadataGroup, peers)
}

// substituteStateCopy returns the newest copy if state is only a record's and no replica survives, and otherwise state.
func (s *Service) substituteStateCopy(
	ctx context.Context, current *state.State, lost []model.NodeID,
) (*state.State, error) {
	if current.Version != 0 || s.record.Load() == nil || !s.lacksMetadataReplica(ctx, current, lost) {
		return current, nil
	}
	stored, err := s.fetchStateCopy(ctx)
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
	request := s.buildDiscoverRequest(s.getRecord())
	transport.CallEach(ctx, s.locateMembers(stored).ListMembers(), state.PeerCallTimeout,
		func(ctx context.Context, member *state.Member) (*discoverResponse, error) {
			return discoverMethod.Call(ctx, s.config.Transport, member.GetPeer(), request)
		})
	return stored, nil
}

// recoverStateFromCopy returns state if no reachable member has a newer copy.
func (s *Service) recoverStateFromCopy(ctx context.Context, current *state.State) (*state.State, error) {
	stored, err := s.fetchStateCopy(ctx)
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
	if err := host.Sleep(ctx, stored.Time.Add(2*getCopyInterval(stored)).Sub(s.GetTime())); err != nil {
		return nil, err
	}
	stored.AddLossRange(model.TimeRange{From: stored.Cursor, To: s.GetTime() + 1})
	return stored, nil
}
