package control

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// getAnnouncedFormat returns the latest format version that member is known to read. A member that is down may
// return with any build that the cluster still admits.
func (c *Controller) getAnnouncedFormat(state *state.State, member *state.Member) model.FormatVersion {
	node := c.nodes[member.Process.Node]
	if member.IsDown || node == nil || node.process != member.Process || node.isStopped {
		return state.FormatVersion
	}
	return max(state.FormatVersion, node.latestFormat)
}

// raiseFormatVersion sets state.FormatVersion to the latest version that every member reads.
func (c *Controller) raiseFormatVersion(state *state.State) {
	if !state.AllowsFormat(model.FormatVersion5) || state.AllowsFormat(model.LatestFormatVersion) ||
		len(state.Members) == 0 {
		return
	}
	common := model.LatestFormatVersion
	for _, member := range state.Members {
		common = min(common, c.getAnnouncedFormat(state, member))
	}
	if common > state.FormatVersion {
		c.logger.Info("raising the format version", "from", state.FormatVersion, "to", common)
		setFormatVersion(state, common)
	}
}

// setFormatVersion raises the version of state, which must be a clone.
func setFormatVersion(state *state.State, version model.FormatVersion) {
	if !state.AllowsFormat(model.FormatVersion6) {
		state.Version6From = state.Settings.GetEpochStart(state.Frontier + 1)
	}
	state.FormatVersion = version
}

// upgradeIdentity schedules a copy of the latest identity rules if the format version labels spans differently.
func upgradeIdentity(state *state.State) {
	_, _ = changeIdentity(state, &IdentityChange{}) // If the history is full, a later step succeeds.
}
