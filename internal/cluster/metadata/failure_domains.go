package metadata

import "flowdedup/internal/platform/model"

// failureDomain names a set of members that one fault can affect. Exactly one field is set.
type failureDomain struct {
	zone, machine string
	node          model.NodeID
}

// failureDomains holds the smallest and the largest domain of each member. A machine or a zone with at least half of
// the members is no domain, because the cluster cannot do without it.
type failureDomains struct {
	smallest, largest map[model.NodeID]failureDomain
}

func (s *State) findFailureDomains() failureDomains {
	sizes := map[failureDomain]int{}
	for _, member := range s.Members {
		sizes[failureDomain{machine: member.Machine}]++
		sizes[failureDomain{zone: member.Zone}]++
	}
	chooseDomain := func(candidate, fallback failureDomain) failureDomain {
		if candidate == (failureDomain{}) || 2*sizes[candidate] >= len(s.Members) {
			return fallback
		}
		return candidate
	}
	domains := failureDomains{map[model.NodeID]failureDomain{}, map[model.NodeID]failureDomain{}}
	for id, member := range s.Members {
		domains.smallest[id] = chooseDomain(failureDomain{machine: member.Machine}, failureDomain{node: id})
		domains.largest[id] = chooseDomain(failureDomain{zone: member.Zone}, domains.smallest[id])
	}
	return domains
}

// getFailureDomains caches its result, because one control step can need it for most nodes of a large cluster.
func (c *controller) getFailureDomains(state *State) failureDomains {
	if c.domainsState != state {
		c.domains, c.domainsState = state.findFailureDomains(), state
	}
	return c.domains
}

// countFaults returns the number of machines of nodes. Those of the zone that has the most count as one.
func (d failureDomains) countFaults(nodes []model.NodeID) int {
	isCounted, machineCounts, highestCount := map[failureDomain]bool{}, map[failureDomain]int{}, 1
	for _, node := range nodes {
		if !isCounted[d.smallest[node]] {
			isCounted[d.smallest[node]] = true
			machineCounts[d.largest[node]]++
			highestCount = max(highestCount, machineCounts[d.largest[node]])
		}
	}
	return len(isCounted) - highestCount + 1
}

// selectColocated returns those of nodes that are in the largest domain of reference.
func (d failureDomains) selectColocated(nodes []model.NodeID, reference model.NodeID) (selected []model.NodeID) {
	for _, node := range nodes {
		if d.largest[node] == d.largest[reference] {
			selected = append(selected, node)
		}
	}
	return selected
}
