package priority

import (
	"runtime"
	"sync"
	"time"
)

const (
	probeInterval = 25 * time.Millisecond
	maxProbeTime  = 10 * time.Millisecond
)

// runQueue decides when a scan that holds a slot goes to the end of Go's run queue.
type runQueue struct {
	mutex                 sync.Mutex
	isProbing             bool
	probedAt, nextYieldAt time.Time
}

// detectBacklog yields once per probeInterval, and always while such a probe has taken over maxProbeTime. Scans run
// to completion, so the slots would otherwise never fill.
func (q *runQueue) detectBacklog() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if age := time.Since(q.probedAt); q.isProbing && age > maxProbeTime {
		q.yieldLocked()
	} else if age > probeInterval {
		q.isProbing, q.probedAt = true, time.Now()
		q.yieldLocked()
		q.isProbing = false
	}
}

// yieldProcessor follows a wait for a slot, because a goroutine that a channel wakes runs before all others. It yields
// at most half of the time, so that long-running goroutines cannot starve the scans.
func (q *runQueue) yieldProcessor() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if startTime := time.Now(); startTime.After(q.nextYieldAt) {
		q.yieldLocked()
		q.nextYieldAt = time.Now().Add(time.Since(startTime))
	}
}

// yieldLocked releases mutex while it yields.
func (q *runQueue) yieldLocked() {
	q.mutex.Unlock()
	runtime.Gosched()
	q.mutex.Lock()
}
