package state

import (
	"slices"
	"sort"
	"time"

	"flowdedup/internal/platform/model"
)

// GetFinalRefusalsEnd returns the time before which Refusals gains no period.
func (s *State) GetFinalRefusalsEnd() model.Time { return s.Settings.GetEpochStart(s.Frontier+1) + 1 }

// maxRefusalRanges bounds a RefusalHistory. Beyond it, the two closest ranges are joined.
const maxRefusalRanges = 1024

// RefusalHistory lists when spans were refused for overload or rejected by a service's limit. It is sorted,
// disjoint and immutable.
type RefusalHistory []model.TimeRange

// AddRange also joins the ranges that are within two windows of added, which changes no result of MayBePartial.
func (h RefusalHistory) AddRange(added model.TimeRange, window time.Duration) RefusalHistory {
	if h.CoversRange(added) {
		return h
	}
	first := sort.Search(len(h), func(index int) bool { return added.From.Sub(h[index].To) <= 2*window })
	end := first
	for ; end < len(h) && h[end].From.Sub(added.To) <= 2*window; end++ {
		added = model.TimeRange{From: min(added.From, h[end].From), To: max(added.To, h[end].To)}
	}
	h = slices.Concat(h[:first], RefusalHistory{added}, h[end:])
	if len(h) > maxRefusalRanges {
		closest := 1
		for index := 2; index < len(h); index++ {
			if h[index].From-h[index-1].To < h[closest].From-h[closest-1].To {
				closest = index
			}
		}
		h[closest-1].To = h[closest].To
		h = slices.Delete(h, closest, closest+1)
	}
	return h
}

// FindRange returns the first range that ends after moment, or an empty one.
func (h RefusalHistory) FindRange(moment model.Time) model.TimeRange {
	if index := sort.Search(len(h), func(index int) bool { return h[index].To > moment }); index < len(h) {
		return h[index]
	}
	return model.TimeRange{}
}

// ContainsTime reports whether a range of h contains moment.
func (h RefusalHistory) ContainsTime(moment model.Time) bool {
	return h.FindRange(moment).Contains(moment)
}

// CoversRange reports whether one range of h contains all of times.
func (h RefusalHistory) CoversRange(times model.TimeRange) bool {
	found := h.FindRange(times.From)
	return found.From <= times.From && times.To <= found.To
}

// MayBePartial reports whether spans were refused within a window of start, so that a trace which opened then may lack
// some. The answer is final once the frontier has passed that window.
func (s *State) MayBePartial(start model.Time) bool {
	return s.MayHavePartialTraces(model.TimeRange{From: start, To: start + 1})
}

// MayHavePartialTraces reports whether MayBePartial is true for any of starts.
func (s *State) MayHavePartialTraces(starts model.TimeRange) bool {
	near := s.GetNearRange(starts)
	return s.Refusals.FindRange(near.From).Overlaps(near)
}

// GetNearRange returns the times within a window of times.
func (s *State) GetNearRange(times model.TimeRange) model.TimeRange {
	return model.TimeRange{From: times.From.Add(-s.Settings.Window), To: times.To.Add(s.Settings.Window)}
}

// MayAllBePartial reports whether MayBePartial is true for all of starts.
func (s *State) MayAllBePartial(starts model.TimeRange) bool {
	found := s.Refusals.FindRange(starts.From.Add(-s.Settings.Window))
	return found.From.Add(-s.Settings.Window) <= starts.From && starts.To <= found.To.Add(s.Settings.Window)
}

// IsExpired reports whether no retained record opened within a window of times.
func (s *State) IsExpired(times model.TimeRange) bool {
	return times.To < s.Expiry.DeletedBefore.Add(-2*s.Settings.Bucket-s.Settings.Window)
}

// refusalChange turns one RefusalHistory into the next, which usually differs only in its last range.
type refusalChange struct {
	_         struct{} `cbor:",toarray"`
	KeptCount int
	Added     RefusalHistory
}

func diffRefusals(base, next RefusalHistory) *refusalChange {
	if slices.Equal(base, next) {
		return nil
	}
	keptCount := 0
	for keptCount < min(len(base), len(next)) && base[keptCount] == next[keptCount] {
		keptCount++
	}
	return &refusalChange{KeptCount: keptCount, Added: next[keptCount:]}
}

func (c *refusalChange) applyTo(base RefusalHistory) RefusalHistory {
	if c == nil {
		return base
	}
	return slices.Concat(base[:min(c.KeptCount, len(base))], c.Added)
}

// RefusalMargin is the time for which records stay marked after a refusal, a node's failure or an outage of the
// metadata. It is a Collector's longest default backoff, and exceeds a lease.
const RefusalMargin = 45 * time.Second

// NewRefusalPeriod returns the period that is recorded for a fault from start to end.
func NewRefusalPeriod(start, end model.Time) model.TimeRange {
	return model.TimeRange{From: start, To: end.Add(RefusalMargin)}
}
