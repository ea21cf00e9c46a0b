package recovery

import (
	"context"
	"slices"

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

// selectWindowRecords returns the records of late, which is of one trace ID, that belong to the window that opened at
// start or to an unknown one. If start is zero, it returns all. It corrects the starts in place.
//
// Assembly clamps the start of a long trace, in format version 6 as soon as it has left the lookback. A window opens
// only after the previous one's last arrival, so a start that is not after the previous record's arrival is clamped.
func selectWindowRecords(late assembly.LateSpans, start model.Time) assembly.LateSpans {
	late = slices.DeleteFunc(late, func(record assembly.LateRecord) bool {
		return record.Window.Start != 0 && record.Window.Start < start
	})
	for index := 1; index < len(late); index++ {
		previous, window := &late[index-1], &late[index].Window
		if previous.Window.Start != 0 && previous.Window.Start < window.Start && window.Start <= previous.Arrival {
			window.Start = previous.Window.Start
		}
	}
	return slices.DeleteFunc(late, func(record assembly.LateRecord) bool {
		return start != 0 && record.Window.Start > start
	})
}
