package upstream

import (
	"context"
	"net"
	"time"

	"flowdedup/internal/ingest/agentapi"
)

const (
	lookupTimeout     = 2 * time.Second
	suspicionDuration = 5 * time.Second
)

// A rank orders the targets of a slot, best first.
const (
	// learnedRank is for a learned node. The order of the topology decides between them.
	learnedRank = iota
	// sharedZoneRank is for a learned standby in the primary's zone.
	sharedZoneRank
	// endpointRank is worse than both, since all agents start at the same endpoints.
	endpointRank
	// sharedAddressRank is for the endpoint that the other slot has. It may be a load balancer.
	sharedAddressRank
	// expiredRank is for a connection that has passed its maxAge, or that the agent is asked to leave.
	expiredRank
	// unusableRank is for a connection to a node that is avoided, drains or refuses everything.
	unusableRank
	// noRank is for an empty slot, and for the node that the other slot has.
	noRank
)

// target is an address that a slot can connect to. Only a learned one has an ID and a zone.
type target struct {
	agentapi.Node
	isLearned bool
	// serverName is the host of the endpoint that has led to the node, since all nodes share a certificate.
	serverName string
}

// targetKey identifies a target across topologies.
type targetKey struct {
	address   string
	isLearned bool
}

func (t target) getKey() targetKey { return targetKey{t.Address, t.isLearned} }

func listLearnedTargets(topology agentapi.Topology, serverName string) (targets []target) {
	for _, node := range topology.Nodes {
		targets = append(targets, target{Node: node, isLearned: true, serverName: serverName})
	}
	return targets
}

// listEndpointTargets has a target for each address of each endpoint. A name that does not resolve stays a name, so
// that its dial reports the error.
func (p *Pool) listEndpointTargets(ctx context.Context) (targets []target) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for _, endpoint := range p.config.Endpoints {
		name, port, _ := net.SplitHostPort(endpoint) // The dial reports an invalid address.
		for _, hostName := range p.resolveName(ctx, name) {
			targets = append(targets, target{Node: agentapi.Node{Address: net.JoinHostPort(hostName, port)}, serverName: name})
		}
	}
	return targets
}

func (p *Pool) resolveName(ctx context.Context, name string) (hostNames []string) {
	if p.config.Resolver != nil {
		addresses, _ := p.config.Resolver.LookupNetIP(ctx, "ip", name)
		for _, address := range addresses {
			hostNames = append(hostNames, address.Unmap().String())
		}
	}
	if len(hostNames) == 0 {
		return []string{name}
	}
	return hostNames
}

// listCandidates returns the learned targets. With isUrgent, the zone of a node that has just failed comes last,
// because each node of a failed zone would take a dial's timeout. It requires mutex.
func (p *Pool) listCandidates(isUrgent bool) []target {
	var others, suspects []target
	for _, candidate := range p.learned {
		if isUrgent && candidate.Zone == p.suspectZone && time.Since(p.suspectedAt) < suspicionDuration {
			suspects = append(suspects, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return append(others, suspects...)
}

// rankTarget requires mutex.
func (p *Pool) rankTarget(slotIndex int, candidate target) int {
	other := p.connections[slotCount-1-slotIndex]
	switch {
	case slotIndex == primarySlot && candidate.isLearned && p.isStandbyFor(candidate):
		return learnedRank
	case other != nil && candidate.ID != "" && candidate.ID == other.topology.Self.ID:
		return noRank
	case candidate.isLearned && slotIndex == standbySlot && other != nil && candidate.Zone == other.topology.Self.Zone:
		return sharedZoneRank
	case candidate.isLearned:
		return learnedRank
	case other != nil && candidate.Address == other.target.Address:
		return sharedAddressRank
	}
	return endpointRank
}

// isStandbyFor reports whether the standby can become the primary in place of a dial of candidate. It requires mutex.
func (p *Pool) isStandbyFor(candidate target) bool {
	c := p.connections[standbySlot]
	return c != nil && c.target.getKey() == candidate.getKey() && c.isUsable() && !c.isExpired && !c.isLeaving
}

// rankConnection accepts nil. It requires mutex.
func (p *Pool) rankConnection(slotIndex int, c *connection) int {
	if c == nil {
		return noRank
	}
	reached := c.target
	reached.ID, reached.Zone = c.topology.Self.ID, c.topology.Self.Zone
	rank := p.rankTarget(slotIndex, reached)
	if !c.isUsable() {
		return max(rank, unusableRank)
	}
	if c.isExpired || c.isLeaving {
		return max(rank, expiredRank)
	}
	return rank
}
