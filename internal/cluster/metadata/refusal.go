package metadata

import (
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	assemblyLagReason = "trace assembly is too far behind"
	storingLagReason  = "storing representatives is too far behind"

	// minRefusalDuration is how long refusal continues after a budget was full.
	minRefusalDuration = 2 * time.Second
)

// getLag returns the time since the close of a window that opened at cursor.
func (s *State) getLag(cursor model.Time) time.Duration {
	return max(0, s.Time.Sub(cursor)-s.Settings.Window)
}

// GetExcessLag returns the decision lag beyond that of a cluster that keeps up.
func (s *State) GetExcessLag() time.Duration {
	return max(0, s.getLag(s.CompleteCursor)-getNormalLag(s))
}

// isLagInStoring reports whether most of the excess lag follows assembly.
func (s *State) isLagInStoring() bool { return s.Reported.Sub(s.CompleteCursor) > s.GetExcessLag()/2 }

func (c *controller) updateRefusal(state *State, now time.Duration) {
	c.pacer.addSample(state, c.nodes)
	state.MaxSpanRate = c.pacer.getMaxSpanRate(state)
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
	switch {
	case state.GetExcessLag() <= state.getRefusalLag():
		return ""
	case state.isLagInStoring():
		return storingLagReason
	}
	return assemblyLagReason
}
