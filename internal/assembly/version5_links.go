package assembly

import (
	"slices"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// nearestMethod serves the shard leaders of format version 5, for which a link means its target's nearest window.
var nearestMethod = lookupMethod[Link]{Name: "assembly.NearestStarts.v2", Lane: transport.BulkLane}

// Link is a link to Target in the window that opened at SourceStart.
type Link struct {
	_           struct{} `cbor:",toarray"`
	Target      model.TraceID
	SourceStart model.Time
}

// selectNearer returns the one of two window starts that is nearer to SourceStart, and earlier on a tie.
// earlier is zero if there is no such window.
func (l Link) selectNearer(earlier, later model.Time) model.Time {
	if earlier != 0 && l.SourceStart-earlier <= later-l.SourceStart {
		return earlier
	}
	return later
}

func (l Link) getPartition(partitionCount int) model.Partition {
	return l.Target.GetPartition(partitionCount)
}

// writeNearestStart writes the start of the nearest window of the target of link, or zero if there is none. It
// considers the retained windows that opened before w.timeRange.To, and the released ones from one lookback before the
// source on. w.timeRange contains the source's window, and is a part of [retainedFrom, getReadTo).
func (e *engine) writeNearestStart(w *answerWriter, link Link) error {
	arrivals := model.TimeRange{From: max(w.timeRange.From, link.SourceStart), To: w.timeRange.To}
	var nearest model.Time
	var starts []model.Time
	// The first link from the source's start on has the age of the window that may have been released. If
	// window exceeds lookback, it may instead have that of a later one, which is not always nearer.
	var isFound bool
	visit := func(entry record) bool {
		if age := entry.Payload[len(link.Target):]; len(age) > 0 {
			start := entry.Time - model.Time(checkpoint.ConsumeUvarint(&age))
			if link.SourceStart.Sub(start) <= e.settings.Lookback {
				starts = append(starts, start)
			}
		}
		isFound = true
		return false
	}
	var err error
	for next := new(Continuation); next != nil && !isFound; {
		next, err = e.scanIncomingLinks(w.blocks, LinkQuery{Target: link.Target, Next: *next}, arrivals, visit)
	}
	for _, active := range e.traces.listPeriods(getTableKey(&link.Target, e.hashSeed)) {
		if active.first >= e.retainedFrom && active.first < arrivals.To {
			starts = append(starts, active.first)
		}
	}
	slices.Sort(starts)
	for _, start := range starts {
		nearest = link.selectNearer(nearest, start)
	}
	w.writeValue(nearest)
	return err
}
