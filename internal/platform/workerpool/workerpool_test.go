package workerpool

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTasksStartInOrderWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, ends := make(chan int, 10), make(chan struct{})
		pool := New(1, func(index int) {
			started <- index
			<-ends
		})
		for index := range cap(started) {
			pool.AddTask(index)
			time.Sleep(time.Second)
		}
		for index := range 5 {
			require.Len(t, started, 1)
			require.Equal(t, index, <-started)
			require.Equal(t, time.Duration(9-index)*time.Second, pool.GetDelay())
			ends <- struct{}{}
			synctest.Wait()
		}
		pool.SetLimit(3)
		synctest.Wait()
		require.Len(t, started, 3)
		close(ends)
		synctest.Wait()
		require.Zero(t, pool.GetDelay())
	})
}

func TestEachTaskOfConcurrentCallersRunsOnce(t *testing.T) {
	const callerCount, taskCount = 8, 10_000
	var tasks sync.WaitGroup
	var sum atomic.Int64
	tasks.Add(callerCount * taskCount)
	pool := New(3, func(value int64) {
		sum.Add(value)
		tasks.Done()
	})
	for range callerCount {
		go func() {
			for value := range int64(taskCount) {
				pool.AddTask(value)
			}
		}()
	}
	tasks.Wait()
	require.EqualValues(t, callerCount*taskCount*(taskCount-1)/2, sum.Load())
}
