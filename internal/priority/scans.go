package priority

import (
	"runtime"
	"sync"
	"time"
)

// scanQueue limits the concurrent scans, and starts the waiting ones in arrival order.
type scanQueue struct {
	slots chan struct{}

	mutex        sync.Mutex
	waitingCount int
	// queuedAt is when the oldest waiting scan, or the one before it, was queued.
	queuedAt    time.Time
	nextYieldAt time.Time
}

func (q *scanQueue) acquireSlot() (hasWaited bool) {
	select {
	case q.slots <- struct{}{}:
		return false
	default:
	}
	startTime := time.Now()
	q.updateQueue(1, startTime)
	q.slots <- struct{}{}
	q.updateQueue(-1, startTime)
	q.yieldProcessor()
	return true
}

func (q *scanQueue) releaseSlot() { <-q.slots }

func (q *scanQueue) updateQueue(change int, queuedAt time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingCount == 0 || change < 0 {
		q.queuedAt = queuedAt
	}
	q.waitingCount += change
}

// yieldProcessor follows a wait for a slot, because a goroutine that a channel wakes runs before all others. It yields
// at most half of the time, so that long-running goroutines cannot starve the scans.
func (q *scanQueue) yieldProcessor() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if startTime := time.Now(); startTime.After(q.nextYieldAt) {
		q.mutex.Unlock()
		runtime.Gosched()
		q.mutex.Lock()
		q.nextYieldAt = time.Now().Add(time.Since(startTime))
	}
}

func (q *scanQueue) getDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingCount == 0 {
		return 0
	}
	return time.Since(q.queuedAt)
}
