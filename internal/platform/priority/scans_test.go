package priority

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScansLeaveProcessorsFreeInsteadOfYielding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue scanQueue
		// fillSlots starts scans in a burst until all slots are occupied, and ends them.
		fillSlots := func() (count int, mustYield bool) {
			for ; queue.activeCount < queue.slotCount; count++ {
				mustYield = queue.acquireSlot()
				time.Sleep(minBurstTime)
			}
			for range count {
				queue.releaseSlot()
			}
			return count, mustYield
		}
		for _, step := range []struct{ processorCount, slotCount int }{{16, 12}, {4, 3}, {8, 6}, {2, 16}, {1, 16}} {
			queue.setSlotCount(step.processorCount, 16)
			count, mustYield := fillSlots()
			require.Equal(t, step.slotCount, count)
			require.Equal(t, step.processorCount < 4, mustYield)
		}
	})
}

func TestQueuedScansStopYieldingOnceProcessorsAreAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount, waitingCount = 8, 20
		gate := NewGateWithSchedulers(coreCount, nil, nil)
		gate.SetProcessorCount(2)
		yieldResults := make(chan bool, coreCount+waitingCount)
		for range coreCount + waitingCount {
			go func() { yieldResults <- gate.scans.acquireSlot() }()
		}
		time.Sleep(minBurstTime)
		for range coreCount {
			<-yieldResults
		}

		gate.SetProcessorCount(coreCount)
		for range coreCount / processorsPerReserve {
			gate.EndScan()
		}
		synctest.Wait()
		require.Empty(t, yieldResults, "the first scans that end free the reserved processors")
		for range waitingCount {
			gate.EndScan()
			require.False(t, <-yieldResults)
		}
	})
}
