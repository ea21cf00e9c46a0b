package metadata

import (
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
)

const routeCheckJitterPerNode = 2 * time.Millisecond

// ListIntermediaries implements transport.Topology with the live nodes of the metadata group. They are sufficient with
// one failed machine: if it reaches none of them, it is marked down and its work moves. Those that share the fewest
// failure domains with both ends are first, because the others may use the same faulty link. Among equals, the leader
// is last.
func (s *Service) ListIntermediaries(address string) []string {
	current := s.Bootstrap.GetLastKnownState()
	peer := s.findReachableMember(current, address)
	if peer == nil {
		return nil
	}
	var followers, leader []*state.Member
	for _, member := range current.LookUpMembers(current.MetadataGroup.ListNodes()) {
		if member.Process.Node == current.MetadataGroup.Leader {
			leader = append(leader, member)
		} else if member.IsLive() {
			followers = append(followers, member)
		}
	}
	members := slices.Concat(followers, leader)
	slices.SortStableFunc(members, func(a, b *state.Member) int {
		return state.GetOverlapCost(a, &s.config.Self, peer) - state.GetOverlapCost(b, &s.config.Self, peer)
	})
	return state.ListAddresses(members)
}

// addressIndex holds the live members of state, those that a detour would make live, and the nodes of the metadata
// group. A node that cannot reach the leader does not learn that one of the latter is up again.
type addressIndex struct {
	state   *state.State
	members map[string]*state.Member
}

// findReachableMember returns nil for an address outside addressIndex. It caches that, because a node of the metadata
// group checks every call that it forwards.
func (s *Service) findReachableMember(current *state.State, address string) *state.Member {
	index := s.addressIndex.Load()
	if index == nil || index.state != current {
		index = &addressIndex{current, make(map[string]*state.Member, len(current.Members))}
		metadataNodes := current.MetadataGroup.ListNodes()
		for id, member := range current.Members {
			if member.IsLive() || current.GetEvictionFault(id) == state.FaultUnreachable || slices.Contains(metadataNodes, id) {
				index.members[member.Address] = member
			}
		}
		s.addressIndex.Store(index)
	}
	return index.members[address]
}

// DrawRouteCheckDelay implements transport.Topology.
func (s *Service) DrawRouteCheckDelay() time.Duration {
	return rand.N(1 + time.Duration(len(s.GetState().Members))*routeCheckJitterPerNode)
}
