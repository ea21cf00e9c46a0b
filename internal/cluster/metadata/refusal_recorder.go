package metadata

import (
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
)

// RefusalRecorder adds the refusals of one node to State.Refusals before a client learns of them, so that a crash of
// the node cannot leave a torn trace unmarked. It is safe for concurrent use.
type RefusalRecorder struct {
	Service *Service
	commits singleflight.Group

	mutex sync.Mutex
	// pending has the refusals that the state may lack.
	pending RefusalHistory
}

// RecordRefusal returns once the state covers the current time, which takes a commit at the start of an overload.
// Without a leader it does not wait, and a later heartbeat reports the refusal.
func (r *RefusalRecorder) RecordRefusal() {
	state, now := r.Service.GetState(), r.Service.GetTime()
	lease := model.TimeRange{From: now, To: now.Add(refusalLeaseSteps * state.getHeartbeatInterval())}
	r.mutex.Lock()
	r.pending = r.pending.addRange(lease, state.Settings.Window)
	r.mutex.Unlock()
	if !state.AllowsFormat(model.FormatVersion4) {
		return
	}
	// A commit that is already running may cover only earlier times, or only later ones.
	for attempt := 0; attempt < 2 && !r.isRecorded(now) && r.Service.hasLeaderContact(); attempt++ {
		if _, err, _ := r.commits.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), refusalCommitTimeout)
			defer cancel()
			return r.Service.executeOperation(ctx, operation{AddRefusal: &lease})
		}); err != nil {
			return
		}
	}
}

func (r *RefusalRecorder) isRecorded(moment model.Time) bool {
	return r.Service.GetState().Refusals.findRange(moment).Contains(moment)
}

// getHeartbeatInterval returns the usual time between two heartbeats of a node.
func (s *State) getHeartbeatInterval() time.Duration {
	return s.Settings.EpochLength + s.getHeartbeatExtension()
}

// ListPending returns NodeStatus.Refusals.
func (r *RefusalRecorder) ListPending() RefusalHistory {
	state := r.Service.GetState()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = slices.DeleteFunc(slices.Clone(r.pending), func(times model.TimeRange) bool {
		return state.Refusals.coversRange(times) || state.isExpired(times)
	})
	return r.pending
}
