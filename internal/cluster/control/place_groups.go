package control

import (
	"cmp"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// foundingDelay is how long after the last join a new cluster with fewer nodes than expected
	// places its shards and partitions.
	foundingDelay = 5 * time.Second
	// maxMovingGroups bounds the groups that copy a replica at once only to improve the balance.
	maxMovingGroups = 4
	// replicasPerLeadership is the assumed cost of leading a shard, which includes fetching its traces, in replicas.
	replicasPerLeadership = 2
)

// isAwaitingMembers reports whether a new cluster still waits for its expected nodes.
func (c *Controller) isAwaitingMembers(current *state.State, now time.Duration) bool {
	isFounded := slices.ContainsFunc(current.Shards, func(group state.Group) bool { return len(group.Founders) > 0 })
	return !isFounded && len(current.Members) < current.ExpectedNodeCount && now-c.lastJoinAt < foundingDelay
}

// placeGroups sets the founders and desired nodes of every Raft group.
func (c *Controller) placeGroups(current *state.State, now time.Duration) {
	metadataGroup := &current.MetadataGroup
	c.placeReplicas(current, []*state.Group{metadataGroup}, newCandidatePool(current, (*state.Member).IsActive), now)
	preferLeader(metadataGroup, metadataGroup.Leader)
	isHealthy := func(member *state.Member) bool { return member.IsActive() && !c.isFaulty(member, now) }
	spreadLeaders([]*state.Group{metadataGroup}, newCandidatePool(current, isHealthy, (*state.Member).IsActive), false)

	if c.isAwaitingMembers(current, now) {
		return
	}
	shards := make([]*state.Group, len(current.Shards))
	for shard := range shards {
		shards[shard] = &current.Shards[shard]
	}
	holders := newHolderPool(current)
	c.placeReplicas(current, shards, holders, now)
	mayLead := func(member *state.Member) bool {
		return isHealthy(member) && !c.isSuspended(member, now) && !c.hasReducedShare(member)
	}
	// No leader stores without a majority that has space, and a transfer leaves the current batch on the disks.
	var blockedShards, storingShards []*state.Group
	for shard, group := range shards {
		if c.observeSpaceShortage(current, model.Shard(shard), now) {
			blockedShards = append(blockedShards, group)
		} else {
			storingShards = append(storingShards, group)
		}
	}
	if len(blockedShards) > 0 {
		spreadLeaders(blockedShards, newCandidatePool(current, mayLead), true)
	}
	leaders := newCandidatePool(current, func(member *state.Member) bool {
		return mayLead(member) && !c.nodes[member.Process.Node].status.IsStoringPaused
	})
	// The only node of a zone holds a replica of every shard, and in return leads fewer.
	for _, holder := range holders.candidates {
		excess := holder.load - state.GroupSize*len(shards)/len(holders.candidates)
		leaders.addLoad(holder.Process.Node, max(excess, 0)/replicasPerLeadership)
	}
	spreadLeaders(storingShards, leaders, current.GetExcessLag() > state.LagTolerance)
}

// placeReplicas completes groups from pool, replaces their departing nodes and improves the balance.
func (c *Controller) placeReplicas(
	current *state.State, groups []*state.Group, pool *candidatePool, now time.Duration,
) {
	movingCount := 0
	for _, group := range groups {
		for _, node := range group.Desired {
			pool.addLoad(node, 1)
		}
		if !isSettled(group) {
			movingCount++
		}
	}
	for index, group := range groups {
		key := uint64(index)
		fillGroup(current, group, pool, key)
		members := current.LookUpMembers(group.Desired)
		mayRebalance := isSettled(group) && movingCount < maxMovingGroups &&
			!slices.ContainsFunc(members, func(member *state.Member) bool { return member.IsDown })
		for _, member := range members {
			others := state.ExcludeNode(group.Desired, member.Process.Node)
			holders := current.LookUpMembers(others)
			best := pool.chooseCandidate(key, holders)
			if best != nil && (c.isDeparting(member, now) || mayRebalance && pool.isBetter(best, member, holders)) {
				group.Desired = slices.Insert(others, len(others), best.Process.Node)
				pool.addLoad(member.Process.Node, -1)
				best.load++
				movingCount++
				break
			}
		}
	}
}

// fillGroup adds nodes until group has GroupSize, and makes them its founders if it has none.
func fillGroup(current *state.State, group *state.Group, pool *candidatePool, key uint64) {
	for len(group.Desired) < state.GroupSize {
		best := pool.chooseCandidate(key, current.LookUpMembers(group.Desired))
		if best == nil {
			break
		}
		group.Desired = append(slices.Clip(group.Desired), best.Process.Node)
		best.load++
	}
	if len(group.Founders) == 0 {
		for _, member := range current.LookUpMembers(group.Desired) {
			group.AddFounder(member)
		}
		group.Voters = state.SortNodes(group.Desired)
	}
}

// isBetter reports whether moving a replica from member to replacement separates it further from
// holders, or else frees a reserved node, or else evens out the loads.
func (p *candidatePool) isBetter(replacement *candidate, member *state.Member, holders []*state.Member) bool {
	gain := state.GetOverlapCost(member, holders...) - state.GetOverlapCost(replacement.Member, holders...)
	current := p.byNode[member.Process.Node]
	if gain != 0 || current == nil {
		return gain >= 0
	}
	return cmp.Or(replacement.reservationCost-current.reservationCost, replacement.load+1-current.load) < 0
}

// spreadLeaders changes a group's preferred leader if it is not in pool, or leads at least two groups
// more than another of the group's nodes. Nodes that are not in pool are preferred last, so that a leader
// among them hands over even if it cannot reach the first. While hasBacklog, a leader in pool stays, because
// its successor would fetch the current batch again.
func spreadLeaders(groups []*state.Group, pool *candidatePool, hasBacklog bool) {
	for _, group := range groups {
		if len(group.Desired) > 0 {
			pool.addLoad(group.Desired[0], 1)
		}
	}
	for _, group := range groups {
		for _, node := range group.Desired {
			current, other := pool.byNode[group.Desired[0]], pool.byNode[node]
			mustStay := hasBacklog && group.Desired[0] == group.Leader
			if other != nil && (current == nil || !mustStay && other.load+1 < current.load) {
				pool.addLoad(group.Desired[0], -1)
				other.load++
				preferLeader(group, node)
			}
		}
		for _, node := range slices.Backward(group.Desired) {
			if pool.byNode[node] != nil {
				preferLeader(group, node)
			}
		}
	}
}

// preferLeader moves node to the front of group.Desired if it is there at all.
func preferLeader(group *state.Group, node model.NodeID) {
	if slices.Index(group.Desired, node) > 0 {
		group.Desired = append([]model.NodeID{node}, state.ExcludeNode(group.Desired, node)...)
	}
}

func isSettled(group *state.Group) bool {
	return slices.Equal(state.SortNodes(group.Desired), group.Voters)
}
