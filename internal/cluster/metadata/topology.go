package metadata

import (
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
)

const routeCheckJitterPerNode = 2 * time.Millisecond

// ListIntermediaries implements transport.Topology with the live nodes of the metadata group, the leader last. They
// are sufficient with one failed machine: if it reaches none of them, it is marked down and its work moves.
func (s *Service) ListIntermediaries(address string) []string {
	current := s.Bootstrap.GetLastKnownState()
	members := current.LookUpMembers(current.MetadataGroup.ListNodes())
	// A node that cannot reach the leader does not learn that a node of the metadata group is up again.
	if !slices.Contains(state.ListAddresses(members), address) && !s.isLiveAddress(current, address) {
		return nil
	}
	var followers, leader []string
	for _, member := range members {
		if member.Process.Node == current.MetadataGroup.Leader {
			leader = append(leader, member.Address)
		} else if member.IsLive() {
			followers = append(followers, member.Address)
		}
	}
	return append(followers, leader...)
}

// addressSet holds the addresses of the live members of state, and of those that a detour would make live.
type addressSet struct {
	state  *state.State
	isLive map[string]bool
}

// isLiveAddress caches its set, because a node of the metadata group checks every call that it forwards.
func (s *Service) isLiveAddress(current *state.State, address string) bool {
	set := s.liveAddresses.Load()
	if set == nil || set.state != current {
		set = &addressSet{current, make(map[string]bool, len(current.Members))}
		for id, member := range current.Members {
			isLive := member.IsLive() || current.GetEvictionFault(id) == state.FaultUnreachable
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
