package loadgen

import "time"

const (
	// batchLinkCount is the number of links of a batch consumer.
	batchLinkCount = 128
	// linkBlockSize is the number of consecutive traces that are one batch group, 64 pairs, or all unlinked.
	linkBlockSize = batchLinkCount + 1
)

// LinkGroup is the traces First to Source, inclusive. The root span of Source links to each of the others.
// An unlinked trace is a group with First equal to Source.
type LinkGroup struct {
	First, Source TraceNumber
}

// GetLinkGroup returns the group that contains trace.
func (w *Workload) GetLinkGroup(trace TraceNumber) LinkGroup {
	linkedFraction := w.config.BatchLinkFraction + w.config.PairLinkFraction
	if linkedFraction == 0 {
		return LinkGroup{trace, trace}
	}
	offset := TraceNumber(trace.getIndex() % linkBlockSize)
	blockStart := trace - offset
	switch kind := w.getTraceKey(blockStart).deriveFraction(saltLinkKind); {
	case kind < w.config.BatchLinkFraction:
		return LinkGroup{blockStart, blockStart + batchLinkCount}
	case kind < linkedFraction && offset < batchLinkCount:
		return LinkGroup{trace - offset%2, trace - offset%2 + 1}
	default:
		return LinkGroup{trace, trace}
	}
}

// getLinkDelay returns the time by which all spans of trace are delayed. Every source and a quarter of the targets are
// delayed, so a link can arrive before its target, or after the server has judged the target a repeat.
func (w *Workload) getLinkDelay(trace TraceNumber) time.Duration {
	group := w.GetLinkGroup(trace)
	if group.First == group.Source {
		return 0
	}
	key := w.getTraceKey(trace)
	if trace != group.Source && key.deriveFraction(saltLinkDelay+1) >= 0.25 {
		return 0
	}
	delay := scaleDuration(w.getMaxLinkDelay(), key.deriveFraction(saltLinkDelay))
	if trace == group.Source && key.deriveFraction(saltLinkDelay+1) < w.config.OldLinkFraction {
		delay += w.getOldLinkDelay()
	}
	return delay
}

// getOldLinkDelay returns the further delay of a source whose targets are older than the lookback.
func (w *Workload) getOldLinkDelay() time.Duration { return w.config.Window + w.config.Lookback }

func (w *Workload) getMaxLinkDelay() time.Duration {
	return min(w.config.Window*3/2, w.config.Lookback/2)
}
