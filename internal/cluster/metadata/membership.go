package metadata

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// maxRemovedCount bounds State.Removed.
const maxRemovedCount = 1024

type registration struct {
	Member state.Member
	// Replaces is the run ID that the caller saw registered. It keeps a delayed request of an
	// earlier process from superseding a later one.
	Replaces uint64
	// LatestFormat is the latest format version that the process reads.
	LatestFormat model.FormatVersion
}

type drainChange struct {
	Node       model.NodeID
	IsDraining bool
}

// SetDraining starts or cancels the handover of node's work. See MemberStatus.IsDrained.
func (s *Service) SetDraining(ctx context.Context, node model.NodeID, isDraining bool) error {
	_, err := s.executeOperation(ctx, operation{SetDraining: &drainChange{node, isDraining}})
	return err
}

// RemoveNode makes a drained node close its OTLP ports and leave the cluster once its last streams are copied.
// It waits for that, even if node is this node, whose process then stops.
func (s *Service) RemoveNode(ctx context.Context, node model.NodeID) error {
	if _, err := s.executeOperation(ctx, operation{RemoveNode: &node}); err != nil {
		return err
	}
	if node == s.config.Self.Process.Node {
		// A node can learn of its removal from a record, and then never has a state without itself.
		return notify.Wait(ctx, s.removed)
	}
	return s.waitForState(ctx, func(state *state.State) bool { return state.Members[node] == nil })
}

func registerMember(current *state.State, request *registration) error {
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
		member.LastStreamBeforeDrain = previous.LastStreamBeforeDrain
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

func setDraining(current *state.State, change *drainChange) error {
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
		return checkNodesKnown(current, node)
	}
	if member.IsActive() {
		return fmt.Errorf("node %q is active: drain it first", node)
	}
	if load := countLoads(current)[node]; !load.isDrained() {
		return fmt.Errorf("node %q still holds %d partitions, %d checkpoints, %d Raft replicas and %d streams: "+
			"wait until it is drained, or declare it lost",
			node, load.partitionCount, load.checkpointCount, load.replicaCount, load.streamCount)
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
func (c *controller) deleteLeavingMembers(state *state.State) {
	getLoads := sync.OnceValue(func() map[model.NodeID]*nodeLoad { return countLoads(state) })
	for node, member := range state.Members {
		isReceiving := member.IsLive() && !c.nodes[node].status.HasClosedPorts
		if member.IsLeaving && !isReceiving && getLoads()[node].isEmpty() {
			deleteMember(state, node)
		}
	}
}

func declareLost(state *state.State, nodes []model.NodeID) error {
	if err := checkNodesKnown(state, nodes...); err != nil {
		return err
	}
	for _, node := range nodes {
		if state.Members[node] != nil {
			removeLostCopies(state, node)
			deleteMember(state, node)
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

func deleteMember(current *state.State, node model.NodeID) {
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

// checkNodesKnown accepts members and removed nodes, so that a repeated removal succeeds.
func checkNodesKnown(current *state.State, nodes ...model.NodeID) error {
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

// nodeLoad counts the work that the state assigns to one node.
type nodeLoad struct {
	partitionCount, checkpointCount, replicaCount, leaderCount, streamCount int
	// drainStreamCount is the part of streamCount that the node has opened while draining.
	drainStreamCount int
}

func (l *nodeLoad) isDrained() bool {
	return l.partitionCount+l.checkpointCount+l.replicaCount == 0 && l.streamCount == l.drainStreamCount
}

func (l *nodeLoad) isEmpty() bool { return l.isDrained() && l.streamCount == 0 }

// countLoads returns the load of every member.
func countLoads(state *state.State) map[model.NodeID]*nodeLoad {
	loads := make(map[model.NodeID]*nodeLoad, len(state.Members))
	getLoad := func(node model.NodeID) *nodeLoad {
		if loads[node] == nil {
			loads[node] = &nodeLoad{}
		}
		return loads[node]
	}
	for node := range state.Members {
		getLoad(node)
	}
	for _, assignment := range state.Partitions {
		getLoad(assignment.Owner).partitionCount++
		if state.Members[assignment.Successor].IsLive() {
			getLoad(assignment.Successor).partitionCount++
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
