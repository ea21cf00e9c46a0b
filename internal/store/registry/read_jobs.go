package registry

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// The timeout of an attempt detects a failed leader, and must not limit a read's time in the queue or its work. So a
// leader runs a read as a job, which outlives the attempt. After maxHoldTime it answers that the job is pending, and
// the caller's next attempt waits for the same job.

const (
	// maxHoldTime is below minAttemptTimeout, and below the silence after which the transport checks a route.
	maxHoldTime = time.Second
	// A job is cancelled if no attempt has followed within jobGracePeriod of the previous one's deadline.
	jobGracePeriod = 2 * time.Second
)

// pendingError replaces the result of a job that is still queued or running. It is a part of the response.
type pendingError struct {
	// IsNew is true if this attempt has started the job.
	IsNew       bool `cbor:",omitempty"`
	HasAdvanced bool `cbor:",omitempty"`
}

func (pendingError) Error() string { return "the read is still in progress" }

// readJob is one read of a peer.
type readJob struct {
	cancel context.CancelFunc
	// finished is closed once result and err are set.
	finished chan struct{}
	result   any
	err      error
	isQueued atomic.Bool
	// stepCount counts the rows, blocks and traces that the job has read.
	stepCount atomic.Uint64

	// readJobs.mutex guards the remaining fields. The counts are those at the last pendingError.
	expiry                          *time.Timer
	lastStepCount, lastAdvanceCount uint64
}

// stepCountingContext is the context of a consensus.Reader, which calls Err before each step.
type stepCountingContext struct {
	context.Context
	job *readJob
}

func (c stepCountingContext) Err() error {
	c.job.stepCount.Add(1)
	return c.Context.Err()
}

// readJobs has a node's jobs by request.ReadID. The zero value is empty.
type readJobs struct {
	mutex sync.Mutex
	byID  map[uint64]*readJob
	// advanceCount increases while any job advances, which is progress for the queued ones.
	advanceCount atomic.Uint64
}

// waitForJob returns the result of the job with id, which it starts unless it exists, or a pendingError. The job
// stops if ctx is cancelled. An id of zero is from a peer that knows no jobs, and limits run to ctx.
func (j *readJobs) waitForJob(
	ctx context.Context, id uint64, run func(context.Context, *readJob) (any, error),
) (any, error) {
	deadline, hasDeadline := ctx.Deadline()
	if id == 0 || !hasDeadline {
		return run(ctx, new(readJob))
	}
	job, isNew := j.openJob(ctx, id, time.Until(deadline)+jobGracePeriod, run)
	timer := time.NewTimer(maxHoldTime)
	defer timer.Stop()
	select {
	case <-job.finished:
		j.closeJob(id, job)
		return job.result, job.err
	case <-timer.C:
		return nil, pendingError{IsNew: isNew, HasAdvanced: j.takeProgress(job)}
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.Canceled) {
			j.closeJob(id, job)
		}
		return nil, ctx.Err()
	}
}

// openJob finds or starts the job with id, and makes it expire after timeout.
func (j *readJobs) openJob(
	ctx context.Context, id uint64, timeout time.Duration, run func(context.Context, *readJob) (any, error),
) (_ *readJob, isNew bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if job := j.byID[id]; job != nil {
		job.expiry.Reset(timeout)
		return job, false
	}
	job := &readJob{finished: make(chan struct{}), lastAdvanceCount: j.advanceCount.Load()}
	ctx, job.cancel = context.WithCancel(context.WithoutCancel(ctx))
	job.expiry = time.AfterFunc(timeout, func() { j.closeJob(id, job) })
	if j.byID == nil {
		j.byID = map[uint64]*readJob{}
	}
	j.byID[id] = job
	go func() {
		defer close(job.finished)
		job.result, job.err = run(ctx, job)
	}()
	return job, true
}

func (j *readJobs) closeJob(id uint64, job *readJob) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	job.cancel()
	job.expiry.Stop()
	if j.byID[id] == job {
		delete(j.byID, id)
	}
}

// takeProgress reports whether job, or the queue in which it waits, has advanced since the last call.
func (j *readJobs) takeProgress(job *readJob) (hasAdvanced bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	stepCount, advanceCount := job.stepCount.Load(), j.advanceCount.Load()
	if hasAdvanced = stepCount != job.lastStepCount; hasAdvanced {
		j.advanceCount.Add(1)
	}
	hasAdvanced = hasAdvanced || job.isQueued.Load() && advanceCount != job.lastAdvanceCount
	job.lastStepCount, job.lastAdvanceCount = stepCount, advanceCount
	return hasAdvanced
}
