package control

import (
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxObstacleCount bounds ClusterStatus.WaitingFor.
const maxObstacleCount = 20

// DescribeCluster returns the status of the cluster without its Time, Leader and SilentNodes.
func (c *Controller) DescribeCluster(current *state.State, now time.Duration) *state.ClusterStatus {
	status := &state.ClusterStatus{
		Refusal: current.Refusal, DecisionLag: current.GetLag(current.CompleteCursor),
		DegradedStreamCount: CountDegradedStreams(current), DegradedGroupCount: c.countDegradedGroups(current, now),
		CutOffNodes: c.nodes.listCutOffNodes(current), SlowestStage: c.findSlowestStage(current, now),
	}
	status.ColocatedGroupCount = countColocatedGroups(current)
	holders := newHolderPool(current)
	status.ColocatedStreamCount = c.countColocatedStreams(current, holders) + c.countColocatedCheckpoints(current, holders)
	status.IsStoreFull = slices.ContainsFunc(current.Shards, c.nodes.isStoreFull)
	degradedCount, obstacles := c.describeCheckpoints(current)
	status.DegradedStreamCount += degradedCount
	shardObstacles, leaderlessGroups := c.listShardObstacles(current, now)
	status.LeaderlessGroups = leaderlessGroups
	obstacles = slices.Concat(obstacles, shardObstacles, listStreamObstacles(current))
	loads := CountLoads(current)
	for _, member := range current.ListMembers() {
		node, load := c.observeNode(member.Process, now), loads[member.Process.Node]
		described := state.MemberStatus{
			Member: *member, Status: node.status,
			ClockSkew:      node.clockSkew,
			PartitionCount: load.PartitionCount, ReplicaCount: load.replicaCount, LeaderCount: load.leaderCount,
			StreamCount: load.streamCount, IsDrained: member.IsDraining && load.isDrained(),
			LatestFormat: c.getAnnouncedFormat(current, member),
		}
		described.Status.Partitions, described.Status.Checkpoints, described.Status.Shards = nil, nil, nil
		described.Status.Usage, described.Status.ExpiredBefore, described.Status.StreamEnds = nil, nil, nil
		if fault := node.faults.getFault(now); fault == state.FaultCrashLoop || c.isReporting(node, now) {
			described.Fault = fault
		}
		status.Nodes = append(status.Nodes, described)
		// In a large cluster, some node is cancelling a hedged block at any time.
		if node.status.LacksStandby && member.IsActive() && len(current.Members) <= PromptClusterSize {
			status.DegradedStreamCount = max(status.DegradedStreamCount, 1)
		}
		if load.PartitionCount > 0 && c.nodes.isSuspended(member, now) {
			obstacles = append(obstacles, fmt.Sprintf("partitions are moving off stalled node %q", member.Process.Node))
		}
	}
	slices.Sort(obstacles)
	obstacles = slices.Compact(obstacles)
	if excess := len(obstacles) - maxObstacleCount; excess > 0 {
		obstacles = append(obstacles[:maxObstacleCount], fmt.Sprintf("%d more failures are not listed", excess))
	}
	status.WaitingFor, status.IsCatchingUp = obstacles, c.isCatchingUp(current, now)
	return status
}

func (c *Controller) isCatchingUp(current *state.State, now time.Duration) bool {
	for index, assignment := range current.Partitions {
		progress, _ := c.nodes.findProgress(assignment.Owner, model.Partition(index))
		if isReplaying(current, progress) || current.Members[assignment.Successor].IsLive() {
			return true
		}
	}
	isPlacementPending := now-c.lastJoinAt < 2*current.Settings.EpochLength
	return isPlacementPending || current.GetExcessLag() > state.LagTolerance
}

// listShardObstacles also returns ClusterStatus.LeaderlessGroups.
func (c *Controller) listShardObstacles(
	current *state.State, now time.Duration,
) (obstacles []string, leaderlessGroups []consensus.GroupID) {
	for shard, group := range current.Shards {
		id := consensus.GetShardGroup(model.Shard(shard))
		observed, isObserved := c.groups[id]
		if len(group.Founders) == 0 {
			obstacles = append(obstacles, fmt.Sprintf("the shards are not placed yet: %d of %d nodes have joined",
				len(current.Members), current.ExpectedNodeCount))
		} else if !isObserved || now-observed.reportedAt > state.DownTimeout {
			obstacles = append(obstacles, fmt.Sprintf("shard %d has no leader among nodes %q", shard, group.Voters))
			if !slices.ContainsFunc(group.Voters, func(node model.NodeID) bool { return !current.IsLive(node) }) {
				leaderlessGroups = append(leaderlessGroups, id)
			}
		}
	}
	return obstacles, leaderlessGroups
}

// listStreamObstacles describes the streams that no live node can serve or seal.
func listStreamObstacles(current *state.State) []string {
	var obstacles []string
	for _, stream := range current.Streams {
		var downNodes []model.NodeID
		isAvailable := false
		for _, streamCopy := range stream.Copies {
			member := current.Members[streamCopy.Node]
			if member.IsDown {
				downNodes = append(downNodes, streamCopy.Node)
			} else if streamCopy.IsConfirmed || stream.IsCopyOriginal(streamCopy, member) {
				isAvailable = true
			}
		}
		if !isAvailable && len(downNodes) > 0 {
			obstacles = append(obstacles, fmt.Sprintf(
				"streams have no complete copy outside down nodes %q: restart them or declare them lost",
				state.SortNodes(downNodes)))
		} else if isTailOverdue(current, stream) {
			obstacles = append(obstacles, fmt.Sprintf(
				"the last requests that node %q sent to node %q have no second copy yet",
				stream.Writer.Node, stream.Follower.Node))
		}
	}
	return obstacles
}

// CountDegradedStreams includes the standby streams that are not open yet.
func CountDegradedStreams(state *state.State) (degradedCount int) {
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
		if member.IsActive() && openCounts[member.Process] == 1 {
			degradedCount++
		}
	}
	return degradedCount
}

func (c *Controller) countDegradedGroups(current *state.State, now time.Duration) (degradedCount int) {
	isUnverified := func(id model.NodeID) bool { return c.nodes[id] == nil || now < c.nodes[id].unverifiedUntil }
	for id, group := range current.IterateGroups {
		observed := c.groups[id]
		// The group's leader may not have received a new placement yet.
		isSettled := observed.IsSettled && slices.Equal(state.SortNodes(observed.Voters), state.SortNodes(group.Desired))
		if !isSettled || len(observed.Voters) < state.GroupSize || slices.ContainsFunc(observed.Voters, isUnverified) {
			degradedCount++
		}
	}
	return degradedCount
}

func countColocatedGroups(current *state.State) (count int) {
	if isColocated(current, &current.MetadataGroup, newCandidatePool(current, (*state.Member).IsActive)) {
		count++
	}
	workers := newCandidatePool(current, current.IsWorker)
	for index := range current.Shards {
		if isColocated(current, &current.Shards[index], workers) {
			count++
		}
	}
	return count
}

// isColocated reports whether moving one voter of group to a node of pool would separate it further from the others.
func isColocated(current *state.State, group *state.Group, pool *candidatePool) bool {
	return slices.ContainsFunc(current.LookUpMembers(group.Voters), func(voter *state.Member) bool {
		others := current.LookUpMembers(state.ExcludeNode(group.Voters, voter.Process.Node))
		best := pool.chooseCandidate(0, others)
		return best != nil && state.GetOverlapCost(best.Member, others...) < state.GetOverlapCost(voter, others...)
	})
}
