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
	// maxTransfersPerNode bounds the replicas that a node sends and receives at once only to improve the balance.
	maxTransfersPerNode = 4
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
	isHealthy := func(member *state.Member) bool { return member.IsActive() && !c.nodes.isFaulty(member, now) }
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
		return isHealthy(member) && !c.nodes.isSuspended(member, now) && !c.nodes.hasReducedShare(member)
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
	meanLoad := state.GroupSize * len(shards) / max(holders.countUnreserved(), 1)
	for _, holder := range holders.candidates {
		leaders.addLoad(holder.Process.Node, max(holder.load-meanLoad, 0)/replicasPerLeadership)
	}
	spreadLeaders(storingShards, leaders, current.GetExcessLag() > state.LagTolerance)
}

// placeReplicas completes groups from pool, replaces their departing nodes and improves the balance.
func (c *Controller) placeReplicas(
	current *state.State, groups []*state.Group, pool *candidatePool, now time.Duration,
) {
	transfers := transferCounts{}
	for _, group := range groups {
		for _, node := range group.Desired {
			pool.addLoad(node, 1)
		}
		transfers.addGroup(group)
	}
	for index, group := range groups {
		key := uint64(index)
		fillGroup(current, group, pool, key)
		members := current.LookUpMembers(group.Desired)
		mayRebalance := isSettled(group) && transfers[group.Leader] < maxTransfersPerNode &&
			!slices.ContainsFunc(members, func(member *state.Member) bool { return member.IsDown })
		pool.sortByCost(members)
		for _, member := range members {
			others := state.ExcludeNode(group.Desired, member.Process.Node)
			holders := current.LookUpMembers(others)
			best := pool.chooseCandidate(key, holders)
			if best == nil {
				continue
			}
			hasCapacity := mayRebalance && transfers[best.Process.Node] < maxTransfersPerNode
			if c.nodes.isDeparting(member, now) || hasCapacity && pool.isBetter(best, member, holders) {
				group.Desired = slices.Insert(others, len(others), best.Process.Node)
				pool.addLoad(member.Process.Node, -1)
				best.load++
				transfers.addGroup(group)
				break
			}
		}
	}
}

// transferCounts has the number of replicas that each node is sending or receiving.
type transferCounts map[model.NodeID]int

func (t transferCounts) addGroup(group *state.Group) {
	for _, node := range group.Desired {
		if !slices.Contains(group.Voters, node) {
			t[group.Leader]++
			t[node]++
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

// sortByCost puts those of a group's members first that share the most failure domains with the others, and then those
// with the highest load.
func (p *candidatePool) sortByCost(members []*state.Member) {
	costs, loads := map[*state.Member]int{}, map[*state.Member]int{}
	for index, member := range members {
		costs[member] = state.GetOverlapCost(member, slices.Concat(members[:index], members[index+1:])...)
		if holder := p.byNode[member.Process.Node]; holder != nil {
			loads[member] = holder.load
		}
	}
	slices.SortStableFunc(members, func(a, b *state.Member) int { return cmp.Or(costs[b]-costs[a], loads[b]-loads[a]) })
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

func isSettled(group *state.Group) bool {
	return slices.Equal(state.SortNodes(group.Desired), group.Voters)
}
