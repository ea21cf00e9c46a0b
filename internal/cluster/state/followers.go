package state

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// SharesMoreDomains reports whether m shares more failure domains with first than with second.
func (m *Member) SharesMoreDomains(first, second *Member) bool {
	return GetOverlapCost(m, first) > GetOverlapCost(m, second)
}

// compareDiskSpace orders the members with filling disks last, so that they keep their space for their own clients.
func compareDiskSpace(a, b *Member) int {
	switch {
	case a.IsDiskFilling == b.IsDiskFilling:
		return 0
	case a.IsDiskFilling:
		return 1
	default:
		return -1
	}
}

// followerCandidateCount is the maximum length of the result of ListFollowers.
const followerCandidateCount = 4

// Costs of placing two copies in one failure domain. One shared machine outweighs any shared zones.
const (
	SameZoneCost    = 1
	SameMachineCost = 4
)

// GetOverlapCost returns the cost of placing a copy on member beside the copies on others.
func GetOverlapCost(member *Member, others ...*Member) int {
	cost := 0
	for _, other := range others {
		if member.Zone == other.Zone {
			cost += SameZoneCost
		}
		if member.Machine != "" && member.Machine == other.Machine {
			cost += SameMachineCost
		}
	}
	return cost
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
	isOnOtherMachine := func(member *Member) bool { return GetOverlapCost(member, self) < SameMachineCost }
	hasOtherMachine := false
	var ring memberRing
	for _, member := range s.Members {
		hasOtherMachine = hasOtherMachine || !member.IsDraining && isOnOtherMachine(member)
		ring = append(ring, &ringEntry{member, xxh3.HashString(string(member.Process.Node))})
	}
	slices.SortFunc(ring, func(a, b *ringEntry) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.hash, b.hash))
	})
	var otherZone, sameZone []*Member
	for _, entry := range ring {
		switch member := entry.Member; {
		case member == self || !member.IsActive() || hasOtherMachine && !isOnOtherMachine(member):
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
		moveToFront(followers[1:], ring.chooseStandby(self, followers))
	}
	// Each failure domain that has one of the first two gets a replacement for it.
	for index := 1; index < followerCandidateCount-1; index++ {
		self.SeparateStandby(followers[min(index, len(followers)):])
	}
	return followers
}

// SeparateStandby moves the first of the best standbys for the writer m and followers[0] to index 1.
func (m *Member) SeparateStandby(followers []*Member) {
	if len(followers) > 2 {
		moveToFront(followers[1:], m.listBestStandbys(followers)[0])
	}
}

// listBestStandbys returns those of followers[1:] that share the fewest failure domains with the writer m and with
// followers[0]. In a third zone or on a third machine, a standby survives the outage of followers[0].
func (m *Member) listBestStandbys(followers []*Member) []*Member {
	getCost := func(other *Member) int { return 2*GetOverlapCost(other, m) + GetOverlapCost(other, followers[0]) }
	lowest := getCost(slices.MinFunc(followers[1:], func(a, b *Member) int { return getCost(a) - getCost(b) }))
	return slices.DeleteFunc(slices.Clone(followers[1:]), func(other *Member) bool { return getCost(other) > lowest })
}

func moveToFront(members []*Member, first *Member) {
	copy(members[1:], members[:slices.Index(members, first)])
	members[0] = first
}

// chooseStandby returns the follower of writer's second stream.
func (r memberRing) chooseStandby(writer *Member, followers []*Member) *Member {
	best := writer.listBestStandbys(followers)
	// Within one zone, the order of followers already spreads the writers.
	preferred := r.findNext(r.findNext(writer))
	if GetOverlapCost(best[0], writer, followers[0]) == 0 {
		return r.rotateMembers(best, preferred, writer)[0]
	} else if slices.Contains(best, preferred) && !preferred.IsDiskFilling {
		return preferred
	}
	return best[0]
}

// memberRing holds all members, sorted by zone, machine and hash.
type memberRing []*ringEntry

type ringEntry struct {
	*Member
	hash uint64
}

func (r memberRing) findIndex(member *Member) int {
	return slices.IndexFunc(r, func(entry *ringEntry) bool { return entry.Member == member })
}

// findNext returns the first active member at a multiple of getDistance after member, or else member. So the writer
// whose follower is down takes over that node's follower.
func (r memberRing) findNext(member *Member) *Member {
	distance := r.getDistance()
	for index := r.findIndex(member); ; {
		index = (index + distance) % len(r)
		if r[index].IsActive() || r[index].Member == member {
			return r[index].Member
		}
	}
}

// rotateMembers returns members in cyclic order from preferred on. If members lacks preferred, the writers of one zone
// start at consecutive members.
func (r memberRing) rotateMembers(members []*Member, preferred, writer *Member) []*Member {
	start := slices.Index(members, preferred)
	if start < 0 {
		zoneStart := slices.IndexFunc(r, func(entry *ringEntry) bool { return entry.Zone == writer.Zone })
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
		cost := GetOverlapCost(r[index].Member, r[index-1].Member)
		if cost >= SameMachineCost || hasZones && cost > 0 {
			length++
		} else {
			length = 1
		}
		longest = max(longest, length)
	}
	return longest
}
