package stream

import (
	"math/rand/v2"
	"slices"

	"flowdedup/internal/cluster/state"
)

// fallbackCandidateCount bounds the further members that one reconciliation tries, each for up to probeTimeout.
const fallbackCandidateCount = 4

// addFallbackFollowers appends other members to candidates if too few of those work. A partial partition can separate
// the writer from all of them while none is marked down.
func (o *outputSet) addFallbackFollowers(current *state.State, candidates []*state.Member) []*state.Member {
	if len(slices.DeleteFunc(slices.Clone(candidates), o.hasFailed)) >= outputCount {
		return candidates
	}
	all := current.ListAllFollowers(o.service.config.Process.Node)
	machineFailures, zoneFailures := map[string]int{}, map[string]int{}
	for _, member := range all {
		if o.hasFailed(member) {
			machineFailures[member.Machine]++
			zoneFailures[member.Zone]++
		}
	}
	// getCost keeps the current followers, and otherwise avoids the failure domains of the members that have failed.
	getCost := func(member *state.Member) int {
		if o.findStream(func(stream *outputStream) bool { return stream.follower.Process == member.Process }) != nil {
			return -1
		}
		return len(all)*machineFailures[member.Machine] + zoneFailures[member.Zone]
	}
	others := slices.DeleteFunc(slices.Clone(all), func(m *state.Member) bool { return slices.Contains(candidates, m) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	slices.SortStableFunc(others, func(a, b *state.Member) int { return getCost(a) - getCost(b) })
	others = o.preferSeparatedFollowers(current, others, func(member *state.Member) bool { return !o.hasFailed(member) })
	return slices.Concat(candidates, others[:min(fallbackCandidateCount, len(others))])
}
