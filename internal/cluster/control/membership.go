package control

import (
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxRemovedCount bounds State.Removed.
const maxRemovedCount = 1024

// Registration makes a process the registered one of its node.
type Registration struct {
	Member state.Member
	// Replaces is the run ID that the caller saw registered. It keeps a delayed request of an
	// earlier process from superseding a later one.
	Replaces uint64
	// LatestFormat is the latest format version that the process reads.
	LatestFormat model.FormatVersion
}

// DrainChange starts or cancels the drain of a node.
type DrainChange struct {
	Node       model.NodeID
	IsDraining bool
}

// RegisterMember applies request to a cloned state. It fails for a removed directory and for a superseded process.
func RegisterMember(current *state.State, request *Registration) error {
	member := request.Member
	node := member.Process.Node
	if slices.Contains(current.Removed, member.GetReplica()) {
		return state.ErrRemoved
	}
	if latest := state.ResolveFormat(request.LatestFormat); latest < current.FormatVersion {
		return fmt.Errorf("the cluster has format version %d, but node %q supports versions up to %d",
			current.FormatVersion, node, latest)
	}
	if previous := current.Members[node]; previous != nil {
		if previous.Process == member.Process {
			return nil
		}
		if previous.Process.RunID != request.Replaces {
			return state.ErrSuperseded
		}
		member.IsDraining, member.IsLeaving = previous.IsDraining, previous.IsLeaving
		member.LastStreamBeforeDrain, member.MemoryBudget = previous.LastStreamBeforeDrain, previous.MemoryBudget
		member.IsDown = current.Evictions[node] != nil
		if member.IncarnationID == 0 && member.Address == previous.Address { // A node of format version 5 does not set it.
			member.IncarnationID = previous.IncarnationID
		}
		for id := range current.Streams {
			setCopyConfirmed(current, id, node, false)
			resetTailHolder(current, id, node)
		}
	}
	current.Members[node] = &member
	return nil
}

func setDraining(current *state.State, change *DrainChange) error {
	if current.Members[change.Node] == nil {
		return newUnknownNodeError(change.Node)
	}
	remainingCount := 0
	var down []model.NodeID
	for node, member := range current.Members {
		switch {
		case node == change.Node || member.IsDraining:
		case member.IsDown:
			down = append(down, node)
		default:
			remainingCount++
		}
	}
	if change.IsDraining && remainingCount < state.GroupSize {
		remedy := "add a node first"
		if len(down) > 0 {
			remedy += fmt.Sprintf(", or restart nodes %v, which are down", state.SortNodes(down))
		}
		return fmt.Errorf("draining node %q would leave %d nodes, and the minimum is %d: %s",
			change.Node, remainingCount, state.GroupSize, remedy)
	}
	markDraining(current, change.Node, change.IsDraining)
	return nil
}

func markDraining(state *state.State, node model.NodeID, isDraining bool) {
	if state.Members[node].IsDraining != isDraining {
		member := state.EditMember(node)
		member.IsDraining, member.IsLeaving, member.LastStreamBeforeDrain = isDraining, false, state.LastStreamID
	}
}

func removeDrainedNode(current *state.State, node model.NodeID) error {
	member := current.Members[node]
	if member == nil {
		return CheckNodesKnown(current, node)
	}
	if member.IsActive() {
		return fmt.Errorf("node %q is active: drain it first", node)
	}
	if load := CountLoads(current)[node]; !load.isDrained() {
		return fmt.Errorf("node %q still holds %d partitions, %d checkpoints, %d Raft replicas and %d streams: "+
			"wait until it is drained, or declare it lost",
			node, load.PartitionCount, load.checkpointCount, load.replicaCount, load.streamCount)
	}
	remaining := slices.DeleteFunc(current.ListMembers(), func(other *state.Member) bool {
		return other == member || other.IsLeaving
	})
	if len(remaining) < state.GroupSize && !member.IsLeaving {
		return fmt.Errorf("removing node %q would leave %d nodes, and the minimum is %d: undrain it, or add a node first",
			node, len(remaining), state.GroupSize)
	}
	member = current.EditMember(node)
	member.IsDraining, member.IsLeaving = true, true
	return nil
}

// deleteLeavingMembers completes the removal of the nodes that hold nothing and have closed their ports.
func (c *Controller) deleteLeavingMembers(state *state.State) {
	getLoads := sync.OnceValue(func() map[model.NodeID]*NodeLoad { return CountLoads(state) })
	for node, member := range state.Members {
		isReceiving := member.IsLive() && !c.nodes[node].status.HasClosedPorts
		if member.IsLeaving && !isReceiving && getLoads()[node].IsEmpty() {
			DeleteMember(state, node)
		}
	}
}

// DeclareLost removes nodes and their copies from a cloned state, and records the resulting losses.
func DeclareLost(state *state.State, nodes []model.NodeID) error {
	if err := CheckNodesKnown(state, nodes...); err != nil {
		return err
	}
	for _, node := range nodes {
		if state.Members[node] != nil {
			removeLostCopies(state, node)
			DeleteMember(state, node)
		}
	}
	for _, group := range state.Shards {
		if len(group.Voters) == 0 && len(group.Founders) > 0 {
			// The shard restarts empty, without the records of any earlier bucket.
			state.Losses = []model.TimeRange{{From: state.Settings.Origin, To: state.Time.Add(state.Settings.EpochLength)}}
		}
	}
	return nil
}

// DeleteMember moves node from the members and the groups of a cloned state to State.Removed.
func DeleteMember(current *state.State, node model.NodeID) {
	current.Removed = append(slices.Clip(current.Removed), current.Members[node].GetReplica())
	current.Removed = current.Removed[max(0, len(current.Removed)-maxRemovedCount):]
	delete(current.Members, node)
	delete(current.Evictions, node)
	removeCheckpointCopies(current, node)
	for _, group := range current.IterateGroups {
		group.Desired, group.Voters = state.ExcludeNode(group.Desired, node), state.ExcludeNode(group.Voters, node)
		if group.Leader == node {
			group.Leader = ""
		}
	}
}

// CheckNodesKnown accepts members and removed nodes, so that a repeated removal succeeds.
func CheckNodesKnown(current *state.State, nodes ...model.NodeID) error {
	for _, node := range nodes {
		if current.Members[node] == nil && !slices.ContainsFunc(current.Removed, func(r state.Replica) bool {
			return r.Node == node
		}) {
			return newUnknownNodeError(node)
		}
	}
	return nil
}

func newUnknownNodeError(node model.NodeID) error {
	return fmt.Errorf("node %q is not a member of the cluster", node)
}

// NodeLoad counts the work that the state assigns to one node.
type NodeLoad struct {
	PartitionCount, checkpointCount, replicaCount, leaderCount, streamCount int
	// drainStreamCount is the part of streamCount that the node has opened while draining.
	drainStreamCount int
}

func (l *NodeLoad) isDrained() bool {
	return l.PartitionCount+l.checkpointCount+l.replicaCount == 0 && l.streamCount == l.drainStreamCount
}

// IsEmpty reports whether the node holds nothing, so that it can be deleted.
func (l *NodeLoad) IsEmpty() bool { return l.isDrained() && l.streamCount == 0 }

// CountLoads returns the load of every member.
func CountLoads(state *state.State) map[model.NodeID]*NodeLoad {
	loads := make(map[model.NodeID]*NodeLoad, len(state.Members))
	getLoad := func(node model.NodeID) *NodeLoad {
		if loads[node] == nil {
			loads[node] = &NodeLoad{}
		}
		return loads[node]
	}
	for node := range state.Members {
		getLoad(node)
	}
	for _, assignment := range state.Partitions {
		getLoad(assignment.Owner).PartitionCount++
		if state.Members[assignment.Successor].IsLive() {
			getLoad(assignment.Successor).PartitionCount++
		}
	}
	for _, copies := range state.Checkpoints {
		for _, node := range copies.Holders {
			getLoad(node).checkpointCount++
		}
	}
	for _, group := range state.IterateGroups {
		getLoad(group.Leader).leaderCount++
		for _, node := range group.ListNodes() {
			getLoad(node).replicaCount++
		}
	}
	for _, stream := range state.Streams {
		for _, streamCopy := range stream.Copies {
			getLoad(streamCopy.Node).streamCount++
			holder := state.Members[streamCopy.Node]
			if holder.IsDraining && stream.Writer.Node == streamCopy.Node && stream.ID > holder.LastStreamBeforeDrain {
				getLoad(streamCopy.Node).drainStreamCount++
			}
		}
	}
	return loads
}
