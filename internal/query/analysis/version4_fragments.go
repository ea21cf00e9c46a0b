package analysis

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A flow's entry from before format version 5 does not tell which of its buckets have only a fragment, and version 3
// stores every trace with an external parent as one. Those buckets must not begin to count once a later record
// announces the flow, because that would change final answers.

// separateEarlyFragments overwrites flows, which are announced. It adds those as incomplete shapes that have only such
// fragments until the end of the range, and returns the others without their fragments' buckets.
func (c *changeClassifier) separateEarlyFragments(ctx context.Context, flows []registry.Flow) ([]registry.Flow, error) {
	remaining := flows[:0]
	for _, flow := range flows {
		var start model.Time
		if flow.FirstSeen < c.State.Version5From && flow.FirstWhole > flow.FirstSeen {
			var err error
			start, err = c.findAnnouncedStart(ctx, &flow)
			if err != nil {
				return nil, err
			}
		}
		if start < c.current.To {
			flow.TrimRuns(start)
			remaining = append(remaining, flow)
		} else if c.isPresent(&flow, c.current) {
			c.addIncompleteShape(&flow)
		}
	}
	return remaining, nil
}

// findAnnouncedStart returns a bucket before which flow has only fragments, or zero if a record of format
// version 3 or 4 has announced it. It reads at most one record of version 3.
func (r *reader) findAnnouncedStart(ctx context.Context, flow *registry.Flow) (model.Time, error) {
	defer r.RecordProgress()
	start := r.State.GetStoredMarksStart()
	for key := range r.ListKeysNewestFirst(flow, model.TimeRange{To: start}) {
		records, err := r.Registry.GetRecords(ctx, []registry.RecordKey{key}, registry.HeaderOnly)
		switch {
		case err != nil || records[0] == nil:
			return start, err
		case records[0].IsAnnounced() && records[0].StoredAt < r.State.Version5From:
			return 0, nil
		case records[0].IsAnnounced():
			start = key.Bucket
		case records[0].StoredAt < r.State.Version4From:
			return start, nil
		}
	}
	return start, nil
}
