package epochlog

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestGrowingExtractionsAllFinishWithinTheBudgetOrAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 32 << 20
		var store Store
		store.SetExtractionBudget(budget)
		var usedSize atomic.Int64
		var extractions sync.WaitGroup
		for seed := range uint64(200) {
			extractions.Go(func() {
				random, memory := rand.New(rand.NewPCG(seed, 0)), store.extractionMemory
				defer memory.release()
				for requestSize := maxUnreservedSize + 1; requestSize < 64<<20; requestSize *= 2 + random.IntN(8) {
					memory.reserve(requestSize)
					size := int64(requestCopyCount * requestSize)
					assert.LessOrEqual(t, usedSize.Add(size), max(budget, size))
					time.Sleep(time.Duration(random.IntN(100)))
					usedSize.Add(-size)
				}
			})
		}
		extractions.Wait()
	})
}
