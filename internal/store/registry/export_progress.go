package registry

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxExportedRanges bounds ShardState.ExportedRanges, which each commit of the shard writes, at about 3 KiB.
const maxExportedRanges = 256

// ExportProgress is the body of an exportProgressCommand.
type ExportProgress struct {
	Cursor uint64
	Skips  state.ExportSkips
	// Ranges has the additions after Cursor that need no further export.
	Ranges SequenceRanges `cbor:",omitempty"`
}

// RecordExportProgress raises ShardState.ExportCursor and ShardState.ExportSkips, and
// extends ShardState.ExportedRanges.
func (c *Client) RecordExportProgress(ctx context.Context, shard model.Shard, progress ExportProgress) error {
	progress.Ranges = progress.Ranges.mergeRanges(nil, SequenceRange{To: math.MaxUint64}, maxExportedRanges)
	_, err := c.proposeCommand(ctx, shard, exportProgressCommand, progress)
	return err
}

func (m *machine) recordExportProgress(progress ExportProgress) commandResult {
	// Published states share the old values, so they are replaced and not modified.
	progress.Skips.RaiseTo(m.State.ExportSkips)
	m.State.ExportSkips, m.State.ExportedRanges = &progress.Skips, m.State.mergeExportedRanges(progress)
	return m.advanceExportCursor(progress.Cursor)
}

func (s *ShardState) mergeExportedRanges(progress ExportProgress) SequenceRanges {
	bounds := SequenceRange{From: max(s.ExportCursor, progress.Cursor), To: s.NextSequence}
	return s.ExportedRanges.mergeRanges(progress.Ranges, bounds, maxExportedRanges)
}

// HasExportProgress reports whether recording progress would leave s unchanged.
func (s *ShardState) HasExportProgress(progress ExportProgress) bool {
	// The ranges can include additions that are newer than s.
	isNewer := len(progress.Ranges) > 0 && progress.Ranges[len(progress.Ranges)-1].To > s.NextSequence
	return !isNewer && progress.Cursor <= s.ExportCursor && s.ExportSkips != nil && *s.ExportSkips == progress.Skips &&
		slices.Equal(s.ExportedRanges, s.mergeExportedRanges(progress))
}

// HasExportPassed reports whether the addition with sequence needs no further export.
func (s *ShardState) HasExportPassed(sequence uint64) bool {
	return sequence < s.ExportCursor || s.ExportedRanges.CountSequences(sequence, sequence+1) > 0
}
