package metadata

import (
	"cmp"
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
)

// placePartitions balances the partitions over pool, so that loads differ by at most one. A partition
// moves only if its node has left the pool or has too many. The loads that pool has initially count as partitions.
func placePartitions(state *State, pool *candidatePool) {
	if len(pool.candidates) == 0 {
		return
	}
	if state.Partitions[0].Owner == "" {
		assignRanges(state, pool)
	}
	totalLoad := len(state.Partitions)
	for _, member := range pool.candidates {
		totalLoad += member.load
	}
	targets := make([]*candidate, len(state.Partitions))
	for partition, assignment := range state.Partitions {
		targets[partition] = cmp.Or(pool.byNode[assignment.Successor], pool.byNode[assignment.Owner])
		if targets[partition] != nil {
			targets[partition].load++
		}
	}
	assignTarget := func(partition int) {
		targets[partition] = pool.chooseCandidate(uint64(partition), nil)
		targets[partition].load++
	}
	// A node that has the checkpoint takes over without a transfer.
	minLoad := totalLoad / len(pool.candidates)
	for partition, copies := range state.Checkpoints {
		for _, node := range copies.Holders {
			if holder := pool.byNode[node]; targets[partition] == nil && holder != nil && holder.load < minLoad {
				targets[partition] = holder
				holder.load++
			}
		}
	}
	for partition, target := range targets {
		if target == nil {
			assignTarget(partition)
		}
	}
	// The first pass removes the loads above the upper bound, and the second fills those below the
	// lower bound.
	isUnderloaded := func(c *candidate) bool { return c.load < minLoad }
	for _, maxLoad := range []int{minLoad + 1, minLoad} {
		for partition, target := range targets {
			if target.load <= maxLoad {
				continue
			}
			if maxLoad == minLoad && !slices.ContainsFunc(pool.candidates, isUnderloaded) {
				break
			}
			target.load--
			assignTarget(partition)
		}
	}
	for partition, target := range targets {
		state.Partitions[partition] = state.moveAssignment(state.Partitions[partition], target.Process.Node)
	}
}

// GetBalancedPartitionCount returns the most partitions that a node owns while no member is down, slow or draining.
func (s *State) GetBalancedPartitionCount() int {
	workerCount := max(len(s.Members), 1)
	if workerCount >= largeClusterSize {
		workerCount -= len(s.MetadataGroup.Desired)
	}
	return (len(s.Partitions) + workerCount - 1) / workerCount
}

// assignRanges gives each node of a new cluster consecutive partitions, which it reads through the same relays.
func assignRanges(state *State, pool *candidatePool) {
	nodes := slices.Sorted(maps.Keys(pool.byNode))
	for partition := range state.Partitions {
		state.Partitions[partition].Owner = nodes[partition*len(nodes)/len(state.Partitions)]
	}
}

// moveAssignment returns the assignment that moves a partition to target. An owner that is down becomes the
// successor: if it was only slow or unreachable, it keeps its state and takes the partition back without a replay.
func (s *State) moveAssignment(current Assignment, target model.NodeID) Assignment {
	if current.Owner != target && s.Members[current.Owner].isLive() {
		return Assignment{Owner: current.Owner, Successor: target}
	}
	for _, node := range []model.NodeID{current.Successor, current.Owner} {
		if member := s.Members[node]; member != nil && member.IsDown && !member.IsDraining {
			return Assignment{Owner: target, Successor: node}
		}
	}
	return Assignment{Owner: target}
}

// completeHandovers makes each successor that has caught up the owner of its partition.
func (c *controller) completeHandovers(state *State) {
	// Two nodes that are both current can report epochs one frontier step apart.
	tolerance := state.GetFrontierStep()
	for index, assignment := range state.Partitions {
		successor, hasStarted := c.findProgress(assignment.Successor, model.Partition(index))
		hasReachedReports := hasStarted && successor.Epoch >= state.Settings.GetEpoch(state.Reported)
		if !hasReachedReports || !state.IsLive(assignment.Successor) {
			continue
		}
		owner, _ := c.findProgress(assignment.Owner, model.Partition(index))
		if successor.Epoch+tolerance >= owner.Epoch {
			state.Partitions[index] = Assignment{Owner: assignment.Successor}
		}
	}
}
