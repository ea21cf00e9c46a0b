package control

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// candidate is a member with the number of items that the current placement step has given it.
type candidate struct {
	*state.Member
	hash uint64
	load int
	// reservationCost is 1 for a reserved node in the result of newHolderPool, and otherwise 0.
	reservationCost int
}

func newCandidate(member *state.Member) *candidate {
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
func newCandidatePool(state *state.State, filters ...func(*state.Member) bool) *candidatePool {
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
func newHolderPool(current *state.State) *candidatePool {
	pool := newCandidatePool(current, (*state.Member).IsActive)
	for _, holder := range pool.candidates {
		if !current.IsWorker(holder.Member) {
			holder.reservationCost = 1
		}
	}
	return pool
}

func (p *candidatePool) countUnreserved() (count int) {
	for _, holder := range p.candidates {
		count += 1 - holder.reservationCost
	}
	return count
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
func (p *candidatePool) chooseCandidate(key uint64, holders []*state.Member) *candidate {
	var best *candidate
	var bestCost int
	var bestScore uint64
	for _, current := range p.candidates {
		cost := state.GetOverlapCost(current.Member, holders...)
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
