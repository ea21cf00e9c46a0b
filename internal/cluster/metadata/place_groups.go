package metadata

import (
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// getPlacement converts group for package consensus.
func getPlacement(current *state.State, group *state.Group) consensus.Placement {
	placement := consensus.Placement{FoundingProcesses: group.FoundingProcesses}
	for _, founder := range group.Founders {
		placement.Founders = append(placement.Founders,
			consensus.Peer{Node: founder.Node, StoreID: founder.StoreID, Address: current.GetAddress(founder.Node)})
	}
	for _, node := range group.Desired {
		placement.Desired = append(placement.Desired, consensus.Peer{Node: node, Address: current.GetAddress(node)})
	}
	placement.GetOverlap = func(first, second model.NodeID) int {
		if current.Members[first] == nil || current.Members[second] == nil {
			return 0
		}
		return state.GetOverlapCost(current.Members[first], current.Members[second])
	}
	return placement
}
