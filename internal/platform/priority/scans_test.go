package priority

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScansLeaveProcessorsFreeInsteadOfYielding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount = 16
		scheduler := new(fakeScheduler)
		gate := NewGateWithSchedulers(coreCount, scheduler, nil)
		for _, step := range []struct{ processorCount, slotCount int }{{16, 12}, {4, 3}, {8, 6}, {2, 16}, {1, 16}} {
			gate.SetProcessorCount(step.processorCount)
			scheduler.callCount.Store(0)
			var startedCount atomic.Int64
			ends := make(chan struct{})
			for range coreCount + 1 {
				gate.QueueScan(scanFunction(func() {
					startedCount.Add(1)
					<-ends
				}))
				time.Sleep(minBurstTime)
			}
			require.EqualValues(t, step.slotCount, startedCount.Load())
			require.Equal(t, step.processorCount < 4, scheduler.callCount.Load() > 0)
			close(ends)
			synctest.Wait()
		}
	})
}

func TestQueuedScansStopYieldingOnceProcessorsAreAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount, waitingCount = 8, 20
		scheduler := new(fakeScheduler)
		gate := NewGateWithSchedulers(coreCount, scheduler, nil)
		gate.SetProcessorCount(2)
		ends := queueBlockedScans(gate, coreCount)
		var startedCount atomic.Int64
		for range waitingCount {
			gate.QueueScan(scanFunction(func() { startedCount.Add(1) }))
		}
		time.Sleep(minBurstTime)

		gate.SetProcessorCount(coreCount)
		for range coreCount / processorsPerReserve {
			ends <- struct{}{}
		}
		synctest.Wait()
		require.Zero(t, startedCount.Load(), "the first scans that end free the reserved processors")
		close(ends)
		synctest.Wait()
		require.EqualValues(t, waitingCount, startedCount.Load())
		require.Zero(t, scheduler.callCount.Load())
	})
}

func TestReaderYieldsToScansOnlyOutsideABurst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		gate := NewGateWithSchedulers(1, new(fakeScheduler), nil)
		countYields := func(readSize int) (count int) {
			for range 100 {
				var hasRun atomic.Bool
				go hasRun.Store(true)
				gate.YieldToScans(readSize)
				if hasRun.Load() {
					count++
				}
				synctest.Wait()
			}
			return count
		}
		// The runtime can preempt the test, and sometimes resumes a yielding goroutine first.
		require.InDelta(t, 25, countYields(maxUnscannedSize/4), 10)
		ends := queueBlockedScans(gate, 1)
		time.Sleep(minBurstTime)
		require.InDelta(t, 0, countYields(maxUnscannedSize), 10)
		close(ends)
	})
}
