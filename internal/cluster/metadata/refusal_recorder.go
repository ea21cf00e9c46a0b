package metadata

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// A refusal is recorded for refusalLeaseSteps heartbeats ahead, in which the next heartbeats can extend it.
	refusalLeaseSteps = 4
	// refusalCommitTimeout bounds the wait for a leader that has just failed.
	refusalCommitTimeout = time.Second
	// maxReconnectDelay is a gRPC client's longest backoff between connection attempts: 120 s plus 20% of jitter.
	maxReconnectDelay = 144 * time.Second

	refusalsFileName = "refusals"
)

// refusalRecorder holds the refusals of one node until State.Refusals has them.
type refusalRecorder struct {
	commits singleflight.Group

	mutex             sync.Mutex
	pending           RefusalHistory
	pendingRejections RejectionPeriods
	pendingQueued     QueuedServices
	// waitCounts has the number of requests that wait for their commit, by the result of BeginCommitWait.
	waitCounts map[model.Time]int

	// fileLock is held during a write.
	fileLock *semaphore.Weighted
	// saved is the content of the file.
	saved RefusalHistory
}

type refusalsFile struct{ Refusals RefusalHistory }

// RecordRefusal must precede a refusal. From format version 5 on, a heartbeat reports it, and the frontier waits for
// that heartbeat or for assumeRefusals.
//
// A leader of format version 4 does not wait. RecordRefusal then returns once State.Refusals covers the current time,
// which takes a commit at the start of an overload. Without a leader it syncs a file instead, and a later heartbeat of
// this process or the next reports the refusal.
func (s *Service) RecordRefusal() {
	state, now, recorder := s.GetState(), s.GetTime(), &s.refusals
	lease := state.getRefusalPeriod(now)
	recorder.mutex.Lock()
	recorder.pending = recorder.pending.addRange(lease, state.Settings.Window)
	recorder.mutex.Unlock()
	if state.FormatVersion != model.FormatVersion4 {
		return
	}
	// A commit that is already running may cover only earlier times, or only later ones.
	var err error
	for attempt := 0; !s.GetState().Refusals.containsTime(now); attempt++ {
		if attempt == 2 || err != nil || !s.hasLeaderContact() {
			s.saveRefusals(now)
			return
		}
		_, err, _ = recorder.commits.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), refusalCommitTimeout)
			defer cancel()
			return s.executeOperation(ctx, operation{AddRefusal: &lease})
		})
	}
}

// RecordRefusedConnection is RecordRefusal for a gRPC connection, whose client sends nothing during its backoff. The
// period covers maxReconnectDelay, because the node has not seen all of the client's failed attempts.
func (s *Service) RecordRefusedConnection() { s.recordRefusalWithBackoff(maxReconnectDelay) }

// recordRefusalWithBackoff is RecordRefusal with a period that is longer by backoff.
func (s *Service) recordRefusalWithBackoff(backoff time.Duration) {
	state := s.GetState()
	period := state.getRefusalPeriod(s.GetTime())
	period.To = period.To.Add(backoff)
	s.refusals.mutex.Lock()
	s.refusals.pending = s.refusals.pending.addRange(period, state.Settings.Window)
	s.refusals.mutex.Unlock()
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

// getOldestCommitWait returns NodeStatus.OldestCommitWait. It must precede listPendingRefusals.
func (s *Service) getOldestCommitWait() (oldest model.Time) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	for start := range s.refusals.waitCounts {
		oldest = min(cmp.Or(oldest, start), start)
	}
	return oldest
}

func (s *Service) getRefusalsPath() string {
	return s.config.Host.Disk.PathJoin(s.config.Directory, refusalsFileName)
}

// saveRefusals returns once a write of the file has included moment, which is pending or in the state.
func (s *Service) saveRefusals(moment model.Time) {
	_ = s.refusals.fileLock.Acquire(context.Background(), 1) // It fails only when the context ends.
	defer s.refusals.fileLock.Release(1)
	if s.refusals.saved.containsTime(moment) {
		return
	}
	s.refusals.saved = s.listPendingRefusals()
	data := encodeFile(model.FormatVersion4, refusalsFile{s.refusals.saved})
	if err := host.WriteFile(s.config.Host.Disk, s.getRefusalsPath(), data); err != nil {
		s.config.Logger.Warn("cannot store the times of refusals", "path", s.getRefusalsPath(), "error", err)
	}
}

func (s *Service) loadRefusals() {
	var file refusalsFile
	data, err := host.ReadFile(s.config.Host.Disk, s.getRefusalsPath())
	if err == nil {
		err = decodeFile(data, &file)
	}
	if err == nil {
		s.refusals.pending = file.Refusals
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("cannot read the times of refusals", "path", s.getRefusalsPath(), "error", err)
	}
}

// listPendingRefusals returns NodeStatus.Refusals.
func (s *Service) listPendingRefusals() RefusalHistory {
	state := s.GetState()
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	s.refusals.pending = slices.DeleteFunc(slices.Clone(s.refusals.pending), func(times model.TimeRange) bool {
		isFinal := state.AllowsFormat(model.FormatVersion5) && times.To <= state.GetFinalRefusalsEnd()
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
