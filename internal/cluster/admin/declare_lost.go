package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	lossCheckInterval = 5 * time.Second
	// registrationTimeout exceeds the time in which a new leader marks a silent predecessor down.
	registrationTimeout = 8 * time.Second
)

// DeclareLost removes unreachable nodes together with their data. It needs no quorum, and may be
// called before this process has joined. Running nodes are accepted only by restartBlockedGroups.
func (c *Client) DeclareLost(ctx context.Context, nodes []model.NodeID) error {
	if err := c.checkClientWaiting(ctx); err != nil {
		return err
	}
	if c.config.Bootstrap.GetMoveStatus().IsWaiting {
		return fmt.Errorf("%w: this node has moved and cannot join yet: see its log, or use another node",
			control.ErrRejected)
	}
	if c.config.Bootstrap.FindRecord() != nil && !c.config.HasLeaderContact() {
		c.config.Bootstrap.RefreshAddresses(ctx)
	}
	moved, hasOnlyCopy := c.config.Bootstrap.ListAnnouncements(), c.config.GetState().Version == 0 &&
		c.config.Bootstrap.HasStartCopy()
	if err := c.recoverMetadataGroup(ctx, nodes); errors.Is(err, ErrNodeRunning) {
		return c.restartBlockedGroups(ctx, nodes, err)
	} else if err != nil {
		return err
	}
	if _, err := c.config.ExecuteOperation(ctx, control.Operation{DeclareLost: nodes}); err != nil {
		return err
	}
	c.waitForRegistrations(ctx, moved)
	current := c.config.GetState()
	err := c.forceShards(ctx, current, nodes)
	// A node that has moved joins only once its old address is fenced, which a change of leader delays.
	if err != nil && !hasAddresses(current, moved) && ctx.Err() == nil {
		c.waitForRegistrations(ctx, moved)
		current = c.config.GetState()
		err = c.forceShards(ctx, current, nodes)
	}
	// Members that have restarted too may know only lost nodes, and join once the leader has marked them down.
	for start := time.Now(); err != nil && hasOnlyCopy && time.Since(start) < registrationTimeout; {
		if host.Sleep(ctx, state.RetryDelay) != nil {
			break
		}
		current = c.config.GetState()
		err = c.forceShards(ctx, current, nodes)
	}
	// After a restart without a metadata quorum, ResumeLossRecovery finds the declaration in the record.
	for err == nil && c.config.Bootstrap.FindRecord().Version < current.Version {
		err = host.Sleep(ctx, state.RetryDelay)
	}
	return err
}

