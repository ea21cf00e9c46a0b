package registry

import (
	"context"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
)

// exportProgress is the body of an exportProgressCommand.
type exportProgress struct {
	Cursor uint64
	Skips  metadata.ExportSkips
}

// RecordExportProgress raises ShardState.ExportCursor to cursor. From model.FormatVersion5 on, it raises
// ShardState.ExportSkips to skips in the same command.
func (c *Client) RecordExportProgress(
	ctx context.Context, shard model.Shard, cursor uint64, skips metadata.ExportSkips,
) error {
	if !c.view.GetState().AllowsFormat(model.FormatVersion5) {
		return c.AdvanceExportCursor(ctx, shard, cursor)
	}
	_, err := c.proposeCommand(ctx, shard, exportProgressCommand, exportProgress{Cursor: cursor, Skips: skips})
	return err
}

func (m *machine) recordExportProgress(progress exportProgress) commandResult {
	// Published states share the old value, so it is replaced and not modified.
	progress.Skips.RaiseTo(m.State.ExportSkips)
	m.State.ExportSkips = &progress.Skips
	return m.advanceExportCursor(progress.Cursor)
}
