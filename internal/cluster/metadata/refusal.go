package metadata

import (
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// Above a GetExcessLag of maxExcessLag, the cluster refuses every request. Nodes that lack CPU time refuse
	// earlier by themselves, because a lag leaves less of it for requests.
	maxExcessLag = 35 * time.Second
	// Refusal lasts until resumeExcessLag. Unlike a partial refusal, it tears traces only at its two ends.
	resumeExcessLag = 15 * time.Second

	assemblyLagReason = "trace assembly is too far behind"
	storingLagReason  = "storing representatives is too far behind"

	// minRefusalDuration is how long refusal continues after a budget was full.
	minRefusalDuration = 2 * time.Second
	// Above maxCompleteBacklog, complete flows are stored alone. It is below maxExcessLag, so that incomplete shapes
	// cause no refusal, and above the backlog of a steady overload, because deferred shapes retain streams.
	maxCompleteBacklog = 30 * time.Second
)

// getLag returns the time since the close of a window that opened at cursor.
func (s *State) getLag(cursor model.Time) time.Duration {
	return max(0, s.Time.Sub(cursor)-s.Settings.Window)
}

// GetExcessLag returns the decision lag beyond that of a cluster that keeps up.
func (s *State) GetExcessLag() time.Duration {
	return max(0, s.getLag(s.CompleteCursor)-getNormalLag(s))
}

func (c *controller) updateRefusal(state *State, now time.Duration) {
	state.DefersIncompleteShapes = state.Reported.Sub(state.CompleteCursor) > maxCompleteBacklog
	reason := findExcessiveLag(state)
	if fullBudget := c.findFullBudget(state); fullBudget != "" {
		reason, c.lastFullBudgetAt = fullBudget, now
	} else if now-c.lastFullBudgetAt < minRefusalDuration {
		return
	}
	if reason != state.Refusal {
		c.logger.Info("cluster-wide refusal changed", "is_refusing", reason != "", "reason", reason)
	}
	state.Refusal = reason
}

// findFullBudget returns the reason for refusal if a byte budget is exhausted, or "".
func (c *controller) findFullBudget(state *State) string {
	if slices.ContainsFunc(state.Shards, c.isStoreFull) {
		return "the store is at its byte budget"
	}
	var fullNode model.NodeID
	for id, node := range c.nodes {
		if node.status.IsAssemblyFull && state.Members[id].isLive() {
			fullNode = max(fullNode, id)
		}
	}
	if fullNode != "" {
		return fmt.Sprintf("assembly on node %q is at its memory budget", fullNode)
	}
	return ""
}

// findExcessiveLag returns the reason for refusal if decisions are too far behind, or "".
// It ignores State.Cursor, which includes incomplete shapes: refusal tears traces and so creates more of them.
func findExcessiveLag(state *State) string {
	limit := maxExcessLag
	if state.Refusal == assemblyLagReason || state.Refusal == storingLagReason {
		limit = resumeExcessLag
	}
	switch lag := state.GetExcessLag(); {
	case lag <= limit:
		return ""
	case state.Reported.Sub(state.CompleteCursor) > lag/2:
		return storingLagReason
	}
	return assemblyLagReason
}
