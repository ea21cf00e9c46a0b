package metadata

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// RecordRejection is RecordRefusal for spans that the limits of services have rejected.
func (s *Service) RecordRejection(services []string) {
	current, now := s.GetState(), s.GetTime()
	period := state.NewRefusalPeriod(now, now)
	if period.From.Add(-current.Settings.Window) < current.GetStoredMarksStart() {
		s.RecordRefusal()
		return
	}
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	for _, service := range services {
		s.refusals.pendingRejections = s.refusals.pendingRejections.AddRange(service, period, current)
	}
}

// listPendingRejections returns NodeStatus.Rejections.
func (s *Service) listPendingRejections() state.RejectionPeriods {
	state := s.GetState()
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	isReported := func(service string, times model.TimeRange) bool {
		return state.Rejections.Periods[service].CoversRange(times) || state.IsRejectionObsolete(times)
	}
	s.refusals.pendingRejections = s.refusals.pendingRejections.DeleteRanges(isReported)
	return s.refusals.pendingRejections
}