// waitForRegistrations gives this process and the nodes that have moved some time to join, which starts their shards.
func (c *Client) waitForRegistrations(ctx context.Context, moved map[model.NodeID]bootstrap.Announcement) {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	// The caller reports a node that is still missing.
	_ = c.config.WaitForState(ctx, func(state *state.State) bool {
		return hasAddresses(state, moved) && state.IsRegistered(c.config.Self.Process)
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

func (c *Client) forceShards(ctx context.Context, current *state.State, lost []model.NodeID) error {
	var shards errgroup.Group
	for shard, group := range current.Shards {
		if len(group.Voters) >= state.GroupSize {
			continue // If a lost node blocks the group nevertheless, ResumeLossRecovery forces it.
		}
		shards.Go(func() error {
			return c.ForceGroup(ctx, current, consensus.GetShardGroup(model.Shard(shard)), &current.Shards[shard], lost)
		})
	}
	return shards.Wait()
}

// recoverMetadataGroup checks that lost are not running, and lets the metadata group continue without them.
func (c *Client) recoverMetadataGroup(ctx context.Context, lost []model.NodeID) error {
	current, record := c.config.Bootstrap.GetStoredState(), c.config.Bootstrap.GetRecord()
	hasState := c.config.GetState().Version != 0
	if err := c.checkDeclaration(ctx, current, lost); err != nil {
		return err
	}
	if !hasState && record.Version > current.Version {
		current = record.BuildState()
	}
	startVersion := c.config.GetState().Version
	current, err := c.substituteStateCopy(ctx, current, lost)
	if err != nil {
		return err
	}
	err = c.ForceGroup(ctx, current, consensus.MetadataGroup, &current.MetadataGroup, lost)
	// A leader may have been elected meanwhile, while state had the previous addresses of its voters.
	if err != nil && (c.config.GetState().Version == startVersion || !c.config.HasLeaderContact()) {
		return err
	}
	if hasState {
		return nil
	}
	// The first check may have lacked some of the members.
	if err := c.config.WaitForState(ctx, func(state *state.State) bool { return state.Version != 0 }); err != nil {
		return err
	}
	return c.checkDeclaration(ctx, c.config.GetState(), lost)
}

// checkDeclaration returns the error of checkNodesLost as an ErrRejected.
func (c *Client) checkDeclaration(ctx context.Context, state *state.State, lost []model.NodeID) error {
	if err := c.checkNodesLost(ctx, state, lost); err != nil {
		return fmt.Errorf("%w: %w", control.ErrRejected, err)
	}
	return nil
}

// ResumeLossRecovery forces the local groups that stay leaderless because of a replica that was declared
// lost. That happens if DeclareLost was interrupted, or if the survivors restarted before their group had
// removed the replica. It returns nil when ctx ends.
func (c *Client) ResumeLossRecovery(ctx context.Context) error {
	var wasBlocked map[consensus.GroupID]bool
	for host.Sleep(ctx, lossCheckInterval) == nil {
		state := c.config.Bootstrap.GetLastKnownState()
		if record := c.config.Bootstrap.FindRecord(); record.Version > state.Version {
			state = record.BuildState()
		}
		statuses, isBlocked := c.config.Consensus.ListStatuses(), map[consensus.GroupID]bool{}
		for id, group := range state.IterateGroups {
			index := slices.IndexFunc(statuses, func(status consensus.GroupStatus) bool { return status.Group == id })
			isVoter := index >= 0 && slices.Contains(group.Voters, c.config.Self.Process.Node)
			if !isVoter || id != consensus.MetadataGroup && !c.config.HasLeaderContact() {
				continue
			}
			lost := ListBlockingNodes(state, group, statuses[index])
			isBlocked[id] = len(lost) > 0
			if !isBlocked[id] || !wasBlocked[id] {
				continue
			}
			forceContext, cancel := context.WithTimeout(ctx, 2*lossCheckInterval)
			if err := c.ForceGroup(forceContext, state, id, group, lost); err != nil {
				c.config.Logger.Warn("cannot continue a Raft group without its lost nodes", "error", err)
			}
			cancel()
		}
		wasBlocked = isBlocked
	}
	return nil
}

// ListBlockingNodes returns the removed nodes in the membership of a leaderless replica of group. It
// returns none if that membership lacks one of group.Voters that is down: the replica may then be from an
// old disk, and forcing it would split the group.
func ListBlockingNodes(current *state.State, group *state.Group, status consensus.GroupStatus) (lost []model.NodeID) {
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

func (c *Client) checkNodesLost(ctx context.Context, current *state.State, nodes []model.NodeID) error {
	if len(nodes) == 0 {
		return errors.New("no node is named")
	}
	members := current.LookUpMembers(nodes)
	for node, entry := range c.config.Bootstrap.ListAnnouncements() {
		if slices.Contains(nodes, node) {
			members = append(members, &state.Member{Process: model.Process{Node: node}, Address: entry.Address})
		}
	}
	if slices.Contains(nodes, c.config.Self.Process.Node) {
		members = append(members, c.config.Self)
	}
	for _, ping := range c.config.Clock.PingMembers(ctx, members, state.PeerCallTimeout) {
		if slices.Contains(nodes, ping.Process.Node) {
			return fmt.Errorf("node %q %w", ping.Process.Node, ErrNodeRunning)
		}
	}
	if current.Version == 0 && len(current.Members) > 0 {
		return nil // state lists only the members of the metadata group.
	}
	return control.CheckNodesKnown(current, nodes...)
}

// ForceGroup lets group continue on its other replicas if it has no quorum without lost.
func (c *Client) ForceGroup(
	ctx context.Context, current *state.State, id consensus.GroupID, group *state.Group, lost []model.NodeID,
) error {
	isLost := func(node model.NodeID) bool { return slices.Contains(lost, node) }
	current = c.config.Bootstrap.LocateMembers(current)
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
	if pending := slices.DeleteFunc(c.config.Bootstrap.NewWitnessLister(c.config.Bootstrap.GetRecord())(),
		isLost); len(pending) > 0 {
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
	_, err := c.config.Consensus.ForceReconfiguration(ctx, id, survivors, lost)
	return err
}
