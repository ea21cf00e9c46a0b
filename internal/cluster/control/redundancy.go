package control

import (
	"fmt"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// CheckCheckpoints relies on node staying a holder until either it or two others have the checkpoint.
func CheckCheckpoints(current *state.State, node model.NodeID, ranges []state.CheckpointRange) error {
	required, isComplete := current.GetCheckpointVersion(), map[model.Partition]bool{}
	for _, synced := range ranges {
		isComplete[synced.Partition] = synced.From <= required.From && synced.To >= required.To
	}
	pendingCount := 0
	for index, copies := range current.Checkpoints {
		if slices.Contains(copies.Holders, node) && !isComplete[model.Partition(index)] &&
			slices.ContainsFunc(state.ExcludeNode(copies.Holders, node), current.IsLive) {
			pendingCount++
		}
	}
	if pendingCount > 0 {
		return fmt.Errorf("the node has yet to restore %d checkpoints", pendingCount)
	}
	return nil
}

// CheckCopies returns an error while node has yet to restore a stream copy, or one of its Raft replicas, which statuses
// describes. It ignores the groups in blocked, which have no quorum.
func CheckCopies(
	current *state.State, node model.NodeID, statuses []consensus.GroupStatus, blocked ...consensus.GroupID,
) error {
	streamCount, groupCount := 0, 0
	for _, stream := range current.Streams {
		if isCopyPending(current, stream, node) {
			streamCount++
		}
	}
	for id, group := range current.IterateGroups {
		liveMembers := slices.DeleteFunc(current.LookUpMembers(group.Desired), func(m *state.Member) bool { return m.IsDown })
		isCurrent := func(status consensus.GroupStatus) bool { return status.Group == id && isCurrentVoter(status, node) }
		isValidated := func(status consensus.GroupStatus) bool { return status.Group == id && !status.AwaitsValidation }
		hasQuorum := len(liveMembers) > state.GroupSize/2 && !slices.Contains(blocked, id)
		if slices.Contains(group.Desired, node) && hasQuorum && !slices.ContainsFunc(statuses, isCurrent) &&
			(slices.ContainsFunc(statuses, isValidated) || !needsDownNode(current, group, node)) {
			groupCount++
		}
	}
	if streamCount+groupCount > 0 {
		return fmt.Errorf("the node has yet to restore %d stream copies and %d Raft replicas", streamCount, groupCount)
	}
	return nil
}

// needsDownNode reports whether a restarted replica of group on node cannot be validated.
func needsDownNode(state *state.State, group *state.Group, node model.NodeID) bool {
	return slices.Contains(group.Voters, node) &&
		slices.ContainsFunc(state.LookUpMembers(group.ListNodes()), state.IsSilent)
}

// isCopyPending reports whether stream lacks a copy that node can complete together with another live holder.
func isCopyPending(current *state.State, stream *state.Stream, node model.NodeID) bool {
	index := stream.FindCopy(node)
	if index < 0 || current.IsCopyComplete(stream, stream.Copies[index]) && stream.Tail == nil {
		return false
	}
	isSource := func(c state.Copy) bool { return c.Node != node && current.Members[c.Node].IsLive() }
	hasSource := slices.ContainsFunc(stream.Copies, isSource)
	return hasSource && (current.LacksCopy(stream) || stream.Tail != nil)
}

func isCurrentVoter(status consensus.GroupStatus, node model.NodeID) bool {
	// An emptied node is a learner while the membership may still list its previous replica as a voter.
	isLearner := func(replica consensus.ReplicaStatus) bool { return replica.Node == node && replica.IsLearner }
	return status.IsLeader ||
		status.WaitingFor == "" && len(status.Replicas) > 0 && !slices.ContainsFunc(status.Replicas, isLearner)
}
