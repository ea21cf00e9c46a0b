package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
)

// getReadTo returns the time before which every arrival is known, since the windows before the cursor have closed.
func (l *linkWorker) getReadTo() model.Time { return l.getReadToAt(l.cursor) }

func (w *worker) getReadToAt(cursor model.Time) model.Time { return cursor.Add(w.settings.Window) - 1 }

// getUnambiguousStarts returns the starts at which a window is the one that a link from a trace that opened at source
// means, whatever other windows its ID has. The windows of one ID are at least a window and a lookback apart.
func (w *worker) getUnambiguousStarts(source model.Time) model.TimeRange {
	distance := min((w.settings.Window+w.settings.Lookback)/2, w.settings.Lookback)
	return model.TimeRange{From: source.Add(-distance), To: source.Add(distance)}
}

// findNearestStarts is Index.FindNearestStarts over the arrivals before readTo.
func (l *linkWorker) findNearestStarts(
	ctx context.Context, links []assembly.Link, readTo model.Time,
) ([]model.Time, error) {
	arrivals := model.TimeRange{From: readTo, To: readTo}
	for _, link := range links {
		arrivals.From = min(arrivals.From, link.SourceStart)
	}
	arrivals, isAvailable := l.clampRange(arrivals)
	if !isAvailable {
		return make([]model.Time, len(links)), nil
	}
	return l.config.Index.FindNearestStarts(ctx, links, arrivals)
}

// getFinalAt returns neighbor.finalAt for link, whose nearest known window opened at start.
func (l *linkWorker) getFinalAt(link assembly.Link, start model.Time) model.Time {
	finalAt := link.SourceStart + (link.SourceStart - start)
	if finalAt <= max(l.getReadTo(), start.Add(l.settings.Window+l.settings.Lookback)) {
		return 0
	}
	return finalAt
}

// resolveLink returns the target of link, given the result of findNearestStarts.
func (l *linkWorker) resolveLink(link assembly.Link, start model.Time, table windowTable) neighbor {
	target, latest := neighbor{window: window{id: link.Target}}, link.SourceStart.Add(l.settings.Lookback)
	switch {
	case start == 0:
		target.watchDeadline = latest
	case start > latest:
	case start >= l.cursor:
		target.watchDeadline = start
	default:
		target.window = table.getWindow(model.TraceKey{ID: link.Target, Start: start})
		target.finalAt = l.getFinalAt(link, start)
		target.watchDeadline = min(target.finalAt-1, latest)
	}
	if target.watchDeadline < l.cursor {
		target.watchDeadline = 0
	}
	return target
}

// confirmSources takes edges whose neighbors link to the ID of their node. It clears the neighbors whose link means
// another window, and sets finalAt in the others.
func (l *linkWorker) confirmSources(ctx context.Context, current *level, edges []edgeSet) error {
	var links []assembly.Link
	var sources []*neighbor
	var targetStarts []model.Time
	var oldIDs []model.TraceID
	for _, edge := range edges {
		for index, source := range edge.neighbors {
			target := edge.node.trace
			isOld := source.Start.Sub(target.Start) > l.settings.Lookback
			if isOld && source.Start < current.anchor {
				// An earlier task has resolved this link, and a nearer window may have been released since.
				edge.neighbors[index] = neighbor{}
			} else if !l.getUnambiguousStarts(source.Start).Contains(target.Start) {
				links = append(links, assembly.Link{Target: target.ID, SourceStart: source.Start})
				sources, targetStarts = append(sources, &edge.neighbors[index]), append(targetStarts, target.Start)
				if isOld {
					oldIDs = append(oldIDs, target.ID)
				}
			}
		}
	}
	starts, err := l.findNearestStarts(ctx, links, l.getReadTo())
	if err != nil {
		return err
	}
	// A window is stored before it is released, so in this order one of the two lookups finds it.
	storedStarts, err := l.findStoredStarts(ctx, slices.Compact(oldIDs))
	for index, link := range links {
		target := targetStarts[index]
		isNearer := func(other model.Time) bool {
			return link.SelectNearer(min(other, target), max(other, target)) != target
		}
		if isNearer(starts[index]) || slices.ContainsFunc(storedStarts[link.Target], isNearer) {
			*sources[index] = neighbor{}
		} else {
			sources[index].finalAt = l.getFinalAt(link, target)
		}
	}
	return err
}

// findStoredStarts returns the starts of the windows of ids that any shard has stored.
func (w *worker) findStoredStarts(ctx context.Context, ids []model.TraceID) (map[model.TraceID][]model.Time, error) {
	starts := map[model.TraceID][]model.Time{}
	if len(ids) == 0 {
		return starts, nil
	}
	memberships, err := w.config.Shards.ListMemberships(ctx, ids...)
	for _, membership := range memberships {
		if trace := membership.Member.Trace; !slices.Contains(starts[trace.ID], trace.Start) {
			starts[trace.ID] = append(starts[trace.ID], trace.Start)
		}
	}
	return starts, err
}
