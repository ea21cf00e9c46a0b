package materialize_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// generateBatchTraffic returns flowCount flows of shard 0 in the first four intervals of each of bucketCount buckets.
// One in 20 is in a batch of 128 producers and a consumer, and as many are in a pair. Half of the consumers open a
// bucket later.
func generateBatchTraffic(bucketCount, flowCount int) (traces []*trace) {
	random := rand.New(rand.NewPCG(1, 2))
	addTrace := func(offset model.Time, flow int, targets ...int) (number int) {
		traces = append(traces, newTrace(len(traces), offset, flow, targets...))
		return len(traces) - 1
	}
	for index := range bucketCount * flowCount {
		offset := model.Time(index/flowCount)*bucket + model.Time(random.IntN(int(4*interval)))
		flow, consumerOffset := 2*(1+index%flowCount), offset+model.Time(random.IntN(2))*bucket
		switch random.IntN(40) {
		case 0, 1:
			producers := []int{addTrace(offset, flow)}
			for len(producers) < 128 {
				producers = append(producers, addTrace(offset, 0))
			}
			addTrace(consumerOffset, 0, producers...)
		case 2:
			addTrace(consumerOffset, 0, addTrace(offset, flow))
		case 3:
			addTrace(offset, flow, addTrace(offset, 0))
		default:
			addTrace(offset, flow)
		}
	}
	return traces
}

// In a large cluster, each lookup waits for the slowest of all nodes.
func TestLinkStepOfBatchConsumersTakesFewSequentialCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bucketCount = 3
		p := newPipeline(1, generateBatchTraffic(bucketCount, 2300))
		p.memoryBudget = 512 << 20
		f := startFixture(t, 1, p)
		f.runUntil((bucketCount - 1) * bucket)
		for range 3 {
			f.reportInterval()
		}
		f.waitUntilIdle()
		p.mutex.Lock()
		p.callDelay = 2 * time.Second
		p.mutex.Unlock()
		start := time.Now()
		f.reportInterval()
		f.waitUntilIdle()
		// The last representatives take 4 calls, the scan 2, the traversal 7 and its fetch 1.
		require.LessOrEqual(t, int(time.Since(start)/p.callDelay), 14)
	})
}
