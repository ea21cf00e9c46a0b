package bootstrap

import (
	"context"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Former replicas of the metadata group that restart with old disks cannot tell from each other that the
// group has moved. The other members can: they are witnesses. Unless a majority of its group has had a
// leader, a restarted replica therefore waits until it has compared its record with every live member's.

// recordWitness keeps the lowest version that node reports. A running node's version increases constantly, and a
// node can lose its disk before its record has been fetched.
func (n *Node) recordWitness(node model.NodeID, version uint64) {
	if previous, isKnown := n.witnessVersions.LoadOrStore(node, version); isKnown && version < previous.(uint64) {
		n.witnessVersions.Store(node, version)
	}
}

// listUncheckedMembers returns the members of the local replica's state whose record may be newer than record.
// There are none once a leader has answered this process.
func (n *Node) listUncheckedMembers(record *Record) []*state.Member {
	if n.member.GetState().Version != 0 {
		return nil
	}
	current := n.LocateMembers(n.member.GetReplicaState())
	return slices.DeleteFunc(current.ListMembers(), func(member *state.Member) bool {
		node := member.Process.Node
		version, isKnown := n.witnessVersions.Load(node)
		isRemovedSince := func(r state.Replica) bool { return r.Node == node && !slices.Contains(current.Removed, r) }
		return node == n.config.Self.Process.Node || isKnown && version.(uint64) <= record.Version ||
			slices.ContainsFunc(record.Configuration.Removed, isRemovedSince)
	})
}

// NewWitnessLister returns the consensus.Placement.ListPendingWitnesses of the placement in record. It omits the
// members that were down or draining, which the cluster had already continued without.
func (n *Node) NewWitnessLister(record *Record) func() []model.NodeID {
	return func() (nodes []model.NodeID) {
		for _, member := range n.listUncheckedMembers(record) {
			if member.IsActive() {
				nodes = append(nodes, member.Process.Node)
			}
		}
		return nodes
	}
}

// checkLeaderIsCurrent returns ErrOutdatedGroup if this node's leader lacks the committed version of record.
// That happens if old replicas have restarted without any witness of the group's move.
func (n *Node) checkLeaderIsCurrent(ctx context.Context, record *Record) error {
	current := n.member.GetState()
	if record.Version <= current.Version || slices.Equal(record.MetadataGroup.Voters, current.MetadataGroup.Voters) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, state.LeaderCallTimeout)
	defer cancel()
	// A deposed leader cannot commit the operation.
	response, err := n.member.SendOperation(ctx, control.Operation{RunControlStep: true})
	if err == nil && response.Version < record.Version {
		return fmt.Errorf("%w: it has version %d, and nodes %v have version %d",
			ErrOutdatedGroup, response.Version, record.MetadataGroup.Voters, record.Version)
	}
	return nil
}
