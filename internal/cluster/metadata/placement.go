package metadata

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// followerCandidateCount is the maximum length of the result of ListFollowers.
const followerCandidateCount = 4

// Costs of placing two copies in one failure domain. One shared machine outweighs any shared zones.
const (
	sameZoneCost    = 1
	sameMachineCost = 4
)

// getOverlapCost returns the cost of placing a copy on member beside the copies on others.
func getOverlapCost(member *Member, others ...*Member) int {
	cost := 0
	for _, other := range others {
		if member.Zone == other.Zone {
			cost += sameZoneCost
		}
		if member.Machine != "" && member.Machine == other.Machine {
			cost += sameMachineCost
		}
	}
	return cost
}

// candidate is a member with the number of items that the current placement step has given it.
type candidate struct {
	*Member
	hash uint64
	load int
}

func newCandidate(member *Member) *candidate {
	return &candidate{Member: member, hash: xxh3.HashString(string(member.Process.Node))}
}

// getScore returns the rendezvous hash of the candidate and key.
func (c *candidate) getScore(key uint64) uint64 {
	return model.MixBits(c.hash + (key+1)*0x9e3779b97f4a7c15)
}

// candidatePool is the set of members that may receive one kind of item.
type candidatePool struct {
	candidates []*candidate
	byNode     map[model.NodeID]*candidate
}

// newCandidatePool returns the members selected by the first of filters that selects any.
func newCandidatePool(state *State, filters ...func(*Member) bool) *candidatePool {
	pool := &candidatePool{byNode: make(map[model.NodeID]*candidate, len(state.Members))}
	for _, isEligible := range filters {
		for node, member := range state.Members {
			if isEligible(member) {
				pool.byNode[node] = newCandidate(member)
				pool.candidates = append(pool.candidates, pool.byNode[node])
			}
		}
		if len(pool.candidates) > 0 {
			break
		}
	}
	return pool
}

// addLoad changes the load of node if it is in the pool.
func (p *candidatePool) addLoad(node model.NodeID, change int) {
	if found := p.byNode[node]; found != nil {
		found.load += change
	}
}

// chooseCandidate returns the best node for an item that holders have already: the one with the
// lowest overlap cost, then the lowest load, then the highest rendezvous score for key. It returns
// nil if every candidate is a holder.
func (p *candidatePool) chooseCandidate(key uint64, holders []*Member) *candidate {
	var best *candidate
	var bestCost int
	var bestScore uint64
	for _, current := range p.candidates {
		cost := getOverlapCost(current.Member, holders...)
		order := -1
		if best != nil {
			order = cmp.Or(cost-bestCost, current.load-best.load)
		}
		if order > 0 || slices.Contains(holders, current.Member) {
			continue
		}
		if score := current.getScore(key); order < 0 || score > bestScore {
			best, bestCost, bestScore = current, cost, score
		}
	}
	return best
}

// isWorker reports whether member may be given partitions, shards and stream copies.
func (s *State) isWorker(member *Member) bool {
	isReserved := len(s.Members) >= largeClusterSize && slices.Contains(s.MetadataGroup.Desired, member.Process.Node)
	return member.isActive() && !isReserved
}

// lookUpMembers returns the members among nodes.
func (s *State) lookUpMembers(nodes []model.NodeID) []*Member {
	var members []*Member
	for _, node := range nodes {
		if member := s.Members[node]; member != nil {
			members = append(members, member)
		}
	}
	return members
}

// ListFollowers returns the best follower candidates for writer, most preferred first. They are
// active, in another zone if possible, and on another machine unless the cluster has only one.
//
// The members form a ring sorted by zone, machine and hash. Every writer starts its search the same distance
// ahead, so each node is the first choice of about one writer. Inactive members stay in the ring, because
// removing one would replace the streams of all writers within that distance.
func (s *State) ListFollowers(writer model.NodeID) []*Member {
	self := s.Members[writer]
	if self == nil {
		return nil
	}
	isOnOtherMachine := func(member *Member) bool { return getOverlapCost(member, self) < sameMachineCost }
	hasOtherMachine := false
	var ring []*candidate
	for _, member := range s.Members {
		hasOtherMachine = hasOtherMachine || !member.IsDraining && isOnOtherMachine(member)
		ring = append(ring, newCandidate(member))
	}
	slices.SortFunc(ring, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.hash, b.hash))
	})
	start, standbyStart := findSearchStarts(ring, self)

	var otherZone, sameZone []*Member
	for offset := 0; offset < len(ring) && len(otherZone) < followerCandidateCount; offset++ {
		switch member := ring[(start+offset)%len(ring)].Member; {
		case member == self || !member.isActive() || hasOtherMachine && !isOnOtherMachine(member):
		case member.Zone == self.Zone:
			sameZone = append(sameZone, member)
		default:
			otherZone = append(otherZone, member)
		}
	}
	slices.SortStableFunc(otherZone, compareDiskSpace)
	slices.SortStableFunc(sameZone, compareDiskSpace)
	// The second choice is the standby. In a third zone, it survives the outage of the first choice's zone.
	for offset := 0; offset < len(ring) && len(otherZone) > 1; offset++ {
		standby := ring[(standbyStart+offset)%len(ring)].Member
		if standby.isActive() && standby.Zone != self.Zone && standby.Zone != otherZone[0].Zone && isOnOtherMachine(standby) {
			otherZone = slices.DeleteFunc(otherZone, func(member *Member) bool { return member == standby })
			otherZone = slices.Insert(otherZone, 1, standby)
			break
		}
	}
	followers := slices.Concat(otherZone, sameZone)
	return followers[:min(followerCandidateCount, len(followers))]
}

// findSearchStarts returns the indexes in ring from which writer searches for its follower and for its standby. If the
// first is inactive, writer takes over that member's follower.
func findSearchStarts(ring []*candidate, writer *Member) (follower, standby int) {
	distance := getRingDistance(ring)
	getNext := func(index int) int { return (index + distance) % len(ring) }
	usual := getNext(slices.IndexFunc(ring, func(c *candidate) bool { return c.Member == writer }))
	for follower = usual; !ring[follower].isActive() && ring[follower].Member != writer; {
		follower = getNext(follower)
	}
	if follower == usual || getOverlapCost(ring[follower].Member, writer) > getOverlapCost(ring[usual].Member, writer) {
		return usual, getNext(usual)
	}
	return follower, usual
}

// getRingDistance returns the size of the largest zone of the sorted ring, or of its largest machine
// if there is one zone. Members that far apart differ in that domain unless it holds a majority.
func getRingDistance(ring []*candidate) int {
	hasZones := ring[0].Zone != ring[len(ring)-1].Zone
	longest, length := 1, 1
	for index := 1; index < len(ring); index++ {
		cost := getOverlapCost(ring[index].Member, ring[index-1].Member)
		if cost >= sameMachineCost || hasZones && cost > 0 {
			length++
		} else {
			length = 1
		}
		longest = max(longest, length)
	}
	return longest
}
