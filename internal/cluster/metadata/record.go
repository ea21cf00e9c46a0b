package metadata

import (
	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
)

// declarePlacements tells package consensus where the groups of state belong.
func (s *Service) declarePlacements(state *state.State) {
	var readded []consensus.Peer
	for _, removed := range state.Removed {
		if member := state.Members[removed.Node]; member != nil {
			readded = append(readded, consensus.Peer{Node: removed.Node, Address: member.Address})
		}
	}
	for id, group := range state.IterateGroups {
		placement := bootstrap.GetPlacement(state, group)
		placement.Readded = readded
		for _, node := range group.Voters {
			if member := state.Members[node]; member != nil && member.IsDown {
				placement.Down = append(placement.Down, node)
			}
		}
		s.config.Consensus.SetPlacement(id, placement)
	}
}
