package priority

import (
	"sync/atomic"
	"time"
)

const (
	// timeSlice is the time for which background work can delay each step of a commit.
	timeSlice = time.Millisecond
	// After waiting for starvationTimeout, background work runs for 1/starvationDivisor of the time that it has waited.
	starvationTimeout = 40 * time.Millisecond
	starvationDivisor = 10
	suspensionTime    = time.Second
)

// scheduler is what backgroundQueue needs of the Go scheduler.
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

// backgroundQueue gives time slices to background goroutines, in call order, when no other goroutine is runnable.
type backgroundQueue struct {
	scheduler scheduler
	// head is a lock. Its holder is the only goroutine that uses scheduler.
	head chan struct{}
	// sliceEnd and suspensionEnd are nanoseconds after origin.
	origin                  time.Time
	sliceEnd, suspensionEnd atomic.Int64
}

func newBackgroundQueue(scheduler scheduler) *backgroundQueue {
	return &backgroundQueue{scheduler: scheduler, head: make(chan struct{}, 1), origin: time.Now()}
}

func (q *backgroundQueue) getTime() int64 { return int64(time.Since(q.origin)) }

func (q *backgroundQueue) waitForTimeSlice() {
	if q.getTime() < max(q.sliceEnd.Load(), q.suspensionEnd.Load()) {
		return
	}
	q.head <- struct{}{}
	defer func() { <-q.head }()
	startTime, load := time.Now(), q.scheduler.getLoad()
	// Only an idle processor polls the network, so without one a backlog can be hidden in the sockets.
	for mustWait := load.hasBacklog || !load.hasIdleProcessor; mustWait && q.getTime() >= q.suspensionEnd.Load(); {
		q.scheduler.waitForNetworkPoll()
		mustWait = q.scheduler.getLoad().hasBacklog
		if waitTime := time.Since(startTime); waitTime >= starvationTimeout {
			q.suspendWaiting(min(waitTime/starvationDivisor, suspensionTime))
		}
	}
	q.sliceEnd.Store(q.getTime() + int64(timeSlice))
}

func (q *backgroundQueue) suspendWaiting(duration time.Duration) {
	q.suspensionEnd.Store(max(q.suspensionEnd.Load(), q.getTime()+int64(duration)))
}
