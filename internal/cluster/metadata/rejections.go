package metadata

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

func (p RejectionPeriods) addRange(service string, times model.TimeRange, state *State) RejectionPeriods {
	if p[service].coversRange(times) {
		return p
	}
	p = cloneMap(p)
	p[service] = p[service].addRange(times, state.Settings.Window)
	return p
}

func (p RejectionPeriods) deleteRanges(isDeleted func(service string, times model.TimeRange) bool) RejectionPeriods {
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
		return !s.Rejections.Periods[service].findRange(near.From).Overlaps(near)
	})
}

// RecordRejection is RecordRefusal for spans that the limits of services have rejected.
func (s *Service) RecordRejection(services []string) {
	state, now := s.GetState(), s.GetTime()
	period := newRefusalPeriod(now, now)
	if period.From.Add(-state.Settings.Window) < state.GetStoredMarksStart() {
		s.RecordRefusal()
		return
	}
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	for _, service := range services {
		s.refusals.pendingRejections = s.refusals.pendingRejections.addRange(service, period, state)
	}
}

// listPendingRejections returns NodeStatus.Rejections.
func (s *Service) listPendingRejections() RejectionPeriods {
	state := s.GetState()
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	isReported := func(service string, times model.TimeRange) bool {
		return state.Rejections.Periods[service].coversRange(times) || state.isRejectionObsolete(times)
	}
	s.refusals.pendingRejections = s.refusals.pendingRejections.deleteRanges(isReported)
	return s.refusals.pendingRejections
}

func (s *State) isRejectionObsolete(times model.TimeRange) bool {
	return s.GetNearRange(times).To < s.Cursor
}

func (s *State) addReportedRejections(node *observedNode) {
	for _, service := range slices.Sorted(maps.Keys(node.rejections)) {
		for _, times := range node.rejections[service] {
			s.Rejections.Periods = s.Rejections.Periods.addRange(service, times, s)
		}
	}
}

// updateRejections must precede advanceFrontier.
func (c *controller) updateRejections(state *State) {
	for _, member := range state.listMembers() {
		state.addReportedRejections(c.nodes[member.Process.Node])
	}
	state.Rejections.Periods = state.Rejections.Periods.deleteRanges(func(_ string, times model.TimeRange) bool {
		return state.isRejectionObsolete(times)
	})
}
