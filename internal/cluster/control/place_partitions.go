package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// placePartitions balances the partitions over pool, so that loads differ by at most one. A partition
// moves only if its node has left the pool or has too many. The loads that pool has initially count as partitions.
func placePartitions(state *state.State, pool *candidatePool) {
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
		state.Partitions[partition] = moveAssignment(state, state.Partitions[partition], target.Process.Node)
	}
}

// assignRanges gives each node of a new cluster consecutive partitions, which it reads through the same relays.
func assignRanges(state *state.State, pool *candidatePool) {
	nodes := slices.Sorted(maps.Keys(pool.byNode))
	for partition := range state.Partitions {
		state.Partitions[partition].Owner = nodes[partition*len(nodes)/len(state.Partitions)]
	}
}

// moveAssignment returns the assignment that moves a partition to target. An owner that is down becomes the
// successor: if it was only slow or unreachable, it keeps its state and takes the partition back without a replay.
func moveAssignment(clusterState *state.State, current state.Assignment, target model.NodeID) state.Assignment {
	if current.Owner != target && clusterState.Members[current.Owner].IsLive() {
		return state.Assignment{Owner: current.Owner, Successor: target}
	}
	for _, node := range []model.NodeID{current.Successor, current.Owner} {
		if member := clusterState.Members[node]; member != nil && member.IsDown && !member.IsDraining {
			return state.Assignment{Owner: target, Successor: node}
		}
	}
	return state.Assignment{Owner: target}
}

// completeHandovers makes each successor that has caught up the owner of its partition.
func (c *Controller) completeHandovers(current *state.State) {
	// Two nodes that are both current can report epochs one frontier step apart.
	tolerance := current.GetFrontierStep()
	for index, assignment := range current.Partitions {
		successor, hasStarted := c.nodes.findProgress(assignment.Successor, model.Partition(index))
		hasReachedReports := hasStarted && successor.Epoch >= current.Settings.GetEpoch(current.Reported)
		if !hasReachedReports || !current.IsLive(assignment.Successor) {
			continue
		}
		owner, _ := c.nodes.findProgress(assignment.Owner, model.Partition(index))
		if successor.Epoch+tolerance >= owner.Epoch {
			current.Partitions[index] = state.Assignment{Owner: assignment.Successor}
		}
	}
}

// isReplaying reports whether the assembly of a partition is further behind than in a cluster that keeps up.
func isReplaying(current *state.State, progress state.PartitionProgress) bool {
	lag := current.Time.Sub(current.Settings.GetEpochStart(progress.Epoch))
	return lag > state.GetNormalLag(current)+state.LagTolerance
}

// CheckTakeover returns an error while node, whose assembler has reported progress, has yet to take over a partition or
// to finish its replay.
func CheckTakeover(current *state.State, node model.NodeID, progress []state.PartitionProgress) error {
	isCurrent := map[model.Partition]bool{}
	for _, reported := range progress {
		isCurrent[reported.Partition] = !isReplaying(current, reported)
	}
	pendingCount := 0
	for index, assignment := range current.Partitions {
		if assignment.Successor == node || assignment.Owner == node && !isCurrent[model.Partition(index)] {
			pendingCount++
		}
	}
	if pendingCount > 0 {
		return fmt.Errorf("the node has yet to take over %d partitions", pendingCount)
	}
	return nil
}
