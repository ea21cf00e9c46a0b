package metadata

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

// A group whose nodes all run without a replica never elects a leader. It does not restart by itself, because the
// previous disks may only be unmounted. The operator gives them up with DeclareLost, and the nodes stay members.

var errNodeRunning = errors.New("is running: stop it first, or drain it instead")

// EmptiedGroup is a Raft group whose Voters are all running, and have no replica of it.
type EmptiedGroup struct {
	ID     consensus.GroupID
	Voters []model.NodeID
}

// ListEmptiedGroups probes the groups in ids, and returns those that are emptied.
func (s *Service) ListEmptiedGroups(ctx context.Context, ids []consensus.GroupID) []*EmptiedGroup {
	state := s.GetLastKnownState()
	groups := maps.Collect(state.iterateGroups)
	return callEach(ctx, ids, peerCallTimeout, func(ctx context.Context, id consensus.GroupID) (*EmptiedGroup, error) {
		if group := groups[id]; group != nil && s.isGroupEmptied(ctx, state, id, group) {
			return &EmptiedGroup{ID: id, Voters: group.Voters}, nil
		}
		return nil, nil
	})
}

func (s *Service) isGroupEmptied(ctx context.Context, state *State, id consensus.GroupID, group *Group) bool {
	members := state.lookUpMembers(group.listNodes())
	if len(group.Voters) == 0 || !s.config.Consensus.HasNoReplica(ctx, id, listPeers(members)) {
		return false
	}
	// A founder that has its directory has yet to create the group.
	isFounder := func(ping *pingResponse) bool {
		return slices.Contains(group.Founders, Replica{ping.Process.Node, ping.Process.StoreID})
	}
	pings := s.pingMembers(ctx, members, peerCallTimeout)
	return len(pings) == len(members) && !slices.ContainsFunc(pings, isFounder)
}

func listPeers(members []*Member) (peers []consensus.Peer) {
	for _, member := range members {
		peers = append(peers, consensus.Peer{Node: member.Process.Node, Address: member.Address})
	}
	return peers
}

// restartEmptiedGroups forces the emptied groups whose voters are all among nodes. It returns rejection, and changes
// nothing, if one of nodes is a voter of no such group.
func (s *Service) restartEmptiedGroups(ctx context.Context, nodes []model.NodeID, rejection error) error {
	isUnnamed := func(node model.NodeID) bool { return !slices.Contains(nodes, node) }
	state := s.GetLastKnownState()
	var ids []consensus.GroupID
	for id, group := range state.iterateGroups {
		if !slices.ContainsFunc(group.Voters, isUnnamed) {
			ids = append(ids, id)
		}
	}
	groups := s.ListEmptiedGroups(ctx, ids)
	for _, node := range nodes {
		if !slices.ContainsFunc(groups, func(group *EmptiedGroup) bool { return slices.Contains(group.Voters, node) }) {
			return rejection
		}
	}
	// A group without voters continues from any member that has a replica, and needs the responses of all.
	forceEmptied := func(state *State, id consensus.GroupID) error {
		return s.forceGroup(ctx, state, id, &Group{Founders: state.MetadataGroup.Founders}, nil)
	}
	if groups[0].ID == consensus.MetadataGroup {
		state, err := s.substituteStateCopy(ctx, state, nil)
		if err != nil {
			return err
		}
		return forceEmptied(state, consensus.MetadataGroup)
	}
	if err := s.AddLoss(ctx, model.TimeRange{From: state.Settings.Origin, To: s.GetTime() + 1}); err != nil {
		return err
	}
	var shards errgroup.Group
	for _, group := range groups {
		shards.Go(func() error { return forceEmptied(state, group.ID) })
	}
	return shards.Wait()
}
