package priority

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const pollInterval = 10 * time.Millisecond

// fakeScheduler has a backlog until backlogEnd.
type fakeScheduler struct {
	backlogEnd time.Time
	callCount  atomic.Int64
}

func (s *fakeScheduler) GetLoad() SchedulerLoad {
	s.callCount.Add(1)
	hasBacklog := time.Now().Before(s.backlogEnd)
	return SchedulerLoad{HasBacklog: hasBacklog, HasIdleProcessor: !hasBacklog}
}

func (*fakeScheduler) WaitForNetworkPoll() { time.Sleep(pollInterval) }

// busyScheduler has neither a backlog nor an idle processor.
type busyScheduler struct{ fakeScheduler }

func (*busyScheduler) GetLoad() SchedulerLoad { return SchedulerLoad{} }

func newGateWithBacklog(duration time.Duration) *Gate {
	return NewGateWithSchedulers(1, &fakeScheduler{}, &fakeScheduler{backlogEnd: time.Now().Add(duration)})
}

func measureYield(gate *Gate) time.Duration {
	startTime := time.Now()
	gate.YieldToRequests()
	return time.Since(startTime)
}

func TestBackgroundWorkWaitsOnlyForABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateWithBacklog(2 * pollInterval)
		require.Equal(t, 2*pollInterval, measureYield(gate))
		time.Sleep(timeSlice)
		require.Zero(t, measureYield(gate))
	})
}

func TestIdleProcessorReleasesAllWaitingBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := &fakeScheduler{backlogEnd: time.Now().Add(pollInterval)}
		gate := NewGateWithSchedulers(4, nil, scheduler)
		var workers sync.WaitGroup
		for range 8 {
			workers.Go(func() { assert.Equal(t, pollInterval, measureYield(gate)) })
		}
		workers.Wait()
		require.Equal(t, pollInterval, gate.TakeBackgroundWait())
		require.EqualValues(t, 2, scheduler.callCount.Load(), "only the first goroutine checks the load")
		require.Zero(t, gate.TakeBackgroundWait())
	})
}

func TestLastingBacklogStarvesNoBackgroundGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, startTime := newGateWithBacklog(time.Hour), time.Now()
		runTimes := make([]time.Duration, 3)
		var workers sync.WaitGroup
		for index := range runTimes {
			workers.Go(func() {
				for ; time.Since(startTime) < time.Minute; runTimes[index] += timeSlice {
					gate.YieldToRequests()
					time.Sleep(timeSlice)
				}
			})
		}
		workers.Wait()
		for _, runTime := range runTimes {
			require.InEpsilon(t, (time.Minute-burstTimeout).Seconds()*backgroundPercent/100, runTime.Seconds(), 0.017)
		}
	})
}

// measurePercent returns the share of a minute that a goroutine gets if it calls yield before each time slice.
func measurePercent(yield func()) float64 {
	var runTime time.Duration
	for startTime := time.Now(); time.Since(startTime) < burstTimeout+time.Minute; runTime += timeSlice {
		yield()
		time.Sleep(timeSlice)
	}
	return 100 * runTime.Minutes()
}

func TestLastingBacklogLeavesTheBackgroundShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for urgency, expected := range map[float64]int{0: backgroundPercent, 0.5: 61, 1: urgentPercent} {
			gate, otherGate := newGateWithBacklog(time.Hour), newGateWithBacklog(time.Hour)
			gate.SetUrgency(urgency)
			otherGate.SetUrgency(urgency)
			require.InDelta(t, expected, measurePercent(gate.YieldToRequests), 1)
			require.InDelta(t, maintenancePercent, measurePercent(otherGate.YieldToDecisions), 1)
		}
	})
}

type scanFunction func()

func (f scanFunction) RunScan() { f() }

// runScan returns when scan has run in a slot of gate.
func runScan(gate *Gate, scan func()) {
	done := make(chan struct{})
	gate.QueueScan(scanFunction(func() {
		defer close(done)
		scan()
	}))
	<-done
}

// queueBlockedScans queues count scans, each of which ends with one receive from the result.
func queueBlockedScans(gate *Gate, count int) chan<- struct{} {
	ends := make(chan struct{})
	for range count {
		gate.QueueScan(scanFunction(func() { <-ends }))
	}
	synctest.Wait()
	return ends
}

func TestScansLeaveTheShareOfUrgentBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for urgency, expected := range map[float64]int{0: scanPercent, 1: 100 - urgentPercent} {
			gate := NewGateWithSchedulers(1, &fakeScheduler{backlogEnd: time.Now().Add(time.Hour)}, nil)
			gate.SetUrgency(urgency)
			require.InDelta(t, expected, measurePercent(func() { runScan(gate, func() {}) }), 2)
		}
	})
}

func TestShortGapsInABacklogDoNotLowerTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := &fakeScheduler{}
		gate := NewGateWithSchedulers(1, nil, scheduler)
		require.InDelta(t, backgroundPercent, measurePercent(func() {
			scheduler.backlogEnd = time.Now().Add(4 * pollInterval)
			gate.YieldToRequests()
		}), 1)
	})
}

func TestEachBurstStopsBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := &fakeScheduler{}
		gate := NewGateWithSchedulers(1, nil, scheduler)
		for range 2 {
			scheduler.backlogEnd = time.Now().Add(burstTimeout)
			require.Equal(t, burstTimeout, measureYield(gate))
			measurePercent(gate.YieldToRequests)
		}
	})
}

func TestIdleTimePreparesForTheNextBurstUnlessCommitsAreDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateWithBacklog(time.Hour)
		require.GreaterOrEqual(t, measureYield(gate), burstTimeout)
		time.Sleep(2 * burstTimeout)
		require.GreaterOrEqual(t, measureYield(gate), burstTimeout)
		time.Sleep(2 * burstTimeout)
		gate.ReportDelayedCommit()
		require.LessOrEqual(t, measureYield(gate), sharePeriod)
	})
}

func TestMaintenanceLeavesTheShareToBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGateWithSchedulers(1, nil, &busyScheduler{})
		var workers sync.WaitGroup
		for range 2 {
			workers.Go(func() { assert.Greater(t, measurePercent(gate.YieldToRequests), 4.0) })
		}
		percent := measurePercent(gate.YieldToDecisions)
		workers.Wait()
		require.Greater(t, percent, 0.5)
		require.Less(t, percent, 2.0)
	})
}

func TestPebbleYieldsInFlushesButNotInCommits(t *testing.T) {
	scheduler := &fakeScheduler{}
	gate := NewGateWithSchedulers(1, nil, scheduler)
	database, err := pebble.Open("", &pebble.Options{FS: gate.WrapPebbleDisk(vfs.NewMem())})
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.Sync))
	require.Zero(t, scheduler.callCount.Load())
	require.NoError(t, database.Flush())
	require.Positive(t, scheduler.callCount.Load())
}

func TestQueuedScansRunInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateWithBacklog(0)
		ends := queueBlockedScans(gate, minScanSlots)
		defer close(ends)
		const scanCount, scanTime = 10, 10 * time.Millisecond
		var order []int
		var scans sync.WaitGroup
		for index := range scanCount {
			scans.Go(func() {
				runScan(gate, func() {
					order = append(order, index)
					time.Sleep(scanTime)
				})
			})
			time.Sleep(scanTime)
		}
		require.Equal(t, scanCount*scanTime, gate.GetScanDelay())
		ends <- struct{}{}
		scans.Wait()
		require.True(t, slices.IsSorted(order), "order %v", order)
		require.Zero(t, gate.GetScanDelay())
	})
}

func TestWaitForScanBacklogEndsWithTheBacklogOrTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, startTime := newGateWithBacklog(0), time.Now()
		ends := queueBlockedScans(gate, minScanSlots+1)
		defer close(ends)
		time.Sleep(time.Second)
		gate.WaitForScanBacklog(time.Second)
		require.InDelta(t, 2*time.Second, time.Since(startTime), float64(minBurstTime))
		time.AfterFunc(time.Second, func() { ends <- struct{}{} })
		gate.WaitForScanBacklog(time.Hour)
		require.InDelta(t, 3*time.Second, time.Since(startTime), float64(2*minBurstTime))
	})
}

func TestBurstOfScansRunsAfterCommitsAndBeforeBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlogEnd := time.Now().Add(minBurstTime + 2*pollInterval)
		gate := NewGateWithSchedulers(1,
			&fakeScheduler{backlogEnd: backlogEnd}, &fakeScheduler{backlogEnd: backlogEnd.Add(-pollInterval)})
		for startTime := time.Now(); time.Since(startTime) < minBurstTime; {
			runScan(gate, func() { time.Sleep(timeSlice) })
		}
		gate.QueueScan(scanFunction(func() { assert.Equal(t, backlogEnd, time.Now()) }))
		synctest.Wait()
		require.InDelta(t, 2*pollInterval, measureYield(gate), float64(timeSlice))
	})
}

func TestScansThatNeverBlockLeaveTheRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	gate := NewGate()
	// Preemptions alone do not fill this many slots.
	gate.scans.SetLimit(64)
	var hasQueued atomic.Bool
	var scans sync.WaitGroup
	for range 1000 {
		scans.Go(func() {
			runScan(gate, func() {
				hasQueued.CompareAndSwap(false, gate.GetScanDelay() > 0)
				for startTime := time.Now(); !hasQueued.Load(); {
					if time.Since(startTime) > time.Millisecond {
						break
					}
				}
			})
		})
	}
	scans.Wait()
	require.True(t, hasQueued.Load())
}

// slowScheduler has a backlog whenever a time slice has just ended, so each goroutine waits for its own.
type slowScheduler struct{ busyScheduler }

func (*slowScheduler) WaitForNetworkPoll() { time.Sleep(timeSlice) }

func TestAnyNumberOfReadsDelaysOtherBackgroundWorkLikeOneGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGateWithSchedulers(1, nil, &slowScheduler{})
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(gate.GetReadGate().YieldToRequests)
		}
		synctest.Wait()
		require.LessOrEqual(t, measureYield(gate), 2*timeSlice)
		reads.Wait()
	})
}
