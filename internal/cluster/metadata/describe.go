package metadata

import (
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

const (
	// maxObstacleCount bounds ClusterStatus.WaitingFor.
	maxObstacleCount = 20
	// lagTolerance is the lag beyond getNormalLag at which a cluster has caught up.
	lagTolerance = 2 * time.Second
)

func (c *controller) describeCluster(state *State, now time.Duration) *ClusterStatus {
	status := &ClusterStatus{
		Refusal: state.Refusal, DecisionLag: state.getLag(state.CompleteCursor),
		DegradedStreamCount: countDegradedStreams(state), DegradedGroupCount: c.countDegradedGroups(state, now),
		CutOffNodes: c.listCutOffNodes(state), SlowestStage: c.findSlowestStage(state, now),
	}
	status.ColocatedGroupCount = countColocatedGroups(state)
	holders := newHolderPool(state)
	status.ColocatedStreamCount = c.countColocatedStreams(state, holders) + c.countColocatedCheckpoints(state, holders)
	status.IsStoreFull = slices.ContainsFunc(state.Shards, c.isStoreFull)
	degradedCount, obstacles := c.describeCheckpoints(state)
	status.DegradedStreamCount += degradedCount
	shardObstacles, leaderlessGroups := c.listShardObstacles(state, now)
	status.LeaderlessGroups = leaderlessGroups
	obstacles = slices.Concat(obstacles, shardObstacles, listStreamObstacles(state))
	loads := state.countLoads()
	for _, member := range state.listMembers() {
		node, load := c.observeNode(member.Process, now), loads[member.Process.Node]
		described := MemberStatus{
			Member: *member, Status: node.status,
			ClockSkew:      node.clockSkew,
			PartitionCount: load.partitionCount, ReplicaCount: load.replicaCount, LeaderCount: load.leaderCount,
			StreamCount: load.streamCount, IsDrained: member.IsDraining && load.isDrained(),
			LatestFormat: c.getAnnouncedFormat(state, member),
		}
		described.Status.Partitions, described.Status.Checkpoints, described.Status.Shards = nil, nil, nil
		described.Status.Usage, described.Status.ExpiredBefore, described.Status.StreamEnds = nil, nil, nil
		if fault := node.faults.getFault(now); fault == FaultCrashLoop || c.isReporting(node, now) {
			described.Fault = fault
		}
		status.Nodes = append(status.Nodes, described)
		// In a large cluster, some node is cancelling a hedged block at any time.
		if node.status.LacksStandby && member.isActive() && len(state.Members) <= promptClusterSize {
			status.DegradedStreamCount = max(status.DegradedStreamCount, 1)
		}
		if load.partitionCount > 0 && c.isSuspended(member, now) {
			obstacles = append(obstacles, fmt.Sprintf("partitions are moving off stalled node %q", member.Process.Node))
		}
	}
	slices.Sort(obstacles)
	obstacles = slices.Compact(obstacles)
	if excess := len(obstacles) - maxObstacleCount; excess > 0 {
		obstacles = append(obstacles[:maxObstacleCount], fmt.Sprintf("%d more failures are not listed", excess))
	}
	status.WaitingFor, status.IsCatchingUp = obstacles, c.isCatchingUp(state, now)
	return status
}

func (c *controller) isCatchingUp(state *State, now time.Duration) bool {
	for index, assignment := range state.Partitions {
		progress, _ := c.findProgress(assignment.Owner, model.Partition(index))
		replayLag := state.Time.Sub(state.Settings.GetEpochStart(progress.Epoch)) - getNormalLag(state)
		if replayLag > lagTolerance || state.Members[assignment.Successor].isLive() {
			return true
		}
	}
	isPlacementPending := now-c.lastJoinAt < 2*state.Settings.EpochLength
	return isPlacementPending || state.GetExcessLag() > lagTolerance
}

// listShardObstacles also returns ClusterStatus.LeaderlessGroups.
func (c *controller) listShardObstacles(
	state *State, now time.Duration,
) (obstacles []string, leaderlessGroups []consensus.GroupID) {
	for shard, group := range state.Shards {
		id := consensus.GetShardGroup(model.Shard(shard))
		observed, isObserved := c.groups[id]
		if len(group.Founders) == 0 {
			obstacles = append(obstacles, fmt.Sprintf("the shards are not placed yet: %d of %d nodes have joined",
				len(state.Members), state.ExpectedNodeCount))
		} else if !isObserved || now-observed.reportedAt > downTimeout {
			obstacles = append(obstacles, fmt.Sprintf("shard %d has no leader among nodes %q", shard, group.Voters))
			if !slices.ContainsFunc(group.Voters, func(node model.NodeID) bool { return !state.IsLive(node) }) {
				leaderlessGroups = append(leaderlessGroups, id)
			}
		}
	}
	return obstacles, leaderlessGroups
}

// listStreamObstacles describes the streams that no live node can serve or seal.
func listStreamObstacles(state *State) []string {
	var obstacles []string
	for _, stream := range state.Streams {
		var downNodes []model.NodeID
		isAvailable := false
		for _, streamCopy := range stream.Copies {
			member := state.Members[streamCopy.Node]
			if member.IsDown {
				downNodes = append(downNodes, streamCopy.Node)
			} else if streamCopy.IsConfirmed || stream.isCopyOriginal(streamCopy, member) {
				isAvailable = true
			}
		}
		if !isAvailable && len(downNodes) > 0 {
			obstacles = append(obstacles, fmt.Sprintf(
				"streams have no complete copy outside down nodes %q: restart them or declare them lost",
				sortNodes(downNodes)))
		} else if state.isTailOverdue(stream) {
			obstacles = append(obstacles, fmt.Sprintf(
				"the last requests that node %q sent to node %q have no second copy yet",
				stream.Writer.Node, stream.Follower.Node))
		}
	}
	return obstacles
}

// isCopyComplete reports whether streamCopy is known to have every acknowledged request of stream.
func (s *State) isCopyComplete(stream *Stream, streamCopy Copy) bool {
	return streamCopy.IsConfirmed || stream.isCopyOriginal(streamCopy, s.Members[streamCopy.Node])
}

// isCopyOriginal reports whether the process of holder has written streamCopy, and no sign shows that it was dropped.
func (s *Stream) isCopyOriginal(streamCopy Copy, holder *Member) bool {
	wasDropped := streamCopy.WasDropped || s.FindCopy(streamCopy.Node) >= streamCopyCount
	return !wasDropped && (holder.Process == s.Writer || holder.Process == s.Follower)
}

// countDegradedStreams includes the standby streams that are not open yet.
func countDegradedStreams(state *State) (degradedCount int) {
	openCounts := map[model.Process]int{}
	for _, stream := range state.Streams {
		if !stream.IsSealed {
			openCounts[stream.Writer]++
		}
		if state.LacksCopy(stream) {
			degradedCount++
		}
	}
	for _, member := range state.Members {
		if member.isActive() && openCounts[member.Process] == 1 {
			degradedCount++
		}
	}
	return degradedCount
}

func (c *controller) countDegradedGroups(state *State, now time.Duration) (degradedCount int) {
	isUnverified := func(id model.NodeID) bool { return c.nodes[id] == nil || now < c.nodes[id].unverifiedUntil }
	for id, group := range state.iterateGroups {
		observed := c.groups[id]
		// The group's leader may not have received a new placement yet.
		isSettled := observed.IsSettled && slices.Equal(sortNodes(observed.Voters), sortNodes(group.Desired))
		if !isSettled || len(observed.Voters) < groupSize || slices.ContainsFunc(observed.Voters, isUnverified) {
			degradedCount++
		}
	}
	return degradedCount
}

func countColocatedGroups(state *State) (count int) {
	if isColocated(state, &state.MetadataGroup, newCandidatePool(state, (*Member).isActive)) {
		count++
	}
	workers := newCandidatePool(state, state.isWorker)
	for index := range state.Shards {
		if isColocated(state, &state.Shards[index], workers) {
			count++
		}
	}
	return count
}

// isColocated reports whether moving one voter of group to a node of pool would separate it further from the others.
func isColocated(state *State, group *Group, pool *candidatePool) bool {
	return slices.ContainsFunc(state.lookUpMembers(group.Voters), func(voter *Member) bool {
		others := state.lookUpMembers(excludeNode(group.Voters, voter.Process.Node))
		best := pool.chooseCandidate(0, others)
		return best != nil && getOverlapCost(best.Member, others...) < getOverlapCost(voter, others...)
	})
}
