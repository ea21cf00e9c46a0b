package metadata

import (
	"cmp"
	"slices"
	"time"

	"flowdedup/internal/cluster/consensus"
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
func (c *controller) isAwaitingMembers(state *State, now time.Duration) bool {
	isFounded := slices.ContainsFunc(state.Shards, func(group Group) bool { return len(group.Founders) > 0 })
	return !isFounded && len(state.Members) < state.ExpectedNodeCount && now-c.lastJoinAt < foundingDelay
}

// placeGroups sets the founders and desired nodes of every Raft group.
func (c *controller) placeGroups(state *State, now time.Duration) {
	metadataGroup := &state.MetadataGroup
	c.placeReplicas(state, []*Group{metadataGroup}, newCandidatePool(state, (*Member).isActive), now)
	metadataGroup.preferLeader(metadataGroup.Leader)
	isHealthy := func(member *Member) bool { return member.isActive() && !c.isFaulty(member, now) }
	spreadLeaders([]*Group{metadataGroup}, newCandidatePool(state, isHealthy, (*Member).isActive), false)

	if c.isAwaitingMembers(state, now) {
		return
	}
	shards := make([]*Group, len(state.Shards))
	for shard := range shards {
		shards[shard] = &state.Shards[shard]
	}
	holders := newHolderPool(state)
	c.placeReplicas(state, shards, holders, now)
	mayLead := func(member *Member) bool {
		return isHealthy(member) && !c.isSuspended(member, now) && !c.hasReducedShare(member)
	}
	// No leader stores without a majority that has space, and a transfer leaves the current batch on the disks.
	var blockedShards, storingShards []*Group
	for shard, group := range shards {
		if c.observeSpaceShortage(state, model.Shard(shard), now) {
			blockedShards = append(blockedShards, group)
		} else {
			storingShards = append(storingShards, group)
		}
	}
	if len(blockedShards) > 0 {
		spreadLeaders(blockedShards, newCandidatePool(state, mayLead), true)
	}
	leaders := newCandidatePool(state, func(member *Member) bool {
		return mayLead(member) && !c.nodes[member.Process.Node].status.IsStoringPaused
	})
	// The only node of a zone holds a replica of every shard, and in return leads fewer.
	for _, holder := range holders.candidates {
		excess := holder.load - groupSize*len(shards)/len(holders.candidates)
		leaders.addLoad(holder.Process.Node, max(excess, 0)/replicasPerLeadership)
	}
	spreadLeaders(storingShards, leaders, state.GetExcessLag() > lagTolerance)
}

// placeReplicas completes groups from pool, replaces their departing nodes and improves the balance.
func (c *controller) placeReplicas(state *State, groups []*Group, pool *candidatePool, now time.Duration) {
	movingCount := 0
	for _, group := range groups {
		for _, node := range group.Desired {
			pool.addLoad(node, 1)
		}
		if !group.isSettled() {
			movingCount++
		}
	}
	for index, group := range groups {
		key := uint64(index)
		fillGroup(state, group, pool, key)
		members := state.lookUpMembers(group.Desired)
		mayRebalance := group.isSettled() && movingCount < maxMovingGroups &&
			!slices.ContainsFunc(members, func(member *Member) bool { return member.IsDown })
		for _, member := range members {
			others := excludeNode(group.Desired, member.Process.Node)
			holders := state.lookUpMembers(others)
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

// fillGroup adds nodes until group has groupSize, and makes them its founders if it has none.
func fillGroup(state *State, group *Group, pool *candidatePool, key uint64) {
	for len(group.Desired) < groupSize {
		best := pool.chooseCandidate(key, state.lookUpMembers(group.Desired))
		if best == nil {
			break
		}
		group.Desired = append(slices.Clip(group.Desired), best.Process.Node)
		best.load++
	}
	if len(group.Founders) == 0 {
		for _, member := range state.lookUpMembers(group.Desired) {
			group.addFounder(member)
		}
		group.Voters = sortNodes(group.Desired)
	}
}

func (g *Group) addFounder(member *Member) {
	g.Founders = append(g.Founders, member.getReplica())
	g.FoundingProcesses = append(g.FoundingProcesses, member.Process)
}

// isBetter reports whether moving a replica from member to replacement separates it further from
// holders, or else frees a reserved node, or else evens out the loads.
func (p *candidatePool) isBetter(replacement *candidate, member *Member, holders []*Member) bool {
	gain := getOverlapCost(member, holders...) - getOverlapCost(replacement.Member, holders...)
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
func spreadLeaders(groups []*Group, pool *candidatePool, hasBacklog bool) {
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
				group.preferLeader(node)
			}
		}
		for _, node := range slices.Backward(group.Desired) {
			if pool.byNode[node] != nil {
				group.preferLeader(node)
			}
		}
	}
}

// preferLeader moves node to the front of g.Desired if it is there at all.
func (g *Group) preferLeader(node model.NodeID) {
	if slices.Index(g.Desired, node) > 0 {
		g.Desired = append([]model.NodeID{node}, excludeNode(g.Desired, node)...)
	}
}

// listNodes returns the nodes that hold or should hold a replica, in ascending order.
func (g *Group) listNodes() []model.NodeID {
	return slices.Compact(sortNodes(slices.Concat(g.Desired, g.Voters)))
}

func (g *Group) isSettled() bool { return slices.Equal(sortNodes(g.Desired), g.Voters) }

// getPlacement converts group for package consensus.
func (s *State) getPlacement(group *Group) consensus.Placement {
	placement := consensus.Placement{FoundingProcesses: group.FoundingProcesses}
	for _, founder := range group.Founders {
		placement.Founders = append(placement.Founders,
			consensus.Peer{Node: founder.Node, StoreID: founder.StoreID, Address: s.GetAddress(founder.Node)})
	}
	for _, node := range group.Desired {
		placement.Desired = append(placement.Desired, consensus.Peer{Node: node, Address: s.GetAddress(node)})
	}
	placement.GetOverlap = func(first, second model.NodeID) int {
		if s.Members[first] == nil || s.Members[second] == nil {
			return 0
		}
		return getOverlapCost(s.Members[first], s.Members[second])
	}
	return placement
}
