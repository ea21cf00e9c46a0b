package admin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// A group elects no leader if most of its nodes have no replica, or if a damaged store may hold committed entries that
// its replicas lack. It does not continue by itself, because the previous disks may only be unmounted, or may still be
// repaired. The operator gives them up with DeclareLost, and the nodes stay members.

// ErrNodeRunning is part of the rejection of DeclareLost for a node that answers.
var ErrNodeRunning = errors.New("is running: stop it first, or drain it instead")

// BlockedGroup is a Raft group whose nodes are all running, and that waits for DeclareLost.
type BlockedGroup struct {
	ID consensus.GroupID
	// Nodes are the voters without a replica, which DeclareLost must name.
	Nodes []model.NodeID
	// HasReplica is true if another node has an intact replica, which may lack committed entries.
	HasReplica bool
}

// ListBlockedGroups probes the groups in ids, and returns those that are blocked.
func (c *Client) ListBlockedGroups(ctx context.Context, ids []consensus.GroupID) []*BlockedGroup {
	current := c.config.Bootstrap.GetLastKnownState()
	groups := maps.Collect(current.IterateGroups)
	return transport.CallEach(ctx, ids, state.PeerCallTimeout,
		func(ctx context.Context, id consensus.GroupID) (*BlockedGroup, error) {
			if groups[id] == nil || len(groups[id].Voters) == 0 {
				return nil, nil
			}
			return c.probeGroup(ctx, current, id, groups[id]), nil
		})
}

// probeGroup returns nil unless group is blocked.
func (c *Client) probeGroup(
	ctx context.Context, current *state.State, id consensus.GroupID, group *state.Group,
) *BlockedGroup {
	members := current.LookUpMembers(group.ListNodes())
	blockage := c.config.Consensus.FindBlockage(ctx, id, listPeers(members))
	if blockage == nil {
		return nil
	}
	// If no node has a log or a quarantined store, a founder that has its directory has yet to create the group.
	isFounder := func(ping *clock.Ping) bool {
		return slices.Contains(group.Founders, state.Replica{Node: ping.Process.Node, StoreID: ping.Process.StoreID})
	}
	pings := c.config.Clock.PingMembers(ctx, members, state.PeerCallTimeout)
	hasHistory := blockage.HasReplica || blockage.HasQuarantine
	if len(pings) < len(members) || !hasHistory && slices.ContainsFunc(pings, isFounder) {
		return nil
	}
	nodes := slices.DeleteFunc(blockage.NodesWithoutLog, func(node model.NodeID) bool {
		return !slices.Contains(group.Voters, node)
	})
	return &BlockedGroup{ID: id, Nodes: nodes, HasReplica: blockage.HasReplica}
}

func listPeers(members []*state.Member) (peers []consensus.Peer) {
	for _, member := range members {
		peers = append(peers, consensus.Peer{Node: member.Process.Node, Address: member.Address})
	}
	return peers
}

// restartBlockedGroups forces the blocked groups whose BlockedGroup.Nodes are all among nodes. It returns rejection,
// and changes nothing, if one of nodes belongs to no such group.
func (c *Client) restartBlockedGroups(ctx context.Context, nodes []model.NodeID, rejection error) error {
	state := c.config.Bootstrap.GetLastKnownState()
	groups := slices.DeleteFunc(c.ListBlockedGroups(ctx, slices.Sorted(maps.Keys(maps.Collect(state.IterateGroups)))),
		func(group *BlockedGroup) bool {
			return slices.ContainsFunc(group.Nodes, func(node model.NodeID) bool { return !slices.Contains(nodes, node) })
		})
	for _, node := range nodes {
		if !slices.ContainsFunc(groups, func(group *BlockedGroup) bool { return slices.Contains(group.Nodes, node) }) {
			return rejection
		}
	}
	if groups[0].ID == consensus.MetadataGroup {
		state, err := c.substituteStateCopy(ctx, state, nil)
		if err != nil {
			return err
		}
		return c.forceBlockedGroup(ctx, state, groups[0])
	}
	// A shard that continues from a replica marks its own losses.
	if slices.ContainsFunc(groups, func(group *BlockedGroup) bool { return !group.HasReplica }) {
		if err := c.config.AddLoss(ctx,
			model.TimeRange{From: state.Settings.Origin, To: c.config.Clock.GetTime() + 1}); err != nil {
			return err
		}
	}
	var shards errgroup.Group
	for _, group := range groups {
		shards.Go(func() error { return c.forceBlockedGroup(ctx, state, group) })
	}
	return shards.Wait()
}

func (c *Client) forceBlockedGroup(ctx context.Context, current *state.State, blocked *BlockedGroup) error {
	// A group without voters continues from any member that has a replica, and needs the responses of all.
	group := &state.Group{Founders: current.MetadataGroup.Founders}
	if blocked.HasReplica {
		group = maps.Collect(current.IterateGroups)[blocked.ID]
	}
	return c.ForceGroup(ctx, current, blocked.ID, group, nil)
}
