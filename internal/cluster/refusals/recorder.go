package refusals

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// ConfirmGap follows a correction of the clock by a call that was sent at the monotonic time checkedAt.
func (r *Recorder) ConfirmGap(checkedAt time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start, pauseLength := r.clock.TakeGap(checkedAt)
	if pauseLength >= state.DownTimeout {
		// The leader has covered the earlier part of a pause that exceeds a lease.
		r.addRefusalLocked(max(start, r.clock.GetTime().Add(-r.getState().GetLeaseDuration())))
	}
}

// Recorder holds the refusals of one node until State.Refusals has them.
type Recorder struct {
	clock    *clock.Clock
	getState func() *state.State

	mutex             sync.Mutex
	pending           state.RefusalHistory
	pendingRejections state.RejectionPeriods
	// waitCounts has the number of requests that wait for their commit, by the result of BeginCommitWait.
	waitCounts map[model.Time]int
}

// NewRecorder returns the Recorder of the node with clusterClock. getState returns that node's newest state.
func NewRecorder(clusterClock *clock.Clock, getState func() *state.State) *Recorder {
	return &Recorder{clock: clusterClock, getState: getState, waitCounts: map[model.Time]int{}}
}

// AddToStatus sets the fields of status that report refusals and rejections.
func (r *Recorder) AddToStatus(status *state.NodeStatus) {
	status.OldestCommitWait = r.getOldestCommitWait()
	status.Refusals, status.Rejections = r.ListPendingRefusals(), r.listPendingRejections()
}

// RecordRefusal must precede a refusal. A heartbeat reports it, and the frontier waits for that heartbeat or for
// the leader to assume a refusal.
func (r *Recorder) RecordRefusal() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addRefusalLocked(r.clock.GetTime())
}

// RecordMissedDeadline is RecordRefusal for an agent's attempt that this node has delayed past deadline. It has
// started up to half a window before that. The leader omits any part that is final already.
func (r *Recorder) RecordMissedDeadline(deadline model.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addRefusalLocked(deadline.Add(-r.getState().Settings.Window / 2))
}

// addRefusalLocked records a fault from start until now. The caller must hold r.mutex.
func (r *Recorder) addRefusalLocked(start model.Time) {
	r.pending = r.pending.AddRange(state.NewRefusalPeriod(start, r.clock.GetTime()),
		r.getState().Settings.Window)
}

// BeginCommitWait returns the argument of EndCommitWait. Until that call, the frontier stays before the current time,
// because the request may still fail, and then has torn the traces that are open now.
func (r *Recorder) BeginCommitWait() (start model.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start = r.clock.GetTime()
	r.waitCounts[start]++
	return start
}

// EndCommitWait counts the time since start as a refusal, unless isCommitted.
func (r *Recorder) EndCommitWait(start model.Time, isCommitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitCounts[start]--
	if r.waitCounts[start] == 0 {
		delete(r.waitCounts, start)
	}
	if !isCommitted {
		r.addRefusalLocked(start)
	}
}

// getOldestCommitWait returns NodeStatus.OldestCommitWait, for which an unconfirmed pause counts as a wait. It must
// precede ListPendingRefusals.
func (r *Recorder) getOldestCommitWait() (oldest model.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest = r.clock.GetGap().Start
	for start := range r.waitCounts {
		oldest = min(cmp.Or(oldest, start), start)
	}
	return oldest
}

// ListPendingRefusals returns NodeStatus.Refusals.
func (r *Recorder) ListPendingRefusals() state.RefusalHistory {
	state := r.getState()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = slices.DeleteFunc(slices.Clone(r.pending), func(times model.TimeRange) bool {
		isFinal := times.To <= state.GetFinalRefusalsEnd()
		return isFinal || state.Refusals.CoversRange(times) || state.IsExpired(times)
	})
	return r.pending
}
