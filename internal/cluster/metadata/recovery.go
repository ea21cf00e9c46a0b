package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// recoveryStreamIDGap does the same for stream IDs, which are never reused.
	recoveryStreamIDGap = 1 << 20
	lossCheckInterval   = 5 * time.Second
	// registrationTimeout exceeds the time in which a new leader marks a silent predecessor down.
	registrationTimeout = 8 * time.Second
)

var errNoState = errors.New("the cluster exists, but this leader has no copy of its metadata")

// prepareLeadership makes sure that a new leader has cluster time and a state to continue from.
func (s *Service) prepareLeadership(ctx context.Context) error {
	current, record := s.machine.getState(), s.Bootstrap.FindRecord()
	if current.Version == 0 {
		current = record.BuildState()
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
	s.Bootstrap.GetRecord().RestoreLaterSettings(current)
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
		if current, err = state.ApplyDeltas(current, response.Snapshot); err != nil {
			return nil, err
		}
	}
}

// DeclareLost removes unreachable nodes together with their data. It needs no quorum, and may be
// called before this process has joined. Running nodes are accepted only by restartBlockedGroups.
func (s *Service) DeclareLost(ctx context.Context, nodes []model.NodeID) error {
	if err := s.checkClientWaiting(ctx); err != nil {
		return err
	}
	if s.Bootstrap.GetMoveStatus().IsWaiting {
		return fmt.Errorf("%w: this node has moved and cannot join yet: see its log, or use another node",
			control.ErrRejected)
	}
	if s.Bootstrap.FindRecord() != nil && !s.hasLeaderContact() {
		s.Bootstrap.RefreshAddresses(ctx)
	}
	moved, hasOnlyCopy := s.Bootstrap.ListAnnouncements(), s.GetState().Version == 0 && s.Bootstrap.HasStartCopy()
	if err := s.recoverMetadataGroup(ctx, nodes); errors.Is(err, errNodeRunning) {
		return s.restartBlockedGroups(ctx, nodes, err)
	} else if err != nil {
		return err
	}
	if _, err := s.executeOperation(ctx, control.Operation{DeclareLost: nodes}); err != nil {
		return err
	}
	s.waitForRegistrations(ctx, moved)
	current := s.GetState()
	err := s.forceShards(ctx, current, nodes)
	// A node that has moved joins only once its old address is fenced, which a change of leader delays.
	if err != nil && !hasAddresses(current, moved) && ctx.Err() == nil {
		s.waitForRegistrations(ctx, moved)
		current = s.GetState()
		err = s.forceShards(ctx, current, nodes)
	}
	// Members that have restarted too may know only lost nodes, and join once the leader has marked them down.
	for start := time.Now(); err != nil && hasOnlyCopy && time.Since(start) < registrationTimeout; {
		if host.Sleep(ctx, state.RetryDelay) != nil {
			break
		}
		current = s.GetState()
		err = s.forceShards(ctx, current, nodes)
	}
	// After a restart without a metadata quorum, resumeLossRecovery finds the declaration in the record.
	for err == nil && s.Bootstrap.FindRecord().Version < current.Version {
		err = host.Sleep(ctx, state.RetryDelay)
	}
	return err
}

// waitForRegistrations gives this process and the nodes that have moved some time to join, which starts their shards.
func (s *Service) waitForRegistrations(ctx context.Context, moved map[model.NodeID]bootstrap.Announcement) {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	_ = s.waitForState(ctx, func(state *state.State) bool { // The caller reports a node that is still missing.
		return hasAddresses(state, moved) && state.IsRegistered(s.config.Self.Process)
	})
}

func hasAddresses(state *state.State, moved map[model.NodeID]bootstrap.Announcement) bool {
	for node, entry := range moved {
		if member := state.Members[node]; member != nil && member.Address != entry.Address {
			return false
		}
	}
	return true
}

func (s *Service) forceShards(ctx context.Context, current *state.State, lost []model.NodeID) error {
	var shards errgroup.Group
	for shard, group := range current.Shards {
		if len(group.Voters) >= state.GroupSize {
			continue // If a lost node blocks the group nevertheless, resumeLossRecovery forces it.
		}
		shards.Go(func() error {
			return s.forceGroup(ctx, current, consensus.GetShardGroup(model.Shard(shard)), &current.Shards[shard], lost)
		})
	}
	return shards.Wait()
}

// recoverMetadataGroup checks that lost are not running, and lets the metadata group continue without them.
func (s *Service) recoverMetadataGroup(ctx context.Context, lost []model.NodeID) error {
	current, record, hasState := s.Bootstrap.GetStoredState(), s.Bootstrap.GetRecord(), s.GetState().Version != 0
	if err := s.checkDeclaration(ctx, current, lost); err != nil {
		return err
	}
	if !hasState && record.Version > current.Version {
		current = record.BuildState()
	}
	startVersion := s.GetState().Version
	current, err := s.substituteStateCopy(ctx, current, lost)
	if err != nil {
		return err
	}
	err = s.forceGroup(ctx, current, consensus.MetadataGroup, &current.MetadataGroup, lost)
	// A leader may have been elected meanwhile, while state had the previous addresses of its voters.
	if err != nil && (s.GetState().Version == startVersion || !s.hasLeaderContact()) {
		return err
	}
	if hasState {
		return nil
	}
	// The first check may have lacked some of the members.
	if err := s.waitForState(ctx, func(state *state.State) bool { return state.Version != 0 }); err != nil {
		return err
	}
	return s.checkDeclaration(ctx, s.GetState(), lost)
}

// checkDeclaration returns the error of checkNodesLost as an ErrRejected.
func (s *Service) checkDeclaration(ctx context.Context, state *state.State, lost []model.NodeID) error {
	if err := s.checkNodesLost(ctx, state, lost); err != nil {
		return fmt.Errorf("%w: %w", control.ErrRejected, err)
	}
	return nil
}

