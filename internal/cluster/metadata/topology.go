package metadata

import (
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const routeCheckJitterPerNode = 2 * time.Millisecond

// ListIntermediaries implements transport.Topology. Those that share the fewest failure domains with both ends are
// first, because the others may use the same faulty link.
func (s *Service) ListIntermediaries(address string) []string {
	routes := s.getRouteTable()
	peer := routes.members[address]
	if peer == nil {
		return nil
	}
	return state.ListAddresses(slices.SortedStableFunc(slices.Values(routes.intermediaries), func(a, b *state.Member) int {
		return state.GetOverlapCost(a, &s.config.Self, peer) - state.GetOverlapCost(b, &s.config.Self, peer)
	}))
}

// routeTable is derived from state.
type routeTable struct {
	state *state.State
	// members maps addresses to the live members, those that a detour would make live, and the nodes of the metadata
	// group. A node that cannot reach the leader does not learn that one of the latter is up again.
	members        map[string]*state.Member
	intermediaries []*state.Member
}

// getRouteTable caches its result, because an intermediary checks every call that it forwards.
func (s *Service) getRouteTable() *routeTable {
	current, routes := s.Bootstrap.GetLastKnownState(), s.routeTable.Load()
	if routes != nil && routes.state == current {
		return routes
	}
	routes = &routeTable{
		state: current, members: make(map[string]*state.Member, len(current.Members)),
		intermediaries: chooseIntermediaries(current, s.config.Self.Process.Node),
	}
	metadataNodes := current.MetadataGroup.ListNodes()
	for id, member := range current.Members {
		if member.IsLive() || current.GetEvictionFault(id) == state.FaultUnreachable || slices.Contains(metadataNodes, id) {
			routes.members[member.Address] = member
		}
	}
	s.routeTable.Store(routes)
	return routes
}

// chooseIntermediaries returns the live nodes of the metadata group, the leader last. They are sufficient with one
// failed machine: if it reaches none of them, it is marked down and its work moves. Once they are reserved, the detours
// of a whole cluster would keep them from renewing its leases. The followers of node, which are spread evenly, then
// replace them, and a machine that those cannot reach is evicted.
func chooseIntermediaries(current *state.State, node model.NodeID) []*state.Member {
	if len(current.Members) >= state.LargeClusterSize {
		isReserved := func(member *state.Member) bool { return !current.IsWorker(member) }
		workers := slices.DeleteFunc(current.ListAllFollowers(node), isReserved)
		return workers[:min(len(workers), state.GroupSize)]
	}
	var followers, leader []*state.Member
	for _, member := range current.LookUpMembers(current.MetadataGroup.ListNodes()) {
		if member.Process.Node == current.MetadataGroup.Leader {
			leader = append(leader, member)
		} else if member.IsLive() {
			followers = append(followers, member)
		}
	}
	return append(followers, leader...)
}

// DrawRouteCheckDelay implements transport.Topology.
func (s *Service) DrawRouteCheckDelay() time.Duration {
	return rand.N(1 + time.Duration(len(s.GetState().Members))*routeCheckJitterPerNode)
}
