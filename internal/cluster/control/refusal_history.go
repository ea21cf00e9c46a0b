package control

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// addRefusal adds the part of times that is not final in base.
func addRefusal(state *state.State, base *state.State, times model.TimeRange) {
	times.From = max(times.From, base.GetFinalRefusalsEnd())
	if times.From < times.To {
		state.Refusals = state.Refusals.AddRange(times, state.Settings.Window)
	}
}

// addRefusals ignores a heartbeat that a later one has overtaken.
func (n *observedNode) addRefusals(request *Heartbeat) {
	if request.Time >= n.accountedEnd {
		n.refusals, n.rejections, n.accountedEnd = request.Status.Refusals, request.Status.Rejections, request.Time
		n.oldestCommitWait = request.Status.OldestCommitWait
	}
}

func addReportedRefusals(state *state.State, base *state.State, node *observedNode) {
	for _, refusal := range node.refusals {
		addRefusal(state, base, refusal)
	}
}

// updateRefusalHistory must precede AdvanceFrontier.
func (c *Controller) updateRefusalHistory(state *state.State) {
	for _, member := range state.ListMembers() {
		if node := c.nodes[member.Process.Node]; node != nil {
			addReportedRefusals(state, state, node)
		}
	}
	for len(state.Refusals) > 0 && state.IsExpired(state.Refusals[0]) {
		state.Refusals = state.Refusals[1:]
	}
}
