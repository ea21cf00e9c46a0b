package archivelink

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A link can also mean a window that a shard has stored and the archive lacks, or there is no archive. Such a window
// has no Positions. It is copied from that shard.

// findStoredTargets follows findTargets, and selects the windows of each link among those and the stored ones.
func (p *pass) findStoredTargets(ctx context.Context) error {
	if !p.current.AllowsFormat(model.FormatVersion7) {
		return nil
	}
	var links []*link
	var ids []model.TraceID
	for _, g := range p.groups {
		for _, l := range g.links {
			if !l.isUncertain {
				links, ids = append(links, l), append(ids, l.target)
			}
		}
	}
	var err error
	if p.storedWindows, err = p.Shards.FindStoredWindows(ctx, ids); err != nil {
		return err
	}
	storedStarts := map[model.TraceID][]model.Time{}
	for trace := range p.storedWindows {
		// If copies that have outlived the retention were copied again, no trace of a chain would ever expire.
		if trace.Start >= p.current.GetExpiryHorizon() {
			storedStarts[trace.ID] = append(storedStarts[trace.ID], trace.Start)
		}
	}
	for _, l := range links {
		if starts := storedStarts[l.target]; len(starts) > 0 {
			l.addStoredWindows(starts, p.current.Settings)
		}
	}
	return p.removeSupersededWindows(ctx, links)
}

// removeSupersededWindows removes the stored windows that a link does not mean, because a later window of the ID was
// dropped as a repeat. If the link worker still knew that one when the source opened, it has kept the source out of
// the groups of the stored window, which otherwise have it.
func (p *pass) removeSupersededWindows(ctx context.Context, links []*link) error {
	var members []registry.Member
	var windows []*assembly.Window
	settings := &p.current.Settings
	for _, l := range links {
		slices.SortFunc(l.sources, func(a, b model.TraceKey) int { return cmp.Compare(a.Start, b.Start) })
		for _, window := range l.windows {
			// If the earliest source that could mean window does not, no later one does.
			index := slices.IndexFunc(l.sources, func(source model.TraceKey) bool {
				return source.Start >= window.Start.Add(-settings.Lookback)
			})
			if len(window.Positions) > 0 || index < 0 {
				continue
			}
			first, source := p.storedWindows[model.TraceKey{ID: l.target, Start: window.Start}], l.sources[index]
			record, reach := first.Member.Record, settings.Window+settings.Lookback
			// A group that has copied window after source opened lacks source in any case.
			isLaterCopy := record.Bucket.Sub(window.Start) > settings.Lookback && first.StoredAt > source.Start
			if record.Bucket <= source.Start && source.Start.Sub(window.Start) >= reach && !isLaterCopy {
				members = append(members, registry.Member{Record: record, Trace: source})
				windows = append(windows, window)
			}
		}
	}
	isAbsent, err := p.Shards.SelectAbsentMembers(ctx, members)
	isSuperseded := map[*assembly.Window]bool{}
	for index, window := range windows {
		isSuperseded[window] = isAbsent[index]
	}
	for _, l := range links {
		l.windows = slices.DeleteFunc(l.windows, func(window *assembly.Window) bool { return isSuperseded[window] })
	}
	return err
}

func (l *link) addStoredWindows(starts []model.Time, settings model.Settings) {
	var windows []assembly.Window
	for _, archived := range l.windows {
		windows = append(windows, *archived)
	}
	for _, start := range starts {
		if !slices.ContainsFunc(l.windows, func(archived *assembly.Window) bool { return archived.Start == start }) {
			windows = append(windows, assembly.Window{Start: start})
		}
	}
	slices.SortFunc(windows, func(a, b assembly.Window) int { return cmp.Compare(a.Start, b.Start) })
	l.windows, l.sourceStarts = nil, l.allSourceStarts
	l.addWindows(windows, settings.Lookback)
}

// copyStoredTargets follows storeTargets, and copies the stored windows that the archive has not supplied.
func (p *pass) copyStoredTargets(ctx context.Context) error {
	var traces []model.TraceKey
	for _, t := range p.listTargets() {
		_, isStored := p.storedWindows[t.TraceKey]
		if _, isSupplied := p.locations[t.TraceKey]; isStored && !isSupplied {
			traces = append(traces, t.TraceKey)
		}
	}
	if len(traces) == 0 {
		return nil
	}
	if err := p.fetchSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.fetchSlot.Release(1)
	writer := p.newWriter()
	copies, err := p.Shards.CopyTraces(ctx, writer, traces, func(trace model.TraceKey) (bool, error) {
		// The shards hide what an erasure has selected, but its search for late spans may not have reached trace.
		erasures := p.View.GetState().Erasures
		if !slices.ContainsFunc(erasures.ListErasures(), (*model.Erasure).IsSearching) {
			return false, nil
		}
		return p.MatchLateSpans(ctx, p.erasures.GetSet(erasures, 0), trace)
	})
	if err != nil {
		return err
	}
	for _, g := range p.groups {
		for _, l := range g.links {
			for _, window := range l.windows {
				trace := model.TraceKey{ID: l.target, Start: window.Start}
				if copied, isCopied := copies[trace]; isCopied {
					p.locations[trace], window.LinkTargets = copied.Location, copied.LinkTargets
				}
			}
		}
	}
	return writer.Commit(ctx, registry.Outcome{})
}

// findLateMarks follows copyStoredTargets. The original marks expire with the buckets of their traces.
func (p *pass) findLateMarks(ctx context.Context) (err error) {
	var traces []model.TraceKey
	for trace := range p.locations {
		if _, isStored := p.storedWindows[trace]; isStored {
			traces = append(traces, trace)
		}
	}
	p.hasLateMark, err = p.Shards.SelectLateMarks(ctx, traces)
	return err
}
