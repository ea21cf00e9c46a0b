package priority

import (
	"sync/atomic"
	"time"
)

const (
	// timeSlice is the time for which other work can delay each step of a commit.
	timeSlice = time.Millisecond
	// starvationTimeout bounds each wait during a lasting backlog.
	starvationTimeout = 40 * time.Millisecond
	suspensionTime    = time.Second
	// A processor polls the network before it takes goroutines from another, so repeated polls would be a busy wait.
	maxPollCount = 3
	// activityTimeout covers a disk read between two time slices.
	activityTimeout = 10 * time.Millisecond
)

// scheduler is what timeSliceQueue needs of the Go scheduler.
type scheduler interface {
	getLoad() schedulerLoad
	// waitForNetworkPoll returns after the goroutines with expired timers or ready sockets have become runnable.
	waitForNetworkPoll()
}

type schedulerLoad struct {
	hasIdleProcessor bool
	// hasBacklog is true if a runnable goroutine waits for a processor.
	hasBacklog bool
}

// starvationLimits gives a priority level a share of the time during a backlog.
type starvationLimits struct {
	// burstTimeout is the time for which a new backlog can stop the level entirely.
	burstTimeout time.Duration
	// runTime is the time for which the level runs after burstTimeout, and then after each starvationTimeout.
	runTime time.Duration
}

// timeSliceQueue is a priority level. Its goroutines get time slices, in call order, when no other is runnable.
type timeSliceQueue struct {
	scheduler scheduler
	// higher, unless nil, is the level whose waiting goroutines go first.
	higher *timeSliceQueue
	limits starvationLimits
	// head is a lock. Its holder is the only goroutine that uses scheduler and timeout.
	head    chan struct{}
	timeout time.Duration
	// sliceEnd and suspensionEnd are nanoseconds after origin.
	origin                  time.Time
	sliceEnd, suspensionEnd atomic.Int64
}

func newTimeSliceQueue(scheduler scheduler, higher *timeSliceQueue, limits starvationLimits) *timeSliceQueue {
	return &timeSliceQueue{
		scheduler: scheduler, higher: higher, limits: limits, timeout: limits.burstTimeout,
		head: make(chan struct{}, 1), origin: time.Now(),
	}
}

func (q *timeSliceQueue) getTime() int64 { return int64(time.Since(q.origin)) }

func (q *timeSliceQueue) hasWaiters() bool { return q != nil && len(q.head) > 0 }

func (q *timeSliceQueue) isActive() bool {
	return q.hasWaiters() || q.getTime() < max(q.sliceEnd.Load(), q.suspensionEnd.Load())+int64(activityTimeout)
}

func (q *timeSliceQueue) waitForTimeSlice() {
	if q.getTime() < max(q.sliceEnd.Load(), q.suspensionEnd.Load()) {
		return
	}
	q.head <- struct{}{}
	defer func() { <-q.head }()
	startTime, load := time.Now(), q.scheduler.getLoad()
	// Only an idle processor polls the network, so without one a backlog can be hidden in the sockets.
	mustWait := load.hasBacklog || !load.hasIdleProcessor
	for round := 0; mustWait && q.getTime() >= q.suspensionEnd.Load(); round++ {
		// Two levels that both polled would each see the other as a backlog.
		if round >= maxPollCount || q.higher.hasWaiters() {
			time.Sleep(timeSlice)
		} else {
			q.scheduler.waitForNetworkPoll()
		}
		mustWait = q.higher.hasWaiters() || q.scheduler.getLoad().hasBacklog
		if mustWait && time.Since(startTime) >= q.timeout {
			q.timeout = starvationTimeout
			q.suspendWaiting(q.limits.runTime)
		}
	}
	if !mustWait {
		q.timeout = q.limits.burstTimeout
	}
	q.sliceEnd.Store(q.getTime() + int64(timeSlice))
}

func (q *timeSliceQueue) suspendWaiting(duration time.Duration) {
	q.suspensionEnd.Store(max(q.suspensionEnd.Load(), q.getTime()+int64(duration)))
}
