package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A node reads the metadata of format versions 3 and 4, but never runs at them: a leader migrates such a state before
// it answers a heartbeat, and a node starts its pipeline only with a state that a heartbeat has returned.

// migrateState raises a committed state of format version 3 or 4 to the latest version, in one entry. That is a
// snapshot, because replicas of different releases can have dropped different fields.
func (s *Service) migrateState(ctx context.Context) error {
	base := s.machine.getState()
	if base.AllowsFormat(model.FormatVersion5) {
		return nil
	}
	s.config.Logger.Info("migrating the cluster", "from_format_version", base.FormatVersion,
		"to_format_version", model.LatestFormatVersion)
	return s.proposeEntry(ctx,
		&entry{Delta: state.EncodeSnapshot(control.BuildMigratedState(base, s.Bootstrap.GetRecord().Version4Expiry))})
}

// encodeStoredSnapshot is EncodeSnapshot for the row that every replica derives itself. Before format version 5 that
// row has no Expiry, and a replica that applies its remaining entries must derive the same row as the others have.
func encodeStoredSnapshot(current *state.State) []byte {
	stored := *current
	if !current.AllowsFormat(model.FormatVersion5) {
		stored.Expiry = state.Expiry{}
	}
	return state.EncodeSnapshot(&stored)
}
