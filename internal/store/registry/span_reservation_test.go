package registry

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/readbudget"
)

func TestOneReadMayVisitTheLargestSpanInSeveralShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bufferSize, scanMemory = 3*otlp.MaxRequestSize + 8<<20, 36 << 20
		pool := readbudget.NewPool(1 << 20)
		account := pool.OpenAccount()
		require.NoError(t, account.Reserve(t.Context(), scanMemory))
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() {
				resize := NewSpanReservation(readbudget.WithAccount(t.Context(), account))
				if assert.ErrorIs(t, resize(0, 2*bufferSize), readbudget.ErrExhausted) &&
					assert.NoError(t, resize(0, bufferSize)) {
					time.Sleep(time.Second)
					assert.NoError(t, resize(bufferSize, 0))
				}
			})
		}
		group.Wait()
		require.EqualValues(t, scanMemory, pool.GetReservedSize())
	})
}
