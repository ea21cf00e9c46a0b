package control

import (
	"cmp"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// getFailureDomains caches its result, because one control step can need it for most nodes of a large cluster.
func (c *Controller) getFailureDomains(state *state.State) state.FailureDomains {
	if c.domainsState != state {
		c.domains, c.domainsState = state.FindFailureDomains(), state
	}
	return c.domains
}

const (
	// assemblyStallTimeout and materializerStallTimeout are how long work may make no progress while
	// the same work on other nodes is ahead.
	assemblyStallTimeout     = 10 * time.Second
	materializerStallTimeout = 20 * time.Second
	// stallStepCount is the number of frontier steps that work may miss in addition.
	stallStepCount = 4
	// suspensionDuration is how long a stalled node is given no partitions and no shard leadership.
	suspensionDuration = time.Minute
	// One machine in suspensionDivisor may be suspended at a time, so that overload does not concentrate
	// the work on fewer nodes.
	suspensionDivisor = 10
	// maxSuspendedCount also limits them, because each moved partition is replayed from every member.
	maxSuspendedCount = 4
)

// stallDetector measures for how long a position has been behind without changing.
type stallDetector struct {
	position  int64
	changedAt time.Duration
}

func (d *stallDetector) measureStall(position int64, isBehind bool, now time.Duration) time.Duration {
	if position != d.position || !isBehind || d.changedAt == 0 {
		d.position, d.changedAt = position, now
	}
	return now - d.changedAt
}

// hasStallTimedOut reports whether stall has exceeded timeout. It allows for the long frontier steps of a large
// cluster, between which nothing advances.
func hasStallTimedOut(state *state.State, stall, timeout time.Duration) bool {
	return stall > timeout+stallStepCount*time.Duration(state.GetFrontierStep()-1)*state.Settings.EpochLength
}

// suspendStalledNodes suspends the nodes that send heartbeats but make no progress. That others are
// ahead shows that the inputs are available.
func (c *Controller) suspendStalledNodes(current *state.State, now time.Duration) {
	c.suspendStalledAssemblers(current, now)
	var newest model.Time
	for _, shard := range c.shards {
		newest = max(newest, shard.CompleteCursor)
	}
	for index, group := range current.Shards {
		shard := c.observeShard(model.Shard(index))
		// A backlog on every shard is overload, to which moving work would only add replays.
		isOverloaded := shard.Reported.Sub(newest) > state.GetNormalLag(current) || c.nodes.isStoreFull(group)
		isBehind := !isOverloaded && shard.CompleteCursor < min(newest, shard.Reported)
		stall := shard.materializer.measureStall(int64(shard.CompleteCursor), isBehind, now)
		if hasStallTimedOut(current, stall, materializerStallTimeout) {
			shard.materializer.changedAt = now
			c.suspendNode(current, group.Leader, "materializer", now)
		}
	}
}

// assemblerPosition is the progress of a node's slowest partition, and that of the partition to compare it with.
type assemblerPosition struct {
	state.PartitionProgress
	newest model.Time
}

// listAssemblerPositions compares a moving partition only with other moving ones, if several nodes own those. The
// replay of a takeover needs summaries that the holders must first derive, whereas the other partitions have read them.
func (o observedNodes) listAssemblerPositions(current *state.State) map[model.NodeID]assemblerPosition {
	positions, movingOwners := map[model.NodeID]assemblerPosition{}, map[model.NodeID]bool{}
	var newest, newestMoving model.Time
	for index, assignment := range current.Partitions {
		progress, _ := o.findProgress(assignment.Owner, model.Partition(index))
		progress.Partition, newest = model.Partition(index), max(newest, progress.Reported)
		if current.IsMoving(progress.Partition) {
			movingOwners[assignment.Owner], newestMoving = true, max(newestMoving, progress.Reported)
		}
		known, isKnown := positions[assignment.Owner]
		order := cmp.Or(cmp.Compare(progress.Reported, known.Reported), cmp.Compare(progress.Epoch, known.Epoch))
		if !isKnown || order < 0 || order == 0 && current.IsMoving(known.Partition) {
			positions[assignment.Owner] = assemblerPosition{PartitionProgress: progress}
		}
	}
	for id, position := range positions {
		position.newest = newest
		if current.IsMoving(position.Partition) && len(movingOwners) > 1 {
			position.newest = newestMoving
		}
		positions[id] = position
	}
	return positions
}

func (c *Controller) suspendStalledAssemblers(current *state.State, now time.Duration) {
	positions := c.nodes.listAssemblerPositions(current)
	// Reports wait for disk space on whichever node they come from.
	mayLackSpace := slices.ContainsFunc(current.Shards, c.nodes.isStoreFull)
	for id, node := range c.nodes {
		progress, isOwner := positions[id]
		isBehind := isOwner && progress.Reported < progress.newest && !mayLackSpace
		position := int64(progress.Epoch) + int64(progress.Reported)
		if progress.Epoch+2*current.GetFrontierStep() >= current.Frontier {
			// The node has read its input, so only delivered reports count as progress.
			position = int64(progress.Reported)
		}
		if hasStallTimedOut(current, node.assembly.measureStall(position, isBehind, now), assemblyStallTimeout) {
			c.suspendNode(current, id, "assembly", now)
		}
	}
}

func (c *Controller) suspendNode(current *state.State, id model.NodeID, stage string, now time.Duration) {
	if member := current.Members[id]; !member.IsLive() || c.nodes.isSuspended(member, now) {
		return
	}
	isSuspended := func(member *state.Member) bool { return member.IsLive() && c.nodes.isSuspended(member, now) }
	// Overloaded nodes have no time for a replay.
	if !c.nodes.isMajorityOverloaded(current, id) && c.mayReduceWork(current, id, isSuspended) {
		c.logger.Warn("moving work off a member that makes no progress", "member", id, "stage", stage)
		c.nodes[id].suspendedUntil = now + suspensionDuration
	}
}

// mayReduceWork reports whether node and the members with isReduced are on few enough of the machines.
func (c *Controller) mayReduceWork(current *state.State, node model.NodeID, isReduced func(*state.Member) bool) bool {
	domains := c.getFailureDomains(current)
	machines, reduced := map[state.FailureDomain]bool{}, map[state.FailureDomain]bool{domains.Smallest[node]: true}
	for id, member := range current.Members {
		machines[domains.Smallest[id]] = true
		if isReduced(member) {
			reduced[domains.Smallest[id]] = true
		}
	}
	return len(reduced) <= getMaxSuspendedCount(len(machines))
}

func getMaxSuspendedCount(totalCount int) int {
	return min(totalCount/suspensionDivisor+1, maxSuspendedCount)
}

// isMajorityOverloaded reports whether at least half of the members are overloaded, not counting excluded. If one
// node holds them up, they stop counting at GetRefusalLag.
func (o observedNodes) isMajorityOverloaded(state *state.State, excluded model.NodeID) bool {
	overloadedCount := 0
	for id, node := range o {
		if state.IsLive(id) && id != excluded && node.status.IsOverloaded {
			overloadedCount++
		}
	}
	return 2*overloadedCount >= countRelevantMembers(state)
}

// endSuspensions follows an eviction, because the suspended nodes have probably waited for the evicted one.
func (c *Controller) endSuspensions() {
	for _, node := range c.nodes {
		node.suspendedUntil, node.assembly = 0, stallDetector{}
	}
	for _, shard := range c.shards {
		shard.materializer = stallDetector{}
	}
}

func (o observedNodes) isSuspended(member *state.Member, now time.Duration) bool {
	return now < o[member.Process.Node].suspendedUntil
}
