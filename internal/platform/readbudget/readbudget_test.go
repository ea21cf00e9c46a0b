package readbudget

import (
	"context"
	"math/rand/v2"
	"sync"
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
