package metadata

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"flowdedup/internal/platform/model"
)

const (
	// A refusal is recorded for refusalLeaseSteps heartbeats ahead, in which the next heartbeats can extend it.
	refusalLeaseSteps = 4
	// refusalCommitTimeout bounds the wait for a leader that has just failed.
	refusalCommitTimeout = time.Second
	// maxReconnectDelay is a gRPC client's longest backoff between connection attempts: 120 s plus 20% of jitter.
	maxReconnectDelay = 144 * time.Second
	// FirstRetryBackoff is a Collector's longest default wait before a request's first retry: 5 s plus 50% of jitter.
	FirstRetryBackoff = 7500 * time.Millisecond
	// MaxRetryBackoff is that before any retry: 30 s plus 50% of jitter.
	MaxRetryBackoff = 45 * time.Second
)

// refusalRecorder holds the refusals of one node until State.Refusals has them.
type refusalRecorder struct {
	commits singleflight.Group

	mutex             sync.Mutex
	pending           RefusalHistory
	pendingRejections RejectionPeriods
	pendingQueued     QueuedServices
	// retries lasts from the first of the recently refused requests to the end of the last one's backoff.
	retries model.TimeRange
	// waitCounts has the number of requests that wait for their commit, by the result of BeginCommitWait.
	waitCounts map[model.Time]int
	// pauseStart is that of the last pause below minMarkedPause, which can count until the monotonic time pauseExpiresAt.
	pauseStart     model.Time
	pauseExpiresAt time.Duration
	// isolationStart is the start of the refusal that measureIsolation may record, or zero.
	isolationStart model.Time
}

// RecordRefusal must precede a refusal. A heartbeat reports it, and the frontier waits for that heartbeat or for
// assumeRefusals.
func (s *Service) RecordRefusal() {
	s.addPendingRefusal(s.GetState().getRefusalPeriod(s.GetTime()))
}

func (s *Service) addPendingRefusal(period model.TimeRange) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	s.refusals.pending = s.refusals.pending.addRange(period, s.GetState().Settings.Window)
}

// commitRefusal commits period unless State.Refusals contains moment.
func (s *Service) commitRefusal(period model.TimeRange, moment model.Time) {
	// A commit that is already running may cover only earlier times, or only later ones.
	var err error
	for attempt := 0; !s.GetState().Refusals.containsTime(moment); attempt++ {
		if attempt == 2 || err != nil || !s.hasLeaderContact() {
			return
		}
		_, err, _ = s.refusals.commits.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), refusalCommitTimeout)
			defer cancel()
			return s.executeOperation(ctx, operation{AddRefusal: &period})
		})
	}
}

// RecordRefusedConnection is RecordRefusal for a gRPC connection, whose client sends nothing during its backoff. The
// period covers maxReconnectDelay, because the node has not seen all of the client's failed attempts. That exceeds the
// lease which a crash marks, so the period is committed first if there is a leader.
func (s *Service) RecordRefusedConnection() {
	state, now := s.GetState(), s.GetTime()
	period := state.getRefusalPeriod(now)
	period.To = period.To.Add(maxReconnectDelay)
	s.addPendingRefusal(period)
	s.commitRefusal(period, now.Add(maxReconnectDelay))
	s.RecordRefusal()
}

// RecordRefusedRequest is RecordRefusal for a request, whose client delays or drops spans until its retry. A
// Collector's interval grows by half with each attempt, and the jitter can have halved the earlier waits. So its
// backoff exceeds FirstRetryBackoff by at most 1.5 times the duration of the refusals.
func (s *Service) RecordRefusedRequest() {
	s.refusals.mutex.Lock()
	now, retries := s.GetTime(), &s.refusals.retries
	if now > retries.To.Add(FirstRetryBackoff) { // A retry also waits for its admission.
		retries.From = now
	}
	retries.To = now.Add(min(FirstRetryBackoff+now.Sub(retries.From)*3/2, MaxRetryBackoff))
	period := model.TimeRange{From: now, To: retries.To}
	s.refusals.mutex.Unlock()
	s.addPendingRefusal(period)
	s.RecordRefusal()
}

// BeginCommitWait returns the argument of EndCommitWait. Until that call, the frontier stays before the current time,
// because the request may still fail, and then has torn the traces that are open now.
func (s *Service) BeginCommitWait() (start model.Time) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	if start = s.GetTime(); s.refusals.waitCounts == nil {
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
	if recorder.waitCounts[start]--; recorder.waitCounts[start] == 0 {
		delete(recorder.waitCounts, start)
	}
	if !isCommitted {
		wait := model.TimeRange{From: start, To: max(s.GetTime(), start) + 1}
		recorder.pending = recorder.pending.addRange(wait, s.GetState().Settings.Window)
	}
}

// getOldestCommitWait returns NodeStatus.OldestCommitWait, for which a recent pause or a possible partition counts as a
// wait. It must precede listPendingRefusals.
func (s *Service) getOldestCommitWait() (oldest model.Time) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	oldest = s.getRecentPauseStartLocked()
	if start := s.refusals.isolationStart; start != 0 {
		oldest = min(cmp.Or(oldest, start), start)
	}
	for start := range s.refusals.waitCounts {
		oldest = min(cmp.Or(oldest, start), start)
	}
	return oldest
}

// listPendingRefusals returns NodeStatus.Refusals.
func (s *Service) listPendingRefusals() RefusalHistory {
	state := s.GetState()
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	s.refusals.pending = slices.DeleteFunc(slices.Clone(s.refusals.pending), func(times model.TimeRange) bool {
		isFinal := times.To <= state.GetFinalRefusalsEnd()
		return isFinal || state.Refusals.coversRange(times) || state.isExpired(times)
	})
	return s.refusals.pending
}

// getRefusalPeriod returns the period that is recorded for a refusal at now.
func (s *State) getRefusalPeriod(now model.Time) model.TimeRange {
	return model.TimeRange{From: now, To: now.Add(refusalLeaseSteps * s.getHeartbeatInterval())}
}

// getHeartbeatInterval returns the usual time between two heartbeats of a node.
func (s *State) getHeartbeatInterval() time.Duration {
	return s.Settings.EpochLength + s.getHeartbeatExtension()
}
