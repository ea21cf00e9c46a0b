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
	// reservationCost is 1 for a reserved node in the result of newHolderPool, and otherwise 0.
	reservationCost int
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
	zones      map[string]bool
}

// newCandidatePool returns the members selected by the first of filters that selects any.
func newCandidatePool(state *State, filters ...func(*Member) bool) *candidatePool {
	pool := &candidatePool{byNode: make(map[model.NodeID]*candidate, len(state.Members)), zones: map[string]bool{}}
	for _, isEligible := range filters {
		for node, member := range state.Members {
			if isEligible(member) {
				pool.byNode[node], pool.zones[member.Zone] = newCandidate(member), true
				pool.candidates = append(pool.candidates, pool.byNode[node])
			}
		}
		if len(pool.candidates) > 0 {
			break
		}
	}
	return pool
}

// newHolderPool returns the candidates for shard replicas and for copies of streams and checkpoints. A reserved node
// gets only a copy that no other node separates as well from the other copies.
func newHolderPool(state *State) *candidatePool {
	pool := newCandidatePool(state, (*Member).isActive)
	for _, holder := range pool.candidates {
		if !state.isWorker(holder.Member) {
			holder.reservationCost = 1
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
// lowest overlap cost, then the lowest reservation cost, then the lowest load, then the highest
// rendezvous score for key. It returns nil if every candidate is a holder.
func (p *candidatePool) chooseCandidate(key uint64, holders []*Member) *candidate {
	var best *candidate
	var bestCost int
	var bestScore uint64
	for _, current := range p.candidates {
		cost := getOverlapCost(current.Member, holders...)
		order := -1
		if best != nil {
			order = cmp.Or(cost-bestCost, current.reservationCost-best.reservationCost, current.load-best.load)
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

// isWorker reports whether member is active and not reserved for the metadata group.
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

// ListFollowers returns the first followerCandidateCount results of ListAllFollowers.
func (s *State) ListFollowers(writer model.NodeID) []*Member {
	followers := s.ListAllFollowers(writer)
	return followers[:min(followerCandidateCount, len(followers))]
}

// ListAllFollowers returns the members that may follow writer, most preferred first. They are
// active, in another zone if possible, and on another machine unless the cluster has only one.
//
// The members form a ring sorted by zone, machine and hash. Every writer starts its search the same distance
// ahead, so each node is the first choice of about one writer. Inactive members stay in the ring, because
// removing one would replace the streams of all writers within that distance.
func (s *State) ListAllFollowers(writer model.NodeID) []*Member {
	self := s.Members[writer]
	if self == nil {
		return nil
	}
	isOnOtherMachine := func(member *Member) bool { return getOverlapCost(member, self) < sameMachineCost }
	hasOtherMachine := false
	var ring memberRing
	for _, member := range s.Members {
		hasOtherMachine = hasOtherMachine || !member.IsDraining && isOnOtherMachine(member)
		ring = append(ring, newCandidate(member))
	}
	slices.SortFunc(ring, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.hash, b.hash))
	})
	var otherZone, sameZone []*Member
	for _, entry := range ring {
		switch member := entry.Member; {
		case member == self || !member.isActive() || hasOtherMachine && !isOnOtherMachine(member):
		case member.Zone == self.Zone:
			sameZone = append(sameZone, member)
		default:
			otherZone = append(otherZone, member)
		}
	}
	next := ring.findNext(self)
	otherZone, sameZone = ring.rotateMembers(otherZone, next, self), ring.rotateMembers(sameZone, next, self)
	slices.SortStableFunc(otherZone[:min(followerCandidateCount, len(otherZone))], compareDiskSpace)
	slices.SortStableFunc(sameZone, compareDiskSpace)
	followers := slices.Concat(otherZone, sameZone)
	if len(followers) > 2 {
		standby := ring.chooseStandby(self, followers)
		followers = slices.Insert(slices.DeleteFunc(followers, func(m *Member) bool { return m == standby }), 1, standby)
	}
	return followers
}

// chooseStandby returns the follower of writer's second stream. In a third zone or on a third machine, it survives the
// outage of followers[0].
func (r memberRing) chooseStandby(writer *Member, followers []*Member) *Member {
	getCost := func(m *Member) int { return 2*getOverlapCost(m, writer) + getOverlapCost(m, followers[0]) }
	lowest := getCost(slices.MinFunc(followers[1:], func(a, b *Member) int { return getCost(a) - getCost(b) }))
	best := slices.DeleteFunc(slices.Clone(followers[1:]), func(m *Member) bool { return getCost(m) > lowest })
	// Within one zone, the order of followers already spreads the writers.
	if preferred, isThirdZone := r.findNext(r.findNext(writer)), lowest == 0; isThirdZone {
		return r.rotateMembers(best, preferred, writer)[0]
	} else if slices.Contains(best, preferred) && !preferred.IsDiskFilling {
		return preferred
	}
	return best[0]
}

// memberRing holds all members, sorted by zone, machine and hash.
type memberRing []*candidate

func (r memberRing) findIndex(member *Member) int {
	return slices.IndexFunc(r, func(c *candidate) bool { return c.Member == member })
}

// findNext returns the first active member at a multiple of getDistance after member, or else member. So the writer
// whose follower is down takes over that node's follower.
func (r memberRing) findNext(member *Member) *Member {
	distance := r.getDistance()
	for index := r.findIndex(member); ; {
		if index = (index + distance) % len(r); r[index].isActive() || r[index].Member == member {
			return r[index].Member
		}
	}
}

// rotateMembers returns members in cyclic order from preferred on. If members lacks preferred, the writers of one zone
// start at consecutive members.
func (r memberRing) rotateMembers(members []*Member, preferred, writer *Member) []*Member {
	start := slices.Index(members, preferred)
	if start < 0 {
		zoneStart := slices.IndexFunc(r, func(c *candidate) bool { return c.Zone == writer.Zone })
		start = (r.findIndex(writer) - zoneStart) % max(len(members), 1)
	}
	return slices.Concat(members[start:], members[:start])
}

// getDistance returns the size of the largest zone, or of the largest machine
// if there is one zone. Members that far apart differ in that domain unless it holds a majority.
func (r memberRing) getDistance() int {
	hasZones := r[0].Zone != r[len(r)-1].Zone
	longest, length := 1, 1
	for index := 1; index < len(r); index++ {
		cost := getOverlapCost(r[index].Member, r[index-1].Member)
		if cost >= sameMachineCost || hasZones && cost > 0 {
			length++
		} else {
			length = 1
		}
		longest = max(longest, length)
	}
	return longest
}
