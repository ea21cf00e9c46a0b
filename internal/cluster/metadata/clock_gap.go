package metadata

import (
	"time"

	"flowdedup/internal/cluster/state"
)

// confirmGap follows a correction of the clock by a call that was sent at the monotonic time checkedAt.
func (s *Service) confirmGap(checkedAt time.Duration) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	start, pauseLength := s.Clock.TakeGap(checkedAt)
	if pauseLength >= state.DownTimeout {
		// assumeRefusals has covered the earlier part of a pause that exceeds a lease.
		s.addRefusalLocked(max(start, s.GetTime().Add(-s.GetState().GetLeaseDuration())))
	}
}
