package control

import (
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	assemblyLagReason = "trace assembly is too far behind"
	storingLagReason  = "storing representatives is too far behind"

	// minRefusalDuration is how long refusal continues after a budget was full.
	minRefusalDuration = 2 * time.Second
)

func (c *Controller) updateRefusal(state *state.State, now time.Duration) {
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
func (c *Controller) findFullBudget(state *state.State) string {
	if slices.ContainsFunc(state.Shards, c.nodes.isStoringPaused) {
		return "storing waits for disk space"
	}
	if slices.ContainsFunc(state.Shards, c.nodes.isStoreFull) {
		return "the store is at its byte budget"
	}
	var fullNode model.NodeID
	for id, node := range c.nodes {
		if node.status.IsAssemblyFull && state.Members[id].IsLive() {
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
func findExcessiveLag(state *state.State) string {
	switch {
	case state.GetAdmissionLag() <= state.GetRefusalLag():
		return ""
	case state.IsLagInStoring():
		return storingLagReason
	}
	return assemblyLagReason
}
