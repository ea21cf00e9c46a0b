package archivelink

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A search goes back in steps of periods, which double between these counts, until it has found every target.
const (
	firstStepPeriods = 8
	maxStepPeriods   = 64
)

// findTargets sets the windows of each link: its target's latest that opened at or before the source, and the next one
// if that opened within a lookback of the source. An object that stays unreadable only defers the search of its period.
func (p *pass) findTargets(ctx context.Context) error {
	var pending []*link
	for _, g := range p.groups {
		for _, l := range g.links {
			slices.Sort(l.sourceStarts)
			pending, l.allSourceStarts = append(pending, l), l.sourceStarts
		}
	}
	if !p.current.Archive.IsEnabled() {
		return nil
	}
	lookback := p.current.Settings.Lookback
	getEnd := func(l *link) model.Time { return l.getLatestSource().Add(lookback) + 1 }
	end := p.getSearchEnd()
	for periodCount := firstStepPeriods; len(pending) > 0; periodCount = min(2*periodCount, maxStepPeriods) {
		end = min(end, getEnd(slices.MaxFunc(pending, func(a, b *link) int { return cmp.Compare(getEnd(a), getEnd(b)) })))
		if end <= max(p.current.Archive.From, p.current.Settings.Origin) {
			break
		}
		from := p.current.GetArchivePeriod(end.Add(-time.Duration(periodCount) * p.periodLength)).From
		var ids []model.TraceID
		for _, l := range pending {
			if getEnd(l) > from {
				ids = append(ids, l.target)
			}
		}
		windows, err := p.findWindows(ctx, ids, model.TimeRange{From: from, To: end})
		unread, isPartial := errors.AsType[*state.UnreadArchiveError](err)
		if err != nil && !isPartial {
			return err
		}
		pending = slices.DeleteFunc(pending, func(l *link) bool {
			isFinal := l.addWindows(windows[l.target], lookback)
			if isPartial {
				l.addUnreadPeriods(unread.Periods[l.target], lookback)
			}
			if l.isUncertain {
				l.windows = nil
			}
			return isFinal || l.isUncertain
		})
		end = from
	}
	return nil
}

func (p *pass) findWindows(
	ctx context.Context, ids []model.TraceID, starts model.TimeRange,
) (map[model.TraceID][]assembly.Window, error) {
	if err := p.searchSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.searchSlot.Release(1)
	return p.Archive.FindWindows(ctx, ids, starts)
}

func (l *link) getLatestSource() model.Time { return l.sourceStarts[len(l.sourceStarts)-1] }

// addWindows takes those of windows, which ascend, that l means. It reports whether l can mean no earlier one.
func (l *link) addWindows(windows []assembly.Window, lookback time.Duration) (isFinal bool) {
	for index := len(windows) - 1; index >= 0 && len(l.sourceStarts) > 0; index-- {
		if window := &windows[index]; window.Start <= l.getLatestSource().Add(lookback) {
			earlierCount, _ := slices.BinarySearch(l.sourceStarts, window.Start)
			l.windows, l.sourceStarts = append(l.windows, window), l.sourceStarts[:earlierCount]
		}
	}
	return len(l.sourceStarts) == 0
}
