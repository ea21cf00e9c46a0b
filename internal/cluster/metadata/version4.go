package metadata

import (
	"context"

	"flowdedup/internal/platform/model"
)

// A node reads the metadata of format versions 3 and 4, but never runs at them: a leader migrates such a state before
// it answers a heartbeat, and a node starts its pipeline only with a state that a heartbeat has returned.

// excludeEarlierReleases takes the format version of the node's clusterRecord. A cluster that has restarted elects no
// leader until every member that was up has answered, so the migration waits until the last earlier release is gone.
func (s *Service) excludeEarlierReleases(version model.FormatVersion) {
	s.config.Transport.SetFormatVersion(version)
	if version < model.FormatVersion5 {
		s.config.Logger.Warn("the cluster needs a migration, and this node refuses peers of earlier releases: "+
			"stop every node, then start each with this release", "format_version", version)
	}
}

// migrateState raises a committed state of format version 3 or 4 to the latest version, in one entry. That is a
// snapshot, because replicas of different releases can have dropped different fields.
func (s *Service) migrateState(ctx context.Context) error {
	base := s.machine.getState()
	if base.AllowsFormat(model.FormatVersion5) {
		return nil
	}
	s.config.Logger.Info("migrating the cluster", "from_format_version", base.FormatVersion,
		"to_format_version", model.LatestFormatVersion)
	return s.proposeEntry(ctx, &entry{Delta: encodeSnapshot(base.buildMigratedState(s.getRecord()))})
}

// buildMigratedState returns the version that follows s.
func (s *State) buildMigratedState(record *clusterRecord) *State {
	next := s.clone()
	next.Version++
	if record.Version4Expiry != nil && len(next.Expiry.Gaps) == 0 {
		next.Expiry = *record.Version4Expiry
	}
	next.Version5From = s.Settings.GetEpochStart(s.Frontier + 1)
	if !s.AllowsFormat(model.FormatVersion4) {
		next.Version4From = next.Version5From
	}
	next.setFormatVersion(model.LatestFormatVersion)
	// These versions do not record every refusal, so one may have torn any trace that is open at the frontier.
	from := s.GetFinalRefusalsEnd()
	next.addRefusal(s, model.TimeRange{From: from, To: max(s.Time, from) + 1})
	return next
}

// HasSkippedVersion4 reports whether the cluster went from format version 3 directly to 5.
func (s *State) HasSkippedVersion4() bool {
	return s.Version4From != 0 && s.Version4From == s.Version5From
}

// encodeStoredSnapshot is encodeSnapshot for the row that every replica derives itself. Before format version 5 that
// row has no Expiry, and a replica that applies its remaining entries must derive the same row as the others have.
func encodeStoredSnapshot(state *State) []byte {
	stored := *state
	if !state.AllowsFormat(model.FormatVersion5) {
		stored.Expiry = Expiry{}
	}
	return encodeSnapshot(&stored)
}
