package metadata

import (
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
)

// minSpreadFactor is the number of nodes among which dividing one node's replay is worth starting it again.
const minSpreadFactor = 2

// isEarlyInReplay reports whether an assembler has yet to rebuild any window, which is about half of a replay's work.
func (s *State) isEarlyInReplay(progress PartitionProgress) bool {
	return progress.Epoch+1 < s.GetBodyWatermark()
}

// spreadReplays divides the partitions of an owner that has lost its state, usually by a restart before it was marked
// down, among the nodes that satisfy isAssembler and are current. Alone it can delay decisions until the cluster
// refuses requests. It becomes their successor.
func (c *controller) spreadReplays(state *State, isAssembler func(*Member) bool) {
	replays := c.listEarlyReplays(state)
	if len(replays) == 0 {
		return
	}
	pool := newCandidatePool(state, func(member *Member) bool {
		node := member.Process.Node
		return isAssembler(member) && len(c.nodes[node].status.Partitions) > 0 && replays[node] == nil
	})
	if len(pool.candidates) < minSpreadFactor*len(replays) {
		return
	}
	isMoving := func(partition int) bool { return state.Partitions[partition].Successor != "" }
	for _, owner := range slices.Sorted(maps.Keys(replays)) {
		partitions := slices.DeleteFunc(replays[owner], isMoving)
		if len(partitions) < minSpreadFactor {
			continue
		}
		c.logger.Info("dividing a member's replay among the others", "member", owner, "partition_count", len(partitions))
		state.FailoverTime = state.Time
		for _, partition := range partitions {
			target := pool.chooseCandidate(uint64(partition), nil)
			target.load++
			state.Partitions[partition] = Assignment{Owner: target.Process.Node, Successor: owner}
		}
	}
}

// listEarlyReplays returns, by owner, the partitions whose reported progress satisfies isEarlyInReplay.
func (c *controller) listEarlyReplays(state *State) map[model.NodeID][]int {
	replays := map[model.NodeID][]int{}
	for index, assignment := range state.Partitions {
		progress, hasStarted := c.findProgress(assignment.Owner, model.Partition(index))
		if hasStarted && state.isEarlyInReplay(progress) {
			replays[assignment.Owner] = append(replays[assignment.Owner], index)
		}
	}
	return replays
}
