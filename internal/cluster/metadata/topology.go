package metadata

import (
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

const routeCheckJitterPerNode = 2 * time.Millisecond

// ListIntermediaries implements transport.Topology with the live nodes of the metadata group, the leader last. They
// are sufficient with one failed machine: if it reaches none of them, it is marked down and its work moves.
func (s *Service) ListIntermediaries(address string) []string {
	state := s.GetLastKnownState()
	members := state.lookUpMembers(state.MetadataGroup.listNodes())
	// A node that cannot reach the leader does not learn that a node of the metadata group is up again.
	if !slices.Contains(listAddresses(members), address) && !s.isLiveAddress(state, address) {
		return nil
	}
	var followers, leader []string
	for _, member := range members {
		if member.Process.Node == state.MetadataGroup.Leader {
			leader = append(leader, member.Address)
		} else if member.isLive() {
			followers = append(followers, member.Address)
		}
	}
	return append(followers, leader...)
}

// addressSet holds the addresses of the live members of state, and of those that a detour would make live.
type addressSet struct {
	state  *State
	isLive map[string]bool
}

// isLiveAddress caches its set, because a node of the metadata group checks every call that it forwards.
func (s *Service) isLiveAddress(state *State, address string) bool {
	set := s.liveAddresses.Load()
	if set == nil || set.state != state {
		set = &addressSet{state, make(map[string]bool, len(state.Members))}
		for id, member := range state.Members {
			isLive := member.isLive() || state.GetEvictionFault(id) == FaultUnreachable
			set.isLive[member.Address] = set.isLive[member.Address] || isLive
		}
		s.liveAddresses.Store(set)
	}
	return set.isLive[address]
}

// DrawRouteCheckDelay implements transport.Topology.
func (s *Service) DrawRouteCheckDelay() time.Duration {
	return rand.N(1 + time.Duration(len(s.GetState().Members))*routeCheckJitterPerNode)
}

// listCutOffNodes returns the value of ClusterStatus.CutOffNodes.
func (c *controller) listCutOffNodes(state *State) (nodes []model.NodeID) {
	counts, highestCount := map[string]int{}, 1
	for id, node := range c.nodes {
		if member := state.Members[id]; member.isLive() {
			for _, address := range node.detours {
				counts[address]++
				counts[member.Address]++
				highestCount = max(highestCount, counts[address], counts[member.Address])
			}
		}
	}
	for id, member := range state.Members {
		if counts[member.Address] == highestCount {
			nodes = append(nodes, id)
		}
	}
	return sortNodes(nodes)
}
