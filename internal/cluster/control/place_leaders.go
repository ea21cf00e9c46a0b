package control

import (
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// spreadLeaders gives each group a preferred leader from pool, and evens out their counts as far as the replicas allow.
// Nodes that are not in pool are preferred last, so that a leader among them hands over even if it cannot reach the
// first. While hasBacklog, a leader in pool stays, because its successor would fetch the current batch again.
func spreadLeaders(groups []*state.Group, pool *candidatePool, hasBacklog bool) {
	for _, group := range groups {
		if len(group.Desired) > 0 {
			pool.addLoad(group.Desired[0], 1)
		}
	}
	movable := leaderships{}
	for _, group := range groups {
		leader := chooseLeader(group, pool)
		if leader != nil && (!hasBacklog || group.Desired[0] != group.Leader) {
			movable[leader] = append(movable[leader], group)
		}
	}
	// The order of groups, unlike that of pool, is deterministic.
	for _, group := range groups {
		if len(group.Desired) > 0 {
			movable.shedLeadership(pool, pool.byNode[group.Desired[0]])
		}
	}
	for _, group := range groups {
		for _, node := range slices.Backward(group.Desired) {
			if pool.byNode[node] != nil {
				preferLeader(group, node)
			}
		}
	}
}

// chooseLeader replaces a preferred leader that is not in pool with the least loaded replica that is, if there is any.
func chooseLeader(group *state.Group, pool *candidatePool) (leader *candidate) {
	for index, node := range group.Desired {
		other := pool.byNode[node]
		if other != nil && index == 0 {
			return other
		}
		if other != nil && (leader == nil || other.load < leader.load) {
			leader = other
		}
	}
	if leader != nil {
		leader.load++
		preferLeader(group, leader.Process.Node)
	}
	return leader
}

// leaderships lists for each node the groups of which it is the preferred leader, and which may change it.
type leaderships map[*candidate][]*state.Group

// shedLeadership searches breadth first for a node that leads at least two groups fewer than source. Each node on the
// path to it then passes one group to the next. With about one group a node, the replicas of the groups of source
// seldom include such a node themselves.
func (l leaderships) shedLeadership(pool *candidatePool, source *candidate) {
	type transfer struct {
		from  *candidate
		group *state.Group
	}
	reachedBy := map[*candidate]transfer{source: {}}
	for queue := []*candidate{source}; source != nil && source.load > 1 && len(queue) > 0; queue = queue[1:] {
		if target := queue[0]; target.load+1 < source.load {
			source.load--
			target.load++
			for ; target != source; target = reachedBy[target].from {
				l.moveLeadership(reachedBy[target].group, reachedBy[target].from, target)
			}
			return
		}
		for _, group := range l[queue[0]] {
			for _, node := range group.Desired {
				next := pool.byNode[node]
				if _, isReached := reachedBy[next]; next != nil && !isReached {
					reachedBy[next] = transfer{queue[0], group}
					queue = append(queue, next)
				}
			}
		}
	}
}

func (l leaderships) moveLeadership(group *state.Group, from, to *candidate) {
	l[from] = slices.DeleteFunc(l[from], func(other *state.Group) bool { return other == group })
	l[to] = append(l[to], group)
	preferLeader(group, to.Process.Node)
}

// preferLeader moves node to the front of group.Desired if it is there at all.
func preferLeader(group *state.Group, node model.NodeID) {
	if slices.Index(group.Desired, node) > 0 {
		group.Desired = append([]model.NodeID{node}, state.ExcludeNode(group.Desired, node)...)
	}
}
