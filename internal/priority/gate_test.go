package priority

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func measureYield(gate *Gate) time.Duration {
	startTime := time.Now()
	gate.YieldToRequests()
	return time.Since(startTime)
}

func TestQueuedScansRunInOrderBeforeBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(func() time.Duration { return 0 })
		for range cap(gate.scanSlots) {
			gate.BeginScan()
		}
		require.Zero(t, measureYield(gate))

		const scanCount, scanTime = 10, 10 * time.Millisecond
		var order []int
		var scans sync.WaitGroup
		for index := range scanCount {
			scans.Go(func() {
				gate.BeginScan()
				defer gate.EndScan()
				order = append(order, index)
				time.Sleep(scanTime)
			})
			time.Sleep(scanTime)
		}
		require.Equal(t, scanCount*scanTime, gate.GetScanDelay())
		gate.EndScan()
		require.Equal(t, scanCount*scanTime, measureYield(gate))
		scans.Wait()
		require.True(t, slices.IsSorted(order), "order %v", order)
		require.Zero(t, gate.GetScanDelay())
	})
}

func TestLastingBacklogDoesNotStarveBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(func() time.Duration { return time.Second })
		require.Greater(t, measureYield(gate), maxPauseBudget)
		var pausedTime time.Duration
		for startTime := time.Now(); time.Since(startTime) < time.Minute; time.Sleep(checkInterval) {
			pausedTime += measureYield(gate)
		}
		require.InDelta(t, time.Minute.Seconds()/pauseDivisor, pausedTime.Seconds(), 0.1)
		time.Sleep(time.Minute)
		gate.ClearPauseBudget()
		require.Zero(t, measureYield(gate))
	})
}

func TestScansThatNeverBlockLeaveTheRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	gate := NewGate(func() time.Duration { return 0 })
	// Preemptions alone do not fill this many slots.
	gate.scanSlots = make(chan struct{}, 64)
	var hasQueued atomic.Bool
	var scans sync.WaitGroup
	for range 1000 {
		scans.Go(func() {
			gate.BeginScan()
			defer gate.EndScan()
			hasQueued.CompareAndSwap(false, gate.GetScanDelay() > 0)
			for startTime := time.Now(); !hasQueued.Load(); {
				if time.Since(startTime) > time.Millisecond {
					break
				}
			}
		})
	}
	scans.Wait()
	require.True(t, hasQueued.Load())
}
