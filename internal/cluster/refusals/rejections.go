package refusals

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// RecordRejection is RecordRefusal for spans that the limits of services have rejected.
func (r *Recorder) RecordRejection(services []string) {
	current, now := r.getState(), r.clock.GetTime()
	period := state.NewRefusalPeriod(now, now)
	if period.From.Add(-current.Settings.Window) < current.GetStoredMarksStart() {
		r.RecordRefusal()
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, service := range services {
		r.pendingRejections = r.pendingRejections.AddRange(service, period, current)
	}
}

// listPendingRejections returns NodeStatus.Rejections.
func (r *Recorder) listPendingRejections() state.RejectionPeriods {
	state := r.getState()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isReported := func(service string, times model.TimeRange) bool {
		return state.Rejections.Periods[service].CoversRange(times) || state.IsRejectionObsolete(times)
	}
	r.pendingRejections = r.pendingRejections.DeleteRanges(isReported)
	return r.pendingRejections
}
