package priority

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScansLeaveProcessorsFreeInsteadOfYielding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := scanQueue{slots: make(chan struct{}, 16)}
		// fillSlots starts scans in a burst until all slots are occupied, and ends them.
		fillSlots := func() (count int, mustYield bool) {
			for ; len(queue.slots) < cap(queue.slots); count++ {
				mustYield = queue.acquireSlot()
				time.Sleep(minBurstTime)
			}
			for range count {
				queue.releaseSlot()
			}
			return count, mustYield
		}
		for _, step := range []struct{ processorCount, slotCount int }{{16, 12}, {4, 3}, {8, 6}, {2, 16}, {1, 16}} {
			queue.limitSlots(step.processorCount)
			count, mustYield := fillSlots()
			require.Equal(t, step.slotCount, count)
			require.Equal(t, step.processorCount < 4, mustYield)
		}

		for range 5 {
			queue.acquireSlot()
		}
		queue.limitSlots(4)
		require.False(t, queue.hasReserve, "five running scans occupy four processors")
		queue.releaseSlot()
		queue.releaseSlot()
		queue.limitSlots(4)
		require.True(t, queue.hasReserve)
	})
}
