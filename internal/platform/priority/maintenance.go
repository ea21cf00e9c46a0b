package priority

import (
	"sync/atomic"
	"time"
)

const (
	// maxMaintenanceWait keeps maintenance from stopping entirely in an overloaded cluster.
	maxMaintenanceWait      = 100 * time.Millisecond
	maintenancePollInterval = 5 * time.Millisecond
	// maintenancePercent is low, because a replay coincides with the requests that clients resend after a failure.
	maintenancePercent = 10
)

// maintenanceQueue gives its goroutines the time slices of background that no other goroutine waits for. So it takes
// no further share from requests, and has maintenancePercent of the time on a node without other work.
type maintenanceQueue struct {
	background *timeSliceQueue
	// head is a lock.
	head chan struct{}
	// ownSliceEnd is background.sliceEnd, if this queue has obtained that slice. It belongs to head.
	ownSliceEnd int64
	// sliceEnd is in nanoseconds after background.origin.
	sliceEnd atomic.Int64
}

// isBackgroundBusy reports whether a goroutine of the background level waits, or is in a slice that it has obtained.
// A starved level gets long slices, during which none waits.
func (q *maintenanceQueue) isBackgroundBusy() bool {
	end := q.background.sliceEnd.Load()
	return q.background.hasWaiters() || end != q.ownSliceEnd && q.background.getTime() < end+int64(timeSlice)
}

func (q *maintenanceQueue) waitForTimeSlice() {
	if q.background.getTime() < q.sliceEnd.Load() {
		return
	}
	q.head <- struct{}{}
	defer func() { <-q.head }()
	for startTime := time.Now(); q.isBackgroundBusy() && time.Since(startTime) < maxMaintenanceWait; {
		time.Sleep(maintenancePollInterval)
	}
	previousEnd := q.background.sliceEnd.Load()
	q.background.waitWithShare(maintenancePercent)
	if end := q.background.sliceEnd.Load(); end != previousEnd && !q.background.hasWaiters() {
		q.ownSliceEnd = end
	}
	q.sliceEnd.Store(q.background.getTime() + int64(timeSlice))
}
