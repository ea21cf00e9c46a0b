package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// A member counts as faulty for a probation after its fault was last seen. The probation doubles with each fault
	// within faultMemoryDuration of the previous one, because every eviction marks records as partial.
	minProbation        = 5 * time.Second
	maxProbation        = 40 * time.Second
	faultMemoryDuration = 10 * time.Minute

	// Crashes or silences are a fault after recurrenceCount of them, each within recurrenceInterval of the previous one.
	recurrenceCount    = 3
	recurrenceInterval = time.Minute
)

// faultHistory describes the last fault of a node.
type faultHistory struct {
	last      state.Fault
	seenAt    time.Duration
	probation time.Duration
}

func (h *faultHistory) recordFault(fault state.Fault, now time.Duration) {
	if h.last == "" || now-h.seenAt > faultMemoryDuration {
		h.probation = minProbation
	} else if h.getFault(now) == "" {
		h.probation = min(2*h.probation, maxProbation)
	}
	h.last, h.seenAt = fault, now
}

// getFault returns "" after the probation.
func (h *faultHistory) getFault(now time.Duration) state.Fault {
	if now-h.seenAt < h.probation {
		return h.last
	}
	return ""
}

// countCrashes returns the crashCount of the process that replaces n. A graceful stop is no crash, unless the process
// never started its pipeline.
func (n *observedNode) countCrashes(now time.Duration) int {
	switch {
	case n.isStopped && n.status.Usage != nil:
		return 0
	case now-n.startedAt > recurrenceInterval:
		return 1
	}
	return n.crashCount + 1
}

// detectFaults updates the fault history of every member.
func (c *Controller) detectFaults(current *state.State, now time.Duration) {
	reportCounts, medians := c.nodes.countUnreachableReports(current), c.getMedianLatencies(now)
	isOverloaded := c.nodes.isMajorityOverloaded(current, "")
	areSeveralSilent := c.nodes.getDownTimeout(now) > state.DownTimeout
	for id, node := range c.nodes {
		evictedFor, isReported := current.GetEvictionFault(id), reportCounts[id] >= minReporterCount
		isUnreachable := node.reachability.checkUnreachable(isReported && !isOverloaded, node.lastSeenAt)
		hasSlowDisk := node.checkSlowDisk(current, medians, now)
		var fault state.Fault
		switch {
		case node.crashCount >= recurrenceCount && now-node.startedAt < minProbation:
			fault = state.FaultCrashLoop
		case now-node.lastSeenAt > recurrenceInterval:
		case !c.isReporting(node, now), evictedFor != "" && node.faults.last == "":
			fault = evictedFor
		case node.status.HasInvalidCertificate:
			fault = state.FaultInvalidCertificate
		case isUnreachable, isReported && evictedFor == state.FaultUnreachable:
			fault = state.FaultUnreachable
		case node.resumptionCount >= recurrenceCount && now-node.resumedAt < state.DownTimeout && !areSeveralSilent:
			fault = state.FaultFlapping
		case hasSlowDisk:
			fault = state.FaultSlowDisk
		}
		if fault != "" {
			node.faults.recordFault(fault, now)
		}
	}
}

// isReporting reports whether node.status is current.
func (c *Controller) isReporting(node *observedNode, now time.Duration) bool {
	return node.hasReported && !node.isStopped && now-node.lastSeenAt <= state.DownTimeout+c.searchTime
}

// updateEvictions sets state.Evictions. hasFailed holds the members that are down even without an eviction.
func (c *Controller) updateEvictions(current *state.State, hasFailed map[model.NodeID]bool, now time.Duration) {
	c.detectFaults(current, now)
	evicted := c.selectEvictions(current, hasFailed, now)
	maps.DeleteFunc(current.Evictions, func(id model.NodeID, _ *state.Eviction) bool {
		return !slices.Contains(evicted, id)
	})
	for _, id := range evicted {
		if fault := c.nodes[id].faults.last; fault != current.GetEvictionFault(id) {
			c.logger.Warn("evicting a member that cannot work", "member", id, "fault", fault)
			current.Evictions[id] = &state.Eviction{Fault: fault}
			c.endSuspensions()
		}
	}
}

// selectEvictions returns the faulty members that the cluster can do without.
func (c *Controller) selectEvictions(
	current *state.State, hasFailed map[model.NodeID]bool, now time.Duration,
) (evicted []model.NodeID) {
	var faulty []model.NodeID
	healthyCount, availableCount := 0, len(current.Members)-len(hasFailed)
	for id, node := range c.nodes {
		isFaulty, isEvicted, faultAge := node.faults.getFault(now) != "", current.Evictions[id] != nil, now-node.faults.seenAt
		// A probation only extends an eviction.
		if isFaulty && (faultAge == 0 || isEvicted) {
			faulty = append(faulty, id)
		}
		// A common cause ends at a different time on each member, so the first to recover must not outvote the last.
		hasRecovered := faultAge >= minProbation || isEvicted && faultAge > 0
		if !hasFailed[id] && (!isFaulty || hasRecovered) {
			healthyCount++
		}
	}
	memberCount := countRelevantMembers(current)
	if len(faulty) == 0 || 2*healthyCount <= memberCount {
		return nil
	}
	// A current fault precedes a probation, and an evicted member precedes the others.
	slices.SortFunc(faulty, func(a, b model.NodeID) int {
		return cmp.Or(cmp.Compare(c.nodes[b].faults.seenAt, c.nodes[a].faults.seenAt),
			cmp.Compare(current.GetEvictionFault(b), current.GetEvictionFault(a)), cmp.Compare(a, b))
	})
	domains := current.FindFailureDomains()
	for _, id := range faulty {
		remainingCount := availableCount
		if !hasFailed[id] {
			remainingCount--
		}
		isNeeded := 2*remainingCount <= memberCount || c.nodes[id].faults.last == state.FaultSlowDisk &&
			needsSlowDisk(memberCount, remainingCount+len(domains.SelectColocated(evicted, id)))
		if !isNeeded && domains.CountFaults(append(evicted, id)) <= getMaxSuspendedCount(len(current.Members)) {
			evicted, availableCount = append(evicted, id), remainingCount
		}
	}
	return evicted
}

// countRelevantMembers omits the members that have failed and vote in no Raft group, so that those which are never
// removed do not use up the tolerance for faults.
func countRelevantMembers(state *state.State) (count int) {
	isVoter := map[model.NodeID]bool{}
	for _, group := range state.IterateGroups {
		for _, node := range group.Voters {
			isVoter[node] = true
		}
	}
	for node, member := range state.Members {
		if !member.IsDown || state.Evictions[node] != nil || isVoter[node] {
			count++
		}
	}
	return count
}

// isFaulty is also true for a member that cannot be evicted.
func (o observedNodes) isFaulty(member *state.Member, now time.Duration) bool {
	return o[member.Process.Node].faults.getFault(now) != ""
}
