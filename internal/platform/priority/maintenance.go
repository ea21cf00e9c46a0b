package priority

import (
	"sync/atomic"
	"time"
)

const (
	// maxMaintenanceWait keeps maintenance from stopping entirely in an overloaded cluster.
	maxMaintenanceWait      = 100 * time.Millisecond
	maintenancePollInterval = 5 * time.Millisecond
)

// maintenanceQueue gives its goroutines the time slices of background that no other goroutine waits for. So it takes
// no further share from requests, and has the whole background share on a node that has just joined.
type maintenanceQueue struct {
	background *timeSliceQueue
	// head is a lock.
	head chan struct{}
	// sliceEnd is in nanoseconds after background.origin.
	sliceEnd atomic.Int64
}

func (q *maintenanceQueue) waitForTimeSlice() {
	if q.background.getTime() < q.sliceEnd.Load() {
		return
	}
	q.head <- struct{}{}
	defer func() { <-q.head }()
	for startTime := time.Now(); q.background.hasWaiters() && time.Since(startTime) < maxMaintenanceWait; {
		time.Sleep(maintenancePollInterval)
	}
	q.background.waitForTimeSlice()
	q.sliceEnd.Store(q.background.getTime() + int64(timeSlice))
}
