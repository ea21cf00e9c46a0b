package control

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// minReporterCount is the number of peers that must report a member as unreachable.
const minReporterCount = 2

// UnreachableTimeout is how long they must do so, while the member sends heartbeats, until it has FaultUnreachable.
// The reports from a pause or a restart end sooner.
const UnreachableTimeout = 8 * time.Second

// reachabilityObserver accumulates the time for which a process has sent heartbeats while its peers could not reach it.
type reachabilityObserver struct {
	unreachableDuration time.Duration
	countedUntil        time.Duration
}

// checkUnreachable reports whether the process has FaultUnreachable. Successful probes reduce the time only gradually,
// because some succeed on a lossy link.
func (o *reachabilityObserver) checkUnreachable(isReported bool, lastSeenAt time.Duration) bool {
	elapsed := min(lastSeenAt-o.countedUntil, state.LeaderCallTimeout)
	o.countedUntil = lastSeenAt
	if !isReported {
		elapsed = -elapsed
	}
	o.unreachableDuration = min(max(o.unreachableDuration+elapsed, 0), UnreachableTimeout)
	return isReported && o.unreachableDuration == UnreachableTimeout
}

// countUnreachableReports returns for each member the number of live peers that cannot reach it. It omits a report
// across a link between zones that other pairs of members avoid too, because a detour then cures the fault.
func (o observedNodes) countUnreachableReports(current *state.State) map[model.NodeID]int {
	counts, detours := map[model.NodeID]int{}, o.groupDetoursByLink(current)
	for id, node := range o {
		for _, peer := range node.unreachablePeers {
			reporter, reported := current.Members[id], current.Members[peer]
			if !reporter.IsLive() || reported == nil {
				continue
			}
			isUnrelated := func(ends memberPair) bool { return ends[0] != reported && ends[1] != reported }
			if !slices.ContainsFunc(detours[memberPair{reporter, reported}.getZoneLink()], isUnrelated) {
				counts[peer]++
			}
		}
	}
	return counts
}

type memberPair [2]*state.Member

// zoneLink is two zones, in ascending order.
type zoneLink [2]string

func (p memberPair) getZoneLink() zoneLink {
	return zoneLink{min(p[0].Zone, p[1].Zone), max(p[0].Zone, p[1].Zone)}
}

// groupDetoursByLink returns the ends of the detours between live members of different zones.
func (o observedNodes) groupDetoursByLink(current *state.State) map[zoneLink][]memberPair {
	callers := map[string][]*state.Member{}
	for id, node := range o {
		for _, address := range node.detours {
			callers[address] = append(callers[address], current.Members[id])
		}
	}
	detours := map[zoneLink][]memberPair{}
	for _, peer := range current.Members {
		for _, caller := range callers[peer.Address] {
			if ends := (memberPair{caller, peer}); caller.IsLive() && peer.IsLive() && caller.Zone != peer.Zone {
				detours[ends.getZoneLink()] = append(detours[ends.getZoneLink()], ends)
			}
		}
	}
	return detours
}

// listCutOffNodes returns the value of ClusterStatus.CutOffNodes.
func (o observedNodes) listCutOffNodes(current *state.State) (nodes []model.NodeID) {
	counts, highestCount := map[string]int{}, 1
	for id, node := range o {
		if member := current.Members[id]; member.IsLive() {
			for _, address := range node.detours {
				counts[address]++
				counts[member.Address]++
				highestCount = max(highestCount, counts[address], counts[member.Address])
			}
		}
	}
	for id, member := range current.Members {
		if counts[member.Address] == highestCount {
			nodes = append(nodes, id)
		}
	}
	return state.SortNodes(nodes)
}
