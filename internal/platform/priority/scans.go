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
	mutex sync.Mutex
	// activeCount exceeds slotCount only after that has decreased, until enough scans have ended.
	slotCount, activeCount int
	// hasReserve is true if slotCount leaves processors free.
	hasReserve         bool
	waiters            []scanWaiter
	busySince, lastEnd time.Time
}

type scanWaiter struct {
	queuedAt time.Time
	// started receives the result of acquireSlot.
	started chan bool
}

// SetProcessorCount follows a change of GOMAXPROCS.
func (g *Gate) SetProcessorCount(count int) {
	if g != nil {
		g.scans.setSlotCount(count, max(g.coreCount, minScanSlots))
	}
}

func (q *scanQueue) setSlotCount(processorCount, maxSlotCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasReserve = processorCount >= processorsPerReserve
	q.slotCount = maxSlotCount
	if q.hasReserve {
		q.slotCount = min(maxSlotCount, processorCount-processorCount/processorsPerReserve)
	}
	q.startWaiters(time.Now())
}

func (q *scanQueue) acquireSlot() (mustYield bool) {
	q.mutex.Lock()
	now := time.Now()
	if q.activeCount == 0 && now.Sub(q.lastEnd) >= minIdleTime {
		q.busySince = now
	}
	if q.activeCount < q.slotCount {
		defer q.mutex.Unlock()
		return q.startScan(now)
	}
	started := make(chan bool, 1)
	q.waiters = append(q.waiters, scanWaiter{queuedAt: now, started: started})
	q.mutex.Unlock()
	return <-started
}

func (q *scanQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.lastEnd = time.Now()
	q.startWaiters(q.lastEnd)
}

// startWaiters restores the invariant that no scan waits while a slot is free.
func (q *scanQueue) startWaiters(now time.Time) {
	for len(q.waiters) > 0 && q.activeCount < q.slotCount {
		q.waiters[0].started <- q.startScan(now)
		q.waiters = q.waiters[1:]
	}
}

func (q *scanQueue) startScan(now time.Time) (mustYield bool) {
	q.activeCount++
	return !q.hasReserve && now.Sub(q.busySince) >= minBurstTime
}

func (q *scanQueue) getDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) == 0 {
		return 0
	}
	return time.Since(q.waiters[0].queuedAt)
}
