package state

import (
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
)

// Rejections tells when service limits have rejected spans of traces that may not be stored yet. It is immutable.
// A rejection marks only the traces that it may have cut, which a materializer finds out.
type Rejections struct {
	Periods RejectionPeriods `cbor:",omitempty"`
	// KnownFrom is the time from which only the processes of the live members have rejected spans.
	KnownFrom model.Time `cbor:",omitempty"`
}

// RejectionPeriods is indexed by the keys of State.ServiceLimits. It is immutable, and nil if it is empty.
type RejectionPeriods map[string]RefusalHistory

// AddRange returns p with times in the history of service. It does not modify p.
func (p RejectionPeriods) AddRange(service string, times model.TimeRange, state *State) RejectionPeriods {
	if p[service].CoversRange(times) {
		return p
	}
	p = cloneMap(p)
	p[service] = p[service].AddRange(times, state.Settings.Window)
	return p
}

// DeleteRanges returns a copy of p without the ranges that satisfy isDeleted.
func (p RejectionPeriods) DeleteRanges(isDeleted func(service string, times model.TimeRange) bool) RejectionPeriods {
	kept := RejectionPeriods{}
	for service, history := range p {
		history = slices.DeleteFunc(slices.Clone(history), func(times model.TimeRange) bool {
			return isDeleted(service, times)
		})
		if len(history) > 0 {
			kept[service] = history
		}
	}
	if len(kept) == 0 {
		return nil
	}
	return kept
}

// GetStoredMarksStart returns the start of the first bucket whose records have their marks in the registry.
func (s *State) GetStoredMarksStart() model.Time {
	if s.Version5From == 0 {
		return 0
	}
	return s.Settings.GetBucket(s.Version5From - 1).To
}

// ListRejectedServices returns the limits that have rejected spans within a window of start, in ascending order. The
// result is final once the frontier has passed that window, and until Cursor passes start.
func (s *State) ListRejectedServices(start model.Time) []string {
	near := s.GetNearRange(model.TimeRange{From: start, To: start + 1})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Rejections.Periods)), func(service string) bool {
		return !s.Rejections.Periods[service].FindRange(near.From).Overlaps(near)
	})
}

// IsRejectionObsolete reports whether every trace that opened within a window of times is finished.
func (s *State) IsRejectionObsolete(times model.TimeRange) bool {
	return s.GetNearRange(times).To < s.Cursor
}
