package state

import "flowdedup/internal/platform/model"

// FailureDomain names a set of members that one fault can affect. Exactly one field is set.
type FailureDomain struct {
	zone, machine string
	node          model.NodeID
}

// FailureDomains holds the smallest and the largest domain of each member. A machine or a zone with at least half of
// the members is no domain, because the cluster cannot do without it.
type FailureDomains struct {
	Smallest, Largest map[model.NodeID]FailureDomain
}

// FindFailureDomains groups the members by machine and zone.
func (s *State) FindFailureDomains() FailureDomains {
	sizes := map[FailureDomain]int{}
	for _, member := range s.Members {
		sizes[FailureDomain{machine: member.Machine}]++
		sizes[FailureDomain{zone: member.Zone}]++
	}
	chooseDomain := func(candidate, fallback FailureDomain) FailureDomain {
		if candidate == (FailureDomain{}) || 2*sizes[candidate] >= len(s.Members) {
			return fallback
		}
		return candidate
	}
	domains := FailureDomains{map[model.NodeID]FailureDomain{}, map[model.NodeID]FailureDomain{}}
	for id, member := range s.Members {
		domains.Smallest[id] = chooseDomain(FailureDomain{machine: member.Machine}, FailureDomain{node: id})
		domains.Largest[id] = chooseDomain(FailureDomain{zone: member.Zone}, domains.Smallest[id])
	}
	return domains
}

// CountFaults returns the number of machines of nodes. Those of the zone that has the most count as one.
func (d FailureDomains) CountFaults(nodes []model.NodeID) int {
	isCounted, machineCounts, highestCount := map[FailureDomain]bool{}, map[FailureDomain]int{}, 1
	for _, node := range nodes {
		if !isCounted[d.Smallest[node]] {
			isCounted[d.Smallest[node]] = true
			machineCounts[d.Largest[node]]++
			highestCount = max(highestCount, machineCounts[d.Largest[node]])
		}
	}
	return len(isCounted) - highestCount + 1
}

// SelectColocated returns those of nodes that are in the largest domain of reference.
func (d FailureDomains) SelectColocated(nodes []model.NodeID, reference model.NodeID) (selected []model.NodeID) {
	for _, node := range nodes {
		if d.Largest[node] == d.Largest[reference] {
			selected = append(selected, node)
		}
	}
	return selected
}
