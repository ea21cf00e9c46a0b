package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// CheckOwnCopies returns an error while the cluster's redundancy waits for a stream copy, a checkpoint or a Raft
// replica of this node, which must have joined. It ignores those that cannot be restored while other members are down.
func (s *Service) CheckOwnCopies(ctx context.Context) error {
	state, node := s.GetState(), s.config.Self.Process.Node
	status := s.getNodeStatus()
	var damageError error
	if status.DamagedCount > 0 && state.CountDownMembers() == 0 {
		damageError = fmt.Errorf("the node has yet to restore %d damaged blocks", status.DamagedCount)
	}
	return errors.Join(
		control.CheckCopies(state, node, s.config.Consensus.ListStatuses(), s.listBlockedGroups(ctx, state)...),
		control.CheckCheckpoints(state, node, status.Checkpoints), damageError,
	)
}

// listBlockedGroups returns this node's groups that have no quorum until a silent voter returns, because another voter
// has restarted and needs its answer.
func (s *Service) listBlockedGroups(ctx context.Context, current *state.State) (blocked []consensus.GroupID) {
	groups, voters := map[consensus.GroupID]*state.Group{}, []model.NodeID{}
	for id, group := range current.IterateGroups {
		if slices.Contains(group.Desired, s.config.Self.Process.Node) &&
			slices.ContainsFunc(current.LookUpMembers(group.Voters), current.IsSilent) {
			groups[id], voters = group, append(voters, group.Voters...)
		}
	}
	members := slices.DeleteFunc(current.LookUpMembers(slices.Compact(state.SortNodes(voters))), current.IsSilent)
	unvalidated := map[model.NodeID][]consensus.GroupID{}
	for _, ping := range s.Clock.PingMembers(ctx, members, state.PeerCallTimeout) {
		unvalidated[ping.Process.Node] = ping.UnvalidatedGroups
	}
	for id, group := range groups {
		available := slices.DeleteFunc(current.LookUpMembers(group.Voters), func(member *state.Member) bool {
			return current.IsSilent(member) || slices.Contains(unvalidated[member.Process.Node], id)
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
