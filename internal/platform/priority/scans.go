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

// With processorsPerReserve or more, one in that many processors is kept free of scans, which then need not yield.
// Yielding starts them one at a time, which stopped a node at about three busy cores (journal/single-node.md).
const processorsPerReserve = 4

// scanQueue limits the concurrent scans, and starts the waiting ones in arrival order.
type scanQueue struct {
	slots chan struct{}

	mutex                     sync.Mutex
	activeCount, waitingCount int
	// queuedAt is when the oldest waiting scan, or the one before it, was queued.
	queuedAt           time.Time
	busySince, lastEnd time.Time
	// withheldCount slots are occupied by no scan. hasReserve is true if that leaves processors free.
	withheldCount int
	hasReserve    bool
}

// SetProcessorCount follows a change of GOMAXPROCS. A decrease takes effect as far as slots are free, so the caller
// repeats the call.
func (g *Gate) SetProcessorCount(count int) {
	if g != nil {
		g.scans.limitSlots(count)
	}
}

func (q *scanQueue) limitSlots(processorCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	limit := cap(q.slots)
	if processorCount >= processorsPerReserve {
		limit = min(limit, processorCount-processorCount/processorsPerReserve)
	}
	for ; q.withheldCount > cap(q.slots)-limit; q.withheldCount-- {
		<-q.slots
	}
	for isFree := true; isFree && q.withheldCount < cap(q.slots)-limit; {
		select {
		case q.slots <- struct{}{}:
			q.withheldCount++
		default:
			isFree = false
		}
	}
	q.hasReserve = processorCount >= processorsPerReserve && cap(q.slots)-q.withheldCount < processorCount
}

func (q *scanQueue) acquireSlot() (mustYield bool) {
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
	return !q.hasReserve && time.Since(q.busySince) >= minBurstTime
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
