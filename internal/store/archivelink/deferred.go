package archivelink

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A link that needs an object which cannot be read leaves its pass as a registry.DeferredLink, so that the other links
// finish. A sweep searches for all deferred links again, when the state of such an object has changed.

// sweepClockMargin exceeds the difference between the cluster times of two leaders of a shard.
const sweepClockMargin = time.Second

// sweep is the progress of one leader over its shard's deferred links.
type sweep struct {
	// version is the result of Archive.GetUnreadableVersion at the start.
	version uint64
	// end bounds the times of the rows that the sweep takes. It is zero before the first sweep.
	end        model.Time
	isFinished bool
}

// takeDeferredLinks is takeWork for the next links of the sweep, which it starts at most once a period.
func (p *pass) takeDeferredLinks(snapshot *registry.Snapshot) {
	s, version, now := p.sweep, p.Archive.GetUnreadableVersion(), p.View.GetTime()
	if s.end == 0 || s.isFinished && version != s.version && now.Sub(s.end) >= p.periodLength {
		*s = sweep{version: version, end: now.Add(sweepClockMargin)}
	}
	if s.isFinished {
		return
	}
	var deferred []registry.DeferredLink
	p.finishedWork, deferred = snapshot.ListDeferredLinks(s.end, maxPassLinks)
	s.isFinished = len(p.finishedWork) == 0
	slices.SortStableFunc(deferred, func(a, b registry.DeferredLink) int { return a.Record.Compare(b.Record) })
	var g *group
	var header *registry.Header
	links := map[model.TraceID]*link{}
	for _, d := range deferred {
		if g == nil || g.record != d.Record {
			g, header = &group{record: d.Record, progress: snapshot.GetArchiveProgress(d.Record)}, snapshot.GetHeader(d.Record)
			clear(links)
			if header != nil {
				p.groups = append(p.groups, g)
			}
		}
		if header == nil || header.IsTruncated && !d.IsDirect || d.UnreadTo <= p.current.Archive.From {
			continue
		}
		if links[d.Target] == nil {
			links[d.Target] = &link{target: d.Target}
			g.links = append(g.links, links[d.Target])
		}
		l := links[d.Target]
		l.sourceStarts, l.isDirect = append(l.sourceStarts, d.SourceStarts...), l.isDirect || d.IsDirect
	}
}

// addUnreadPeriods takes those of periods in which l can mean a window. It follows addWindows for the same periods.
func (l *link) addUnreadPeriods(periods []state.UnreadPeriod, lookback time.Duration) {
	for _, period := range periods {
		isSuperseded := len(l.sourceStarts) == 0 && period.To <= l.windows[len(l.windows)-1].Start
		if !isSuperseded && period.From <= l.allSourceStarts[len(l.allSourceStarts)-1].Add(lookback) {
			l.unreadTo, l.isUncertain = max(l.unreadTo, period.To), l.isUncertain || !period.IsLasting
		}
	}
}

// dropUnreadTargets defers the links to the targets of unread, and returns the other unfinished ones of targets.
func (p *pass) dropUnreadTargets(targets []*target, unread *state.UnreadArchiveError) []*target {
	for _, g := range p.groups {
		for _, l := range g.links {
			for _, period := range unread.Periods[l.target] {
				l.unreadTo = max(l.unreadTo, period.To)
			}
		}
	}
	return slices.DeleteFunc(targets, func(t *target) bool { return len(t.remaining) == 0 || unread.Periods[t.ID] != nil })
}

func (p *pass) putDeferredLinks(writer *registry.Writer) {
	var deferred []registry.DeferredLink
	for _, g := range p.groups {
		for _, l := range g.links {
			if l.unreadTo != 0 {
				deferred = append(deferred, registry.DeferredLink{
					Record: g.record, Target: l.target, IsDirect: l.isDirect, SourceStarts: l.allSourceStarts, UnreadTo: l.unreadTo,
				})
			}
		}
	}
	writer.PutDeferredLinks(max(p.View.GetTime(), p.sweep.end), deferred)
}
