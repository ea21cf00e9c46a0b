package priority

import (
	"sync"
	"time"
)

// Scans are in a burst once they have run for minBurstTime without a gap of minIdleTime. An ordinary read batch is
// shorter, so each of its requests is scanned while it is still in the CPU's cache.
const (
	minBurstTime = 15 * time.Millisecond
	minIdleTime  = 2 * time.Millisecond
)

// scanQueue limits the concurrent scans, and starts the waiting ones in arrival order.
type scanQueue struct {
	slots chan struct{}

	mutex                     sync.Mutex
	activeCount, waitingCount int
	// queuedAt is when the oldest waiting scan, or the one before it, was queued.
	queuedAt           time.Time
	busySince, lastEnd time.Time
}

func (q *scanQueue) acquireSlot() (isBurst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	startTime := time.Now()
	if q.activeCount+q.waitingCount == 0 && startTime.Sub(q.lastEnd) >= minIdleTime {
		q.busySince = startTime
	}
	if q.waitingCount++; q.waitingCount == 1 {
		q.queuedAt = startTime
	}
	q.mutex.Unlock()
	q.slots <- struct{}{}
	q.mutex.Lock()
	q.waitingCount, q.activeCount, q.queuedAt = q.waitingCount-1, q.activeCount+1, startTime
	return time.Since(q.busySince) >= minBurstTime
}

func (q *scanQueue) releaseSlot() {
	q.mutex.Lock()
	q.activeCount, q.lastEnd = q.activeCount-1, time.Now()
	q.mutex.Unlock()
	<-q.slots
}

func (q *scanQueue) getDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingCount == 0 {
		return 0
	}
	return time.Since(q.queuedAt)
}
