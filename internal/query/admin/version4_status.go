package admin

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// diagnosePendingMigration explains why the nodes of an earlier release appear to be down.
func diagnosePendingMigration(status *api.Status, state *state.State) {
	if !state.AllowsFormat(model.FormatVersion5) {
		addProblem(status, "Stop every node that runs an earlier release, then start it with this one.",
			"The cluster has format version %d and needs a migration. This node refuses nodes of earlier releases.",
			state.FormatVersion)
	}
}