// resumeLossRecovery forces the local groups that stay leaderless because of a replica that was declared
// lost. That happens if DeclareLost was interrupted, or if the survivors restarted before their group had
// removed the replica. It returns nil when ctx ends.
func (s *Service) resumeLossRecovery(ctx context.Context) error {
	var wasBlocked map[consensus.GroupID]bool
	for host.Sleep(ctx, lossCheckInterval) == nil {
		state := s.Bootstrap.GetLastKnownState()
		if record := s.Bootstrap.FindRecord(); record.Version > state.Version {
			state = record.BuildState()
		}
		statuses, isBlocked := s.config.Consensus.ListStatuses(), map[consensus.GroupID]bool{}
		for id, group := range state.IterateGroups {
			index := slices.IndexFunc(statuses, func(status consensus.GroupStatus) bool { return status.Group == id })
			isVoter := index >= 0 && slices.Contains(group.Voters, s.config.Self.Process.Node)
			if !isVoter || id != consensus.MetadataGroup && !s.hasLeaderContact() {
				continue
			}
			lost := listBlockingNodes(state, group, statuses[index])
			isBlocked[id] = len(lost) > 0
			if !isBlocked[id] || !wasBlocked[id] {
				continue
			}
			forceContext, cancel := context.WithTimeout(ctx, 2*lossCheckInterval)
			if err := s.forceGroup(forceContext, state, id, group, lost); err != nil {
				s.config.Logger.Warn("cannot continue a Raft group without its lost nodes", "error", err)
			}
			cancel()
		}
		wasBlocked = isBlocked
	}
	return nil
}

// listBlockingNodes returns the removed nodes in the membership of a leaderless replica of group. It
// returns none if that membership lacks one of group.Voters that is down: the replica may then be from an
// old disk, and forcing it would split the group.
func listBlockingNodes(current *state.State, group *state.Group, status consensus.GroupStatus) (lost []model.NodeID) {
	// A live voter may have left since the last report. ForceReconfiguration requires its response.
	unknownVoters := slices.DeleteFunc(slices.Clone(group.Voters), func(node model.NodeID) bool {
		return current.Members[node].IsLive()
	})
	for _, replica := range status.Replicas {
		// A node that has rejoined under a removed ID may hold committed entries. Store IDs cannot
		// distinguish the two, because a replica inherits that of the replica that it replaces.
		isRemoved := slices.ContainsFunc(current.Removed, func(removed state.Replica) bool {
			return removed.Node == replica.Node
		})
		if isRemoved && current.Members[replica.Node] == nil {
			lost = append(lost, replica.Node)
		} else {
			unknownVoters = state.ExcludeNode(unknownVoters, replica.Node)
		}
	}
	if status.Leader != "" || len(unknownVoters) > 0 {
		return nil
	}
	return lost
}

func (s *Service) checkNodesLost(ctx context.Context, current *state.State, nodes []model.NodeID) error {
	if len(nodes) == 0 {
		return errors.New("no node is named")
	}
	members := current.LookUpMembers(nodes)
	for node, entry := range s.Bootstrap.ListAnnouncements() {
		if slices.Contains(nodes, node) {
			members = append(members, &state.Member{Process: model.Process{Node: node}, Address: entry.Address})
		}
	}
	if slices.Contains(nodes, s.config.Self.Process.Node) {
		members = append(members, &s.config.Self)
	}
	for _, ping := range s.Clock.PingMembers(ctx, members, state.PeerCallTimeout) {
		if slices.Contains(nodes, ping.Process.Node) {
			return fmt.Errorf("node %q %w", ping.Process.Node, errNodeRunning)
		}
	}
	if current.Version == 0 && len(current.Members) > 0 {
		return nil // state lists only the members of the metadata group.
	}
	return control.CheckNodesKnown(current, nodes...)
}

// forceGroup lets group continue on its other replicas if it has no quorum without lost.
func (s *Service) forceGroup(
	ctx context.Context, current *state.State, id consensus.GroupID, group *state.Group, lost []model.NodeID,
) error {
	isLost := func(node model.NodeID) bool { return slices.Contains(lost, node) }
	current = s.Bootstrap.LocateMembers(current)
	members := current.LookUpMembers(group.ListNodes())
	survivorCount := len(slices.DeleteFunc(slices.Clone(group.Voters), isLost))
	switch {
	case len(group.Founders) == 0:
		return nil
	case survivorCount == 0 && current.Version == 0:
		return fmt.Errorf("%w: this node has no copy of the metadata: use another node", control.ErrRejected)
	case survivorCount == 0:
		members = slices.DeleteFunc(current.ListMembers(), func(member *state.Member) bool { return member.IsDown })
	}
	if pending := slices.DeleteFunc(s.Bootstrap.NewWitnessLister(s.Bootstrap.GetRecord())(), isLost); len(pending) > 0 {
		return fmt.Errorf("nodes %v may know a newer metadata group, do not respond, and are not declared lost", pending)
	}
	survivors := slices.DeleteFunc(listPeers(members), func(peer consensus.Peer) bool { return isLost(peer.Node) })
	// A tombstone keeps the membership of its time, which may name nodes that have been removed since. A surviving
	// metadata voter has a newer membership, and its state may be too old to list a node that has been added again.
	lost = slices.Clip(lost)
	for _, removed := range current.Removed {
		if current.Members[removed.Node] == nil && (id != consensus.MetadataGroup || survivorCount == 0) {
			lost = append(lost, removed.Node)
		}
	}
	_, err := s.config.Consensus.ForceReconfiguration(ctx, id, survivors, lost)
	return err
}
