package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

// CheckOwnCopies returns an error while the cluster's redundancy waits for a stream copy, a checkpoint or a Raft
// replica of this node, which must have joined. It ignores those that cannot be restored while other members are down.
func (s *Service) CheckOwnCopies(ctx context.Context) error {
	state, node := s.GetState(), s.config.Self.Process.Node
	status := s.getNodeStatus()
	var damageError error
	if status.DamagedCount > 0 && state.countDownMembers() == 0 {
		damageError = fmt.Errorf("the node has yet to restore %d damaged blocks", status.DamagedCount)
	}
	return errors.Join(
		state.checkCopies(node, s.config.Consensus.ListStatuses(), s.listBlockedGroups(ctx, state)...),
		state.checkCheckpoints(node, status.Checkpoints), damageError,
	)
}

// listBlockedGroups returns this node's groups that have no quorum until a silent voter returns, because another voter
// has restarted and needs its answer.
func (s *Service) listBlockedGroups(ctx context.Context, state *State) (blocked []consensus.GroupID) {
	groups, voters := map[consensus.GroupID]*Group{}, []model.NodeID{}
	for id, group := range state.iterateGroups {
		if slices.Contains(group.Desired, s.config.Self.Process.Node) &&
			slices.ContainsFunc(state.lookUpMembers(group.Voters), state.isSilent) {
			groups[id], voters = group, append(voters, group.Voters...)
		}
	}
	members := slices.DeleteFunc(state.lookUpMembers(slices.Compact(sortNodes(voters))), state.isSilent)
	unvalidated := map[model.NodeID][]consensus.GroupID{}
	for _, ping := range s.pingMembers(ctx, members, peerCallTimeout) {
		unvalidated[ping.Process.Node] = ping.UnvalidatedGroups
	}
	for id, group := range groups {
		available := slices.DeleteFunc(state.lookUpMembers(group.Voters), func(member *Member) bool {
			return state.isSilent(member) || slices.Contains(unvalidated[member.Process.Node], id)
		})
		if 2*len(available) <= len(group.Voters) {
			blocked = append(blocked, id)
		}
	}
	return blocked
}

func (s *Service) listUnvalidatedGroups() (groups []consensus.GroupID) {
	for _, status := range s.config.Consensus.ListStatuses() {
		if status.AwaitsValidation {
			groups = append(groups, status.Group)
		}
	}
	return groups
}

func (s *State) countDownMembers() (count int) {
	for _, member := range s.Members {
		if member.IsDown {
			count++
		}
	}
	return count
}

// checkCheckpoints relies on node staying a holder until either it or two others have the checkpoint.
func (s *State) checkCheckpoints(node model.NodeID, ranges []CheckpointRange) error {
	required, isComplete := s.GetCheckpointVersion(), map[model.Partition]bool{}
	for _, synced := range ranges {
		isComplete[synced.Partition] = synced.From <= required.From && synced.To >= required.To
	}
	pendingCount := 0
	for index, copies := range s.Checkpoints {
		if slices.Contains(copies.Holders, node) && !isComplete[model.Partition(index)] &&
			slices.ContainsFunc(excludeNode(copies.Holders, node), s.IsLive) {
			pendingCount++
		}
	}
	if pendingCount > 0 {
		return fmt.Errorf("the node has yet to restore %d checkpoints", pendingCount)
	}
	return nil
}

func (s *State) checkCopies(node model.NodeID, statuses []consensus.GroupStatus, blocked ...consensus.GroupID) error {
	streamCount, groupCount := 0, 0
	for _, stream := range s.Streams {
		if s.isCopyPending(stream, node) {
			streamCount++
		}
	}
	for id, group := range s.iterateGroups {
		liveMembers := slices.DeleteFunc(s.lookUpMembers(group.Desired), func(m *Member) bool { return m.IsDown })
		isCurrent := func(status consensus.GroupStatus) bool { return status.Group == id && isCurrentVoter(status, node) }
		isValidated := func(status consensus.GroupStatus) bool { return status.Group == id && !status.AwaitsValidation }
		hasQuorum := len(liveMembers) > groupSize/2 && !slices.Contains(blocked, id)
		if slices.Contains(group.Desired, node) && hasQuorum && !slices.ContainsFunc(statuses, isCurrent) &&
			(slices.ContainsFunc(statuses, isValidated) || !s.needsDownNode(group, node)) {
			groupCount++
		}
	}
	if streamCount+groupCount > 0 {
		return fmt.Errorf("the node has yet to restore %d stream copies and %d Raft replicas", streamCount, groupCount)
	}
	return nil
}

// needsDownNode reports whether a restarted replica of group on node cannot be validated.
func (s *State) needsDownNode(group *Group, node model.NodeID) bool {
	return slices.Contains(group.Voters, node) && slices.ContainsFunc(s.lookUpMembers(group.listNodes()), s.isSilent)
}

// isSilent reports whether member is down and answers no calls. Evicted nodes answer.
func (s *State) isSilent(member *Member) bool {
	return member.IsDown && s.Evictions[member.Process.Node] == nil
}

// isCopyPending reports whether stream lacks a copy that node can complete together with another live holder.
func (s *State) isCopyPending(stream *Stream, node model.NodeID) bool {
	index := stream.FindCopy(node)
	if index < 0 || s.isCopyComplete(stream, stream.Copies[index]) && stream.Tail == nil {
		return false
	}
	isSource := func(c Copy) bool { return c.Node != node && s.Members[c.Node].isLive() }
	hasSource := slices.ContainsFunc(stream.Copies, isSource)
	return hasSource && (s.LacksCopy(stream) || stream.Tail != nil)
}

func isCurrentVoter(status consensus.GroupStatus, node model.NodeID) bool {
	// An emptied node is a learner while the membership may still list its previous replica as a voter.
	isLearner := func(replica consensus.ReplicaStatus) bool { return replica.Node == node && replica.IsLearner }
	return status.IsLeader ||
		status.WaitingFor == "" && len(status.Replicas) > 0 && !slices.ContainsFunc(status.Replicas, isLearner)
}

// LacksCopy reports whether fewer than streamCopyCount live nodes are known to have all of stream.
func (s *State) LacksCopy(stream *Stream) bool {
	return len(s.listCompleteHolders(stream)) < streamCopyCount
}

// listCompleteHolders returns the live nodes that are known to have every acknowledged request of stream.
func (s *State) listCompleteHolders(stream *Stream) (holders []*Member) {
	for _, streamCopy := range stream.Copies {
		if holder := s.Members[streamCopy.Node]; !holder.IsDown && s.isCopyComplete(stream, streamCopy) {
			holders = append(holders, holder)
		}
	}
	return holders
}
