package materialize

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

// A link means its target's latest window that opened at or before the source, and the next one if that opens within a
// lookback of the source. The windows of one ID are at least getWindowGap apart. So a link means every window within a
// lookback of its source, and only for a window that is a whole gap older do the ID's other windows matter.

// getWindowGap returns the least distance between the starts of two windows of one trace ID.
func (s *Service) getWindowGap() time.Duration { return s.settings.Window + s.settings.Lookback }

// getReadTo returns the time before which every arrival is known, since the windows before the cursor have closed.
func (l *linkWorker) getReadTo() model.Time { return l.cursor.Add(l.settings.Window) - 1 }

// getLinkedStarts returns the starts of the windows that a link adds to the groups of its source, which opened at
// sourceStart.
func (s *Service) getLinkedStarts(sourceStart model.Time) model.TimeRange {
	return model.TimeRange{From: sourceStart.Add(-s.settings.Lookback), To: sourceStart.Add(s.settings.Lookback) + 1}
}

// getWatchedStarts returns the starts of the future windows that a link from a trace that opened at sourceStart would
// mean. targetStart is the start of the target's latest known window, or zero. The result may be empty.
func (l *linkWorker) getWatchedStarts(sourceStart, targetStart model.Time) model.TimeRange {
	return model.TimeRange{From: max(l.cursor, targetStart.Add(l.getWindowGap())), To: l.getLinkedStarts(sourceStart).To}
}

// appendTargets appends the neighbors that a link to id gives a trace that opened at sourceStart.
func (l *linkWorker) appendTargets(
	neighbors []neighbor, sourceStart model.Time, id model.TraceID, cached *cachedTrace,
) []neighbor {
	var latestStart model.Time
	windows := cached.windows
	starts, previousCount := l.getLinkedStarts(sourceStart), len(neighbors)
	for index := range windows {
		latestStart = windows[index].Start
		if starts.Contains(latestStart) {
			neighbors = append(neighbors, neighbor{window: window{id: id, Window: &windows[index]}, cached: cached})
		}
	}
	if len(neighbors) == previousCount {
		neighbors = append(neighbors, neighbor{window: window{id: id}})
	}
	neighbors[len(neighbors)-1].watchedStarts = l.getWatchedStarts(sourceStart, latestStart)
	return neighbors
}

// confirmSources takes edges whose neighbors link to the ID of their node. It clears each neighbor whose link means a
// later window of that ID instead.
func (l *linkWorker) confirmSources(ctx context.Context, current *level, edges []edgeSet) error {
	var sources []*neighbor
	var targets []model.TraceKey
	var ids []model.TraceID
	for _, edge := range edges {
		for index := range edge.neighbors {
			switch source, target := &edge.neighbors[index], edge.node.trace; {
			case source.Start.Sub(target.Start) < l.getWindowGap():
			case source.Start < current.anchor:
				// An earlier task has resolved this link, and a later window may have been released since.
				*source = neighbor{}
			default:
				sources, targets, ids = append(sources, source), append(targets, target), append(ids, target.ID)
			}
		}
	}
	if len(sources) == 0 {
		return nil
	}
	starts, err := l.findKnownStarts(ctx, slices.Compact(ids), current.anchor)
	for index, source := range sources {
		laterStarts := model.TimeRange{From: targets[index].Start + 1, To: source.Start + 1}
		if slices.ContainsFunc(starts[targets[index].ID], laterStarts.Contains) {
			*source = neighbor{}
		}
	}
	return err
}

// findKnownStarts returns the starts of the windows of ids that a shard has stored, or that closed at most a lookback
// before anchor and opened before the cursor.
func (l *linkWorker) findKnownStarts(
	ctx context.Context, ids []model.TraceID, anchor model.Time,
) (map[model.TraceID][]model.Time, error) {
	from := max(anchor, l.config.Metadata.GetState().Cursor).Add(-l.getWindowGap())
	// A window is stored before it is released, so in this order one of the two lookups finds it.
	results, err := l.config.Index.LookupWindows(ctx, ids, model.TimeRange{From: from, To: l.cursor})
	if err != nil {
		return nil, err
	}
	starts := map[model.TraceID][]model.Time{}
	for index, windows := range results {
		for _, found := range windows {
			starts[ids[index]] = append(starts[ids[index]], found.Start)
		}
	}
	memberships, err := l.config.Shards.ListMemberships(ctx, ids...)
	for _, membership := range memberships {
		if trace := membership.Member.Trace; !slices.Contains(starts[trace.ID], trace.Start) {
			starts[trace.ID] = append(starts[trace.ID], trace.Start)
		}
	}
	return starts, err
}
