package control

import (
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

// countUnreachableReports returns for each member the number of live peers that cannot reach it.
func (c *Controller) countUnreachableReports(state *state.State) map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for id, node := range c.nodes {
		for _, peer := range node.unreachablePeers {
			if state.IsLive(id) {
				counts[peer]++
			}
		}
	}
	return counts
}

// listCutOffNodes returns the value of ClusterStatus.CutOffNodes.
func (c *Controller) listCutOffNodes(current *state.State) (nodes []model.NodeID) {
	counts, highestCount := map[string]int{}, 1
	for id, node := range c.nodes {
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
