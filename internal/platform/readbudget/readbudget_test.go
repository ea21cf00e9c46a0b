package readbudget

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGrowingReadsAllFinishWithinCapacityPlusOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, stepCount, maxStepSize = 100, 5, 60
		pool := NewPool(capacity)
		var reads sync.WaitGroup
		for seed := range uint64(200) {
			reads.Go(func() {
				random, account := rand.New(rand.NewPCG(seed, 0)), pool.OpenAccount()
				defer account.Close()
				for range stepCount {
					if err := account.Reserve(t.Context(), 1+random.Int64N(maxStepSize)); err != nil {
						t.Error(err)
					}
					account.ReserveSpare(10, 3)
					assert.LessOrEqual(t, pool.GetReservedSize(), int64(capacity+stepCount*maxStepSize))
					time.Sleep(time.Duration(random.IntN(100)))
					account.Release(random.Int64N(20))
				}
			})
		}
		reads.Wait()
		require.Zero(t, pool.GetReservedSize())
	})
}

// Each read gives up after readTimeout without progress, as those of the API do.
func TestStreamingReadsAreNeverAbortedWhileOthersAreRefused(t *testing.T) {
	const capacity, scanSize, maxStepSize, readTimeout = 80 << 20, 36 << 20, 100 << 20, 8 * time.Second
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(capacity)
		var reads sync.WaitGroup
		var completedCount, refusedCount atomic.Int64
		for seed := range uint64(200) {
			reads.Go(func() {
				random, account := rand.New(rand.NewPCG(seed, 1)), pool.OpenAccount()
				defer account.Close()
				time.Sleep(time.Duration(random.IntN(2000)) * time.Second)
				ctx, cancel := context.WithCancel(t.Context())
				timer := time.AfterFunc(readTimeout, cancel)
				defer timer.Stop()
				if account.Reserve(ctx, scanSize) != nil || !timer.Reset(readTimeout) {
					refusedCount.Add(1)
					return
				}
				recordProgress := func() { timer.Reset(readTimeout) }
				for range 20 {
					account.MarkStreaming(recordProgress)
					size := random.Int64N(maxStepSize)
					if err := account.Reserve(ctx, size); err != nil {
						t.Error(err)
						return
					}
					assert.LessOrEqual(t, pool.GetReservedSize(), int64(capacity+maxDebt+maxStepSize))
					recordProgress()
					account.MarkStreaming(recordProgress)
					time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
					account.Release(size)
					recordProgress()
				}
				completedCount.Add(1)
			})
		}
		reads.Wait()
		require.Greater(t, min(completedCount.Load(), refusedCount.Load()), int64(20))
		require.Zero(t, pool.GetReservedSize())
	})
}

func TestDownloadBeyondTheCapacityLeavesTheOverdraftToOtherDownloadsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(100)
		first, second, third := pool.OpenAccount(), pool.OpenAccount(), pool.OpenAccount()
		for _, account := range []*Account{first, second} {
			require.NoError(t, account.Reserve(t.Context(), 90))
			account.MarkStreaming(func() {})
		}
		require.True(t, second.HasOverdraft())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, first.Reserve(ctx, 50))
		first.Release(50)
		require.ErrorIs(t, third.Reserve(ctx, 11), ErrExhausted)
		first.Close()
		require.False(t, second.HasOverdraft())
	})
}

func TestDebtLeavesTheRestOfTheCapacityToSmallReads(t *testing.T) {
	const capacity, scanSize = 30 << 20, 36 << 20
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(capacity)
		download, smallRead := pool.OpenAccount(), pool.OpenAccount()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, download.Reserve(ctx, scanSize))
		download.MarkStreaming(func() {})
		for range 3 {
			require.NoError(t, smallRead.Reserve(ctx, capacity))
			smallRead.Close()
			require.True(t, download.HasOverdraft())
		}
		download.Release(scanSize - capacity)
		require.False(t, download.HasOverdraft())
		require.ErrorIs(t, smallRead.Reserve(ctx, 1), ErrExhausted)
	})
}

func TestReadsStartInArrivalOrderAndStopWaitingWithTheirContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(100)
		running, large, small := pool.OpenAccount(), pool.OpenAccount(), pool.OpenAccount()
		require.NoError(t, running.Reserve(t.Context(), 60))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { assert.ErrorIs(t, large.Reserve(ctx, 60), ErrExhausted) }()
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, small.Reserve(t.Context(), 10))
		require.Equal(t, time.Second, time.Since(startTime))
		require.EqualValues(t, 70, pool.GetReservedSize())
	})
}

func TestReadBeyondTheOverdraftLimitFailsAtOnce(t *testing.T) {
	account := NewPool(100).OpenAccount()
	require.NoError(t, account.Reserve(t.Context(), minOverdraftLimit))
	require.ErrorContains(t, account.Reserve(t.Context(), 101), "--memory-budget")
}

func TestOverdraftLimitIsTheCapacityOr512MiB(t *testing.T) {
	for _, size := range []int64{256 << 20, 640 << 20, 1 << 30} {
		budget := New(size, nil)
		for _, pool := range []*Pool{budget.Requests, budget.Export} {
			account := pool.OpenAccount()
			require.NoError(t, account.Reserve(t.Context(), pool.GetCapacity()))
			require.NoError(t, account.Reserve(t.Context(), max(pool.GetCapacity(), 512<<20)))
			require.ErrorIs(t, account.Reserve(t.Context(), 1), ErrExhausted)
		}
	}
}
