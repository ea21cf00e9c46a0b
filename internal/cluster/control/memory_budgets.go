package control

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// recordMemoryBudgets sets Member.MemoryBudget. A registration cannot, because a leader of format version 5 drops it.
func (c *Controller) recordMemoryBudgets(current *state.State) {
	if !current.AllowsFormat(model.FormatVersion6) {
		return
	}
	for id, node := range c.nodes {
		if budget := node.status.MemoryBudget; budget != 0 && budget != current.Members[id].MemoryBudget {
			current.EditMember(id).MemoryBudget = budget
		}
	}
}
