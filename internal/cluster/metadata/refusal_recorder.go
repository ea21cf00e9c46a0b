package metadata

import (
	"cmp"
	"slices"
	"sync"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// refusalRecorder holds the refusals of one node until State.Refusals has them.
type refusalRecorder struct {
	mutex             sync.Mutex
	pending           state.RefusalHistory
	pendingRejections state.RejectionPeriods
	// waitCounts has the number of requests that wait for their commit, by the result of BeginCommitWait.
	waitCounts map[model.Time]int
}

// RecordRefusal must precede a refusal. A heartbeat reports it, and the frontier waits for that heartbeat or for
// assumeRefusals.
func (s *Service) RecordRefusal() {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	s.addRefusalLocked(s.GetTime())
}

// addRefusalLocked records a fault from start until now. The caller must hold s.refusals.mutex.
func (s *Service) addRefusalLocked(start model.Time) {
	s.refusals.pending = s.refusals.pending.AddRange(state.NewRefusalPeriod(start, s.GetTime()),
		s.GetState().Settings.Window)
}

// BeginCommitWait returns the argument of EndCommitWait. Until that call, the frontier stays before the current time,
// because the request may still fail, and then has torn the traces that are open now.
func (s *Service) BeginCommitWait() (start model.Time) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	start = s.GetTime()
	if s.refusals.waitCounts == nil {
		s.refusals.waitCounts = map[model.Time]int{}
	}
	s.refusals.waitCounts[start]++
	return start
}

// EndCommitWait counts the time since start as a refusal, unless isCommitted.
func (s *Service) EndCommitWait(start model.Time, isCommitted bool) {
	recorder := &s.refusals
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.waitCounts[start]--
	if recorder.waitCounts[start] == 0 {
		delete(recorder.waitCounts, start)
	}
	if !isCommitted {
		s.addRefusalLocked(start)
	}
}

// getOldestCommitWait returns NodeStatus.OldestCommitWait, for which an unconfirmed pause counts as a wait. It must
// precede listPendingRefusals.
func (s *Service) getOldestCommitWait() (oldest model.Time) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	oldest = s.Clock.GetGap().Start
	for start := range s.refusals.waitCounts {
		oldest = min(cmp.Or(oldest, start), start)
	}
	return oldest
}

// listPendingRefusals returns NodeStatus.Refusals.
func (s *Service) listPendingRefusals() state.RefusalHistory {
	state := s.GetState()
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	s.refusals.pending = slices.DeleteFunc(slices.Clone(s.refusals.pending), func(times model.TimeRange) bool {
		isFinal := times.To <= state.GetFinalRefusalsEnd()
		return isFinal || state.Refusals.CoversRange(times) || state.IsExpired(times)
	})
	return s.refusals.pending
}
