package metadata

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

// Fault is the reason for which a member that sends heartbeats cannot work. The values are part of the format.
type Fault string

// The faults.
const (
	FaultUnreachable        Fault = "unreachable"
	FaultCrashLoop          Fault = "crash_loop"
	FaultFlapping           Fault = "flapping"
	FaultSlowDisk           Fault = "slow_disk"
	FaultInvalidCertificate Fault = "invalid_certificate"
)

// Eviction keeps a member down although it sends heartbeats, also across its restarts and leader changes.
type Eviction struct{ Fault Fault }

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

// GetEvictionFault returns the fault for which node is evicted, or "".
func (s *State) GetEvictionFault(node model.NodeID) Fault {
	if eviction := s.Evictions[node]; eviction != nil {
		return eviction.Fault
	}
	return ""
}

// faultHistory describes the last fault of a node.
type faultHistory struct {
	last      Fault
	seenAt    time.Duration
	probation time.Duration
}

func (h *faultHistory) recordFault(fault Fault, now time.Duration) {
	if h.last == "" || now-h.seenAt > faultMemoryDuration {
		h.probation = minProbation
	} else if h.getFault(now) == "" {
		h.probation = min(2*h.probation, maxProbation)
	}
	h.last, h.seenAt = fault, now
}

// getFault returns "" after the probation.
func (h *faultHistory) getFault(now time.Duration) Fault {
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
func (c *controller) detectFaults(state *State, now time.Duration) {
	reportCounts, medians := c.countUnreachableReports(state), c.getMedianLatencies(now)
	isOverloaded, areSeveralSilent := c.isMajorityOverloaded(state, ""), c.getDownTimeout(now) > downTimeout
	for id, node := range c.nodes {
		evictedFor, isReported := state.GetEvictionFault(id), reportCounts[id] >= minReporterCount
		isUnreachable := node.reachability.checkUnreachable(isReported && !isOverloaded, node.lastSeenAt)
		hasSlowDisk := node.checkSlowDisk(state, medians, now)
		var fault Fault
		switch {
		case node.crashCount >= recurrenceCount && now-node.startedAt < minProbation:
			fault = FaultCrashLoop
		case now-node.lastSeenAt > recurrenceInterval:
		case !c.isReporting(node, now), evictedFor != "" && node.faults.last == "":
			fault = evictedFor
		case node.status.HasInvalidCertificate:
			fault = FaultInvalidCertificate
		case isUnreachable, isReported && evictedFor == FaultUnreachable:
			fault = FaultUnreachable
		case node.resumptionCount >= recurrenceCount && now-node.resumedAt < downTimeout && !areSeveralSilent:
			fault = FaultFlapping
		case hasSlowDisk:
			fault = FaultSlowDisk
		}
		if fault != "" {
			node.faults.recordFault(fault, now)
		}
	}
}

// isReporting reports whether node.status is current.
func (c *controller) isReporting(node *observedNode, now time.Duration) bool {
	return node.hasReported && !node.isStopped && now-node.lastSeenAt <= downTimeout+c.searchTime
}

// updateEvictions sets state.Evictions. hasFailed holds the members that are down even without an eviction.
func (c *controller) updateEvictions(state *State, hasFailed map[model.NodeID]bool, now time.Duration) {
	c.detectFaults(state, now)
	evicted := c.selectEvictions(state, hasFailed, now)
	maps.DeleteFunc(state.Evictions, func(id model.NodeID, _ *Eviction) bool { return !slices.Contains(evicted, id) })
	for _, id := range evicted {
		if fault := c.nodes[id].faults.last; fault != state.GetEvictionFault(id) {
			c.logger.Warn("evicting a member that cannot work", "member", id, "fault", fault)
			state.Evictions[id] = &Eviction{Fault: fault}
			c.endSuspensions()
		}
	}
}

// selectEvictions returns the faulty members that the cluster can do without.
func (c *controller) selectEvictions(
	state *State, hasFailed map[model.NodeID]bool, now time.Duration,
) (evicted []model.NodeID) {
	var faulty []model.NodeID
	healthyCount, availableCount := 0, len(state.Members)-len(hasFailed)
	for id, node := range c.nodes {
		isFaulty, isEvicted, faultAge := node.faults.getFault(now) != "", state.Evictions[id] != nil, now-node.faults.seenAt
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
	memberCount := state.countRelevantMembers()
	if len(faulty) == 0 || 2*healthyCount <= memberCount {
		return nil
	}
	// A current fault precedes a probation, and an evicted member precedes the others.
	slices.SortFunc(faulty, func(a, b model.NodeID) int {
		return cmp.Or(cmp.Compare(c.nodes[b].faults.seenAt, c.nodes[a].faults.seenAt),
			cmp.Compare(state.GetEvictionFault(b), state.GetEvictionFault(a)), cmp.Compare(a, b))
	})
	domains := state.findFailureDomains()
	for _, id := range faulty {
		remainingCount := availableCount
		if !hasFailed[id] {
			remainingCount--
		}
		isNeeded := 2*remainingCount <= memberCount || c.nodes[id].faults.last == FaultSlowDisk &&
			needsSlowDisk(memberCount, remainingCount+len(domains.selectColocated(evicted, id)))
		if !isNeeded && domains.countFaults(append(evicted, id)) <= getMaxSuspendedCount(state) {
			evicted, availableCount = append(evicted, id), remainingCount
		}
	}
	return evicted
}

// countRelevantMembers omits the members that have failed and vote in no Raft group, so that those which are never
// removed do not use up the tolerance for faults.
func (s *State) countRelevantMembers() (count int) {
	isVoter := map[model.NodeID]bool{}
	for _, group := range s.iterateGroups {
		for _, node := range group.Voters {
			isVoter[node] = true
		}
	}
	for node, member := range s.Members {
		if !member.IsDown || s.Evictions[node] != nil || isVoter[node] {
			count++
		}
	}
	return count
}

// isFaulty is also true for a member that cannot be evicted.
func (c *controller) isFaulty(member *Member, now time.Duration) bool {
	return c.nodes[member.Process.Node].faults.getFault(now) != ""
}
