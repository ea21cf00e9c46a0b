package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/state"
)

// Copies of a cluster's data directories have its ID and its members' addresses, and their calls must have no effect on
// the original. So a node accepts calls only from its own incarnation. The first incarnation has the cluster's ID, and
// RestoreDirectory starts another. A directory never changes its incarnation in any other way.

// ErrOtherIncarnation stops a process whose seeds do not belong to the incarnation of its directory.
var ErrOtherIncarnation = errors.New("the seeds belong to another cluster, or to another incarnation of this one")

// Incarnation is a state together with the ID that calls to its members need.
type Incarnation struct {
	ID    uint64
	State *state.State
}

// GetIncarnation returns GetState with the ID of its incarnation.
func (n *Node) GetIncarnation() Incarnation {
	return Incarnation{n.GetIncarnationID(), n.member.GetState()}
}

// GetIncarnationID returns zero while the directory belongs to no incarnation.
func (n *Node) GetIncarnationID() uint64 { return n.config.Transport.GetClusterID() }

// GetIncarnationID requires that r has a Record.
func (r *discoverResponse) getIncarnationID() uint64 {
	return cmp.Or(r.IncarnationID, r.Record.Configuration.ClusterID)
}

// GetIncarnationID returns the incarnation in which member has registered.
func getIncarnationID(state *state.State, member *state.Member) uint64 {
	return cmp.Or(member.IncarnationID, state.ClusterID)
}

func selectIncarnation(responses []*discoverResponse, id uint64) []*discoverResponse {
	return slices.DeleteFunc(slices.Clone(responses), func(response *discoverResponse) bool {
		return response.Record == nil || response.getIncarnationID() != id
	})
}

// checkSeedIncarnation returns ErrOtherIncarnation if that is true of most of the first three seeds. One seed is not
// enough, because it may be the node that the operator has failed to restore.
func (n *Node) checkSeedIncarnation(responses []*discoverResponse) error {
	var others []string
	for _, seed := range n.config.listFounderResponses(responses) {
		if seed.Record != nil && n.GetIncarnationID() != 0 && seed.getIncarnationID() != n.GetIncarnationID() {
			others = append(others, seed.calledAddress)
		}
	}
	if 2*len(others) <= len(n.config.listFounderAddresses()) {
		return nil
	}
	return fmt.Errorf("%w: %v. The data directory is kept. If it is from the backup that they were restored from, run "+
		"`flowdedup restore` with their incarnation. Otherwise correct the seeds, or empty it to join them",
		ErrOtherIncarnation, others)
}

// chooseIncarnation returns the incarnation that a node without one joins, or zero if it must wait. That is the one of
// most seeds or, if no seed has any, of a caller that has a member at this node's address.
func (n *Node) chooseIncarnation(ctx context.Context, responses []*discoverResponse) uint64 {
	responses = slices.DeleteFunc(slices.Clone(responses), func(r *discoverResponse) bool { return r.Record == nil })
	seedCounts := map[uint64]int{}
	for _, response := range responses {
		if slices.Contains(n.config.Seeds, response.calledAddress) {
			seedCounts[response.getIncarnationID()]++
		}
	}
	if len(seedCounts) > 0 {
		return findMostFrequent(seedCounts)
	}
	for _, response := range responses {
		if n.hasMemberAtOwnAddress(ctx, response) {
			return response.getIncarnationID()
		}
	}
	return 0
}

// findMostFrequent returns the key with the highest count, or zero if several have it.
func findMostFrequent(counts map[uint64]int) (key uint64) {
	highest := 0
	for candidate, count := range counts {
		if count == highest {
			key = 0
		} else if count > highest {
			key, highest = candidate, count
		}
	}
	return key
}

// hasMemberAtOwnAddress reports whether this node's address belongs to the incarnation of caller. A restored cluster
// also calls the addresses in its backup, where the original may be running.
func (n *Node) hasMemberAtOwnAddress(ctx context.Context, caller *discoverResponse) bool {
	id, current := caller.getIncarnationID(), caller.Record.BuildState()
	hasMember := func(current *state.State) bool {
		return slices.ContainsFunc(current.ListMembers(), func(member *state.Member) bool {
			return member.Address == n.config.Self.Address && member.IncarnationID == id
		})
	}
	if id == current.ClusterID || hasMember(current) {
		return true
	}
	current, err := n.fetchSnapshot(ctx, &caller.Self)
	return err == nil && hasMember(current)
}
