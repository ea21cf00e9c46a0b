package recovery

import (
	"context"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

// inferVersion6Windows sets the windows of the records that format version 6 locates without them, if an erasure needs
// those. The start stays zero if the window has left the lookback, so every erasure then applies.
func inferVersion6Windows(ctx context.Context, r *query.Request, late assembly.LateSpans) error {
	if len(late) == 0 || late[0].Window.Start != 0 || r.GetErasures() == nil {
		return nil
	}
	recent, err := locateRecentWindows(ctx, r, late[0].Window.ID, model.TimeRange{To: query.MaxTime})
	for _, window := range recent.Windows {
		for index := range late {
			if window.Start <= late[index].Arrival {
				late[index].Window.Start = window.Start
			}
		}
	}
	return err
}
