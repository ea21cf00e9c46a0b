package control

import (
	"maps"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func addReportedRejections(state *state.State, node *observedNode) {
	for _, service := range slices.Sorted(maps.Keys(node.rejections)) {
		for _, times := range node.rejections[service] {
			state.Rejections.Periods = state.Rejections.Periods.AddRange(service, times, state)
		}
	}
}

// updateRejections must precede AdvanceFrontier.
func (c *Controller) updateRejections(state *state.State) {
	for _, member := range state.ListMembers() {
		addReportedRejections(state, c.nodes[member.Process.Node])
	}
	state.Rejections.Periods = state.Rejections.Periods.DeleteRanges(func(_ string, times model.TimeRange) bool {
		return state.IsRejectionObsolete(times)
	})
}
