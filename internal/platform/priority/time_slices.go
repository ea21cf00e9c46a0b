package priority

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// timeSlice is the time for which other work can delay each step of a commit.
	timeSlice = time.Millisecond
	// sharedTimeSlice releases all waiting background work once a processor is idle. Starting it one goroutine at a time
	// would use half a core, however many are idle (journal/target-run.md).
	sharedTimeSlice = 5 * time.Millisecond
	// sharePeriod is the time in which a starved level gets its share once.
	sharePeriod = 50 * time.Millisecond
	// A processor polls the network before it takes goroutines from another, so repeated polls would be a busy wait.
	maxPollCount = 3
	// activityTimeout covers a disk read between two time slices.
	activityTimeout = 10 * time.Millisecond
)

// Scheduler is what a Gate needs of the Go scheduler.
type Scheduler interface {
	GetLoad() SchedulerLoad
	// WaitForNetworkPoll returns after the goroutines with expired timers or ready sockets have become runnable.
	WaitForNetworkPoll()
}

// SchedulerLoad describes the processors at one moment.
type SchedulerLoad struct {
	HasIdleProcessor bool
	// HasBacklog is true if a runnable goroutine waits for a processor.
	HasBacklog bool
}

// timeSliceQueue is a priority level. Its goroutines get time slices, in call order, when no other is runnable.
// During a lasting backlog, they get sharePercent of the time.
type timeSliceQueue struct {
	scheduler Scheduler
	// higher, unless nil, is the level whose waiting goroutines go first.
	higher       *timeSliceQueue
	sharePercent atomic.Int64
	// burstTimeout is the time for which a new backlog can stop the level entirely.
	burstTimeout time.Duration
	// While areCommitsOnTime, unless nil, is true, the level's idle time reduces deficit. A busy node would otherwise
	// take a minute to be ready for the next burst.
	areCommitsOnTime func() bool
	// sharesSlices selects sharedTimeSlice.
	sharesSlices bool
	// head is a lock. Its holder is the only goroutine that uses scheduler and deficit.
	head chan struct{}
	// deficit is the waiting time for which the level has not had its share yet.
	deficit time.Duration
	// sliceEnd is in nanoseconds after origin.
	origin   time.Time
	sliceEnd atomic.Int64
	// waitTime is the total time, in nanoseconds, for which the level has waited.
	waitTime atomic.Int64
}

func newTimeSliceQueue(
	scheduler Scheduler, higher *timeSliceQueue, sharePercent int64, burstTimeout time.Duration,
) *timeSliceQueue {
	q := &timeSliceQueue{
		scheduler: scheduler, higher: higher, burstTimeout: burstTimeout, head: make(chan struct{}, 1), origin: time.Now(),
	}
	q.sharePercent.Store(sharePercent)
	return q
}

func (q *timeSliceQueue) getTime() int64 { return int64(time.Since(q.origin)) }

func (q *timeSliceQueue) hasWaiters() bool { return q != nil && len(q.head) > 0 }

func (q *timeSliceQueue) isActive() bool {
	return q.hasWaiters() || q.getTime() < q.sliceEnd.Load()+int64(activityTimeout)
}

func (q *timeSliceQueue) waitForTimeSlice() { q.waitWithShare(q.sharePercent.Load()) }

// waitWithShare is waitForTimeSlice with percent in place of sharePercent.
func (q *timeSliceQueue) waitWithShare(percent int64) {
	if q.getTime() < q.sliceEnd.Load() {
		return
	}
	q.head <- struct{}{}
	defer func() { <-q.head }()
	if isLongSlice := q.getTime()+int64(timeSlice) < q.sliceEnd.Load(); isLongSlice {
		return
	}
	if q.areCommitsOnTime != nil && q.areCommitsOnTime() {
		q.deficit = max(q.deficit-time.Duration(max(q.getTime()-q.sliceEnd.Load(), 0)), 0)
	}
	share, runTime := float64(percent)/100, timeSlice
	waitPerRunTime := (1 - share) / share
	previousDeficit := q.deficit
	load, isStarved := q.waitForBacklog(q.burstTimeout + scaleDuration(sharePeriod, 1-share))
	q.waitTime.Add(int64(q.deficit - previousDeficit))
	if isStarved {
		runTime = min(scaleDuration(q.deficit-q.burstTimeout, 1/waitPerRunTime), sharePeriod)
	} else if load.HasIdleProcessor && q.sharesSlices {
		runTime = sharedTimeSlice
	}
	q.deficit = min(max(q.deficit-scaleDuration(runTime, waitPerRunTime), 0), q.burstTimeout+sharePeriod)
	q.sliceEnd.Store(q.getTime() + int64(runTime))
}

// waitForBacklog waits until no other goroutine needs the processor, or the level is starved because its deficit has
// reached maxDeficit. load is the last that it has seen.
func (q *timeSliceQueue) waitForBacklog(maxDeficit time.Duration) (load SchedulerLoad, isStarved bool) {
	load = q.scheduler.GetLoad()
	// Only an idle processor polls the network, so without one a backlog can be hidden in the sockets.
	mustWait := load.HasBacklog || !load.HasIdleProcessor
	for round := 0; mustWait && q.deficit < maxDeficit; round++ {
		startTime := time.Now()
		// Two levels that both polled would each see the other as a backlog.
		if round >= maxPollCount || q.higher.hasWaiters() {
			time.Sleep(timeSlice)
		} else {
			q.scheduler.WaitForNetworkPoll()
		}
		q.deficit += time.Since(startTime)
		load = q.scheduler.GetLoad()
		mustWait = q.higher.hasWaiters() || load.HasBacklog
	}
	return load, q.deficit >= maxDeficit
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(math.Round(float64(duration) * factor))
}
