package metadata

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// maxRemovedCount bounds State.Removed.
const maxRemovedCount = 1024

type registration struct {
	Member Member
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
	return s.waitForState(ctx, func(state *State) bool { return state.Members[node] == nil })
}

func (s *State) registerMember(request *registration) error {
	member := request.Member
	node := member.Process.Node
	if slices.Contains(s.Removed, member.getReplica()) {
		return ErrRemoved
	}
	if latest := resolveFormat(request.LatestFormat); latest < s.FormatVersion {
		return fmt.Errorf("the cluster has format version %d, but node %q supports versions up to %d",
			s.FormatVersion, node, latest)
	}
	if previous := s.Members[node]; previous != nil {
		if previous.Process == member.Process {
			return nil
		}
		if previous.Process.RunID != request.Replaces {
			return ErrSuperseded
		}
		member.IsDraining, member.IsLeaving = previous.IsDraining, previous.IsLeaving
		member.LastStreamBeforeDrain = previous.LastStreamBeforeDrain
		member.IsDown = s.Evictions[node] != nil
		if member.IncarnationID == 0 && member.Address == previous.Address { // A node of format version 5 does not set it.
			member.IncarnationID = previous.IncarnationID
		}
		for id := range s.Streams {
			s.setCopyConfirmed(id, node, false)
			s.resetTailHolder(id, node)
		}
	}
	s.Members[node] = &member
	return nil
}

func (s *State) setDraining(change *drainChange) error {
	if s.Members[change.Node] == nil {
		return newUnknownNodeError(change.Node)
	}
	remainingCount := 0
	var down []model.NodeID
	for node, member := range s.Members {
		switch {
		case node == change.Node || member.IsDraining:
		case member.IsDown:
			down = append(down, node)
		default:
			remainingCount++
		}
	}
	if change.IsDraining && remainingCount < groupSize {
		remedy := "add a node first"
		if len(down) > 0 {
			remedy += fmt.Sprintf(", or restart nodes %v, which are down", sortNodes(down))
		}
		return fmt.Errorf("draining node %q would leave %d nodes, and the minimum is %d: %s",
			change.Node, remainingCount, groupSize, remedy)
	}
	s.markDraining(change.Node, change.IsDraining)
	return nil
}

func (s *State) markDraining(node model.NodeID, isDraining bool) {
	if s.Members[node].IsDraining != isDraining {
		member := s.editMember(node)
		member.IsDraining, member.IsLeaving, member.LastStreamBeforeDrain = isDraining, false, s.LastStreamID
	}
}

func (s *State) removeDrainedNode(node model.NodeID) error {
	member := s.Members[node]
	if member == nil {
		return s.checkNodesKnown(node)
	}
	if member.isActive() {
		return fmt.Errorf("node %q is active: drain it first", node)
	}
	if load := s.countLoads()[node]; !load.isDrained() {
		return fmt.Errorf("node %q still holds %d partitions, %d checkpoints, %d Raft replicas and %d streams: "+
			"wait until it is drained, or declare it lost",
			node, load.partitionCount, load.checkpointCount, load.replicaCount, load.streamCount)
	}
	remaining := slices.DeleteFunc(s.listMembers(), func(other *Member) bool { return other == member || other.IsLeaving })
	if len(remaining) < groupSize && !member.IsLeaving {
		return fmt.Errorf("removing node %q would leave %d nodes, and the minimum is %d: undrain it, or add a node first",
			node, len(remaining), groupSize)
	}
	member = s.editMember(node)
	member.IsDraining, member.IsLeaving = true, true
	return nil
}

// deleteLeavingMembers completes the removal of the nodes that hold nothing and have closed their ports.
func (c *controller) deleteLeavingMembers(state *State) {
	countLoads := sync.OnceValue(state.countLoads)
	for node, member := range state.Members {
		isReceiving := member.isLive() && !c.nodes[node].status.HasClosedPorts
		if member.IsLeaving && !isReceiving && countLoads()[node].isEmpty() {
			state.deleteMember(node)
		}
	}
}

func (s *State) declareLost(nodes []model.NodeID) error {
	if err := s.checkNodesKnown(nodes...); err != nil {
		return err
	}
	for _, node := range nodes {
		if s.Members[node] != nil {
			s.removeLostCopies(node)
			s.deleteMember(node)
		}
	}
	for _, group := range s.Shards {
		if len(group.Voters) == 0 && len(group.Founders) > 0 {
			// The shard restarts empty, without the records of any earlier bucket.
			s.Losses = []model.TimeRange{{From: s.Settings.Origin, To: s.Time.Add(s.Settings.EpochLength)}}
		}
	}
	return nil
}

func (s *State) deleteMember(node model.NodeID) {
	s.Removed = append(slices.Clip(s.Removed), s.Members[node].getReplica())
	s.Removed = s.Removed[max(0, len(s.Removed)-maxRemovedCount):]
	delete(s.Members, node)
	delete(s.Evictions, node)
	s.removeCheckpointCopies(node)
	for _, group := range s.iterateGroups {
		group.Desired, group.Voters = excludeNode(group.Desired, node), excludeNode(group.Voters, node)
		if group.Leader == node {
			group.Leader = ""
		}
	}
}

// checkNodesKnown accepts members and removed nodes, so that a repeated removal succeeds.
func (s *State) checkNodesKnown(nodes ...model.NodeID) error {
	for _, node := range nodes {
		if s.Members[node] == nil && !slices.ContainsFunc(s.Removed, func(r Replica) bool { return r.Node == node }) {
			return newUnknownNodeError(node)
		}
	}
	return nil
}

func newUnknownNodeError(node model.NodeID) error {
	return fmt.Errorf("node %q is not a member of the cluster", node)
}

// excludeNode returns a copy of nodes without excluded.
func excludeNode(nodes []model.NodeID, excluded model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return node == excluded })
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
func (s *State) countLoads() map[model.NodeID]*nodeLoad {
	loads := make(map[model.NodeID]*nodeLoad, len(s.Members))
	getLoad := func(node model.NodeID) *nodeLoad {
		if loads[node] == nil {
			loads[node] = &nodeLoad{}
		}
		return loads[node]
	}
	for node := range s.Members {
		getLoad(node)
	}
	for _, assignment := range s.Partitions {
		getLoad(assignment.Owner).partitionCount++
		if s.Members[assignment.Successor].isLive() {
			getLoad(assignment.Successor).partitionCount++
		}
	}
	for _, copies := range s.Checkpoints {
		for _, node := range copies.Holders {
			getLoad(node).checkpointCount++
		}
	}
	for _, group := range s.iterateGroups {
		getLoad(group.Leader).leaderCount++
		for _, node := range group.listNodes() {
			getLoad(node).replicaCount++
		}
	}
	for _, stream := range s.Streams {
		for _, streamCopy := range stream.Copies {
			getLoad(streamCopy.Node).streamCount++
			holder := s.Members[streamCopy.Node]
			if holder.IsDraining && stream.Writer.Node == streamCopy.Node && stream.ID > holder.LastStreamBeforeDrain {
				getLoad(streamCopy.Node).drainStreamCount++
			}
		}
	}
	return loads
}

// sortNodes returns a sorted copy of nodes.
func sortNodes(nodes []model.NodeID) []model.NodeID { return slices.Sorted(slices.Values(nodes)) }
