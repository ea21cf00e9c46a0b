package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// serviceTime is the time that modelNode needs for one request.
const serviceTime = 10 * time.Millisecond

// spansPerRequest is the size of modelNode's requests.
const spansPerRequest = 100

// modelNode is a Controller in front of a FIFO queue, on the virtual time of package synctest.
type modelNode struct {
	controller     *Controller
	clients        []Client
	maxQueueLength int
	maxSpanRate    float64
	random         *rand.Rand
	arrivalTimes   []time.Time
	answeredCount  int64
	isStalled      bool
}

func getTime() model.Time { return model.Time(time.Now().UnixMilli()) }

type loadResult struct {
	servedCount, refusedCount int
	maxDelay                  time.Duration
	// phaseCounts has the requests that were admitted in each half of a slice.
	phaseCounts [2]int
}

func newModelNode(clientCount int) *modelNode {
	node := &modelNode{maxQueueLength: math.MaxInt, clients: make([]Client, clientCount)}
	node.random = rand.New(rand.NewPCG(1, 1))
	node.controller = New(node.getLoad, getTime)
	return node
}

func (n *modelNode) getLoad() Load {
	return Load{
		QueueDelay: n.getDelay(), PendingCount: int64(len(n.arrivalTimes)), AnsweredCount: n.answeredCount,
		MemoryUsage: float64(len(n.arrivalTimes)) / float64(n.maxQueueLength),
		SpanCount:   spansPerRequest * n.answeredCount, MaxSpanRate: n.maxSpanRate,
	}
}

func (n *modelNode) getDelay() time.Duration {
	if len(n.arrivalTimes) == 0 {
		return 0
	}
	return time.Since(n.arrivalTimes[0])
}

// runLoad offers loadFactor times the node's capacity for duration.
func (n *modelNode) runLoad(loadFactor float64, duration time.Duration) (result loadResult) {
	dueCount := 0.0
	for range duration / serviceTime {
		for dueCount += loadFactor; dueCount >= 1; dueCount-- {
			if n.controller.AdmitRequest(&n.clients[n.random.IntN(len(n.clients))]) == nil {
				result.phaseCounts[getTime().Sub(getTime().Truncate(slicePeriod))*2/slicePeriod]++
				n.arrivalTimes = append(n.arrivalTimes, time.Now())
			} else {
				result.refusedCount++
			}
		}
		result.maxDelay = max(result.maxDelay, n.getDelay())
		if len(n.arrivalTimes) > 0 && !n.isStalled {
			n.arrivalTimes = n.arrivalTimes[1:]
			result.servedCount++
			n.answeredCount++
		}
		time.Sleep(serviceTime)
	}
	return result
}

func TestOverloadKeepsThroughputAndEnds(t *testing.T) {
	for loadFactor, clientCount := range map[float64]int{1.2: 100, 2: 1, 3: 100, 4: 3, 5: 12, 10: 1000} {
		t.Run(fmt.Sprint(loadFactor), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := newModelNode(clientCount)
				node.runLoad(loadFactor, 40*time.Second)
				result := node.runLoad(loadFactor, time.Minute)
				require.InEpsilon(t, int(time.Minute/serviceTime), result.servedCount, 0.01)
				require.Less(t, result.maxDelay, 3*time.Second)
				require.True(t, node.controller.IsOverloaded())

				node.runLoad(0.7, 20*time.Second)
				require.Zero(t, node.runLoad(0.7, time.Minute).refusedCount)
				require.False(t, node.controller.IsOverloaded())
				require.Zero(t, node.runLoad(8, 200*time.Millisecond).refusedCount, "a burst after the overload")
			})
		})
	}
}

func TestWaitIsBoundedAtTheStartOfOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(100)
		node.runLoad(0.1, time.Minute)
		require.Less(t, node.runLoad(3, time.Minute).maxDelay, 3500*time.Millisecond)
	})
}

func TestFullMemoryIsOverloadBelowTheWaitLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(100)
		node.maxQueueLength = 20
		result := node.runLoad(3, time.Minute)
		require.InEpsilon(t, int(time.Minute/serviceTime), result.servedCount, 0.15)
		require.LessOrEqual(t, result.maxDelay, 20*serviceTime)
		require.True(t, node.controller.IsOverloaded())
	})
}

// After a machine has failed, its clients resend all of their timed-out requests to the others at once.
func TestBurstBelowCapacityIsQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(100)
		require.Zero(t, node.runLoad(10, 200*time.Millisecond).refusedCount)
		result := node.runLoad(0.9, time.Minute)
		require.Greater(t, result.maxDelay, 1600*time.Millisecond)
		require.Zero(t, result.refusedCount)
	})
}

func TestRefusalEndsWithTheQueueOfAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(100)
		node.runLoad(0.5, time.Minute)
		node.isStalled = true
		require.Zero(t, node.runLoad(0.5, 2*time.Second).refusedCount)
		require.Positive(t, node.runLoad(0.5, time.Minute).refusedCount)
		node.isStalled = false
		node.runLoad(0.5, slicePeriod)
		require.Zero(t, node.runLoad(0.5, time.Minute).refusedCount)
	})
}

func TestRequestsAreAdmittedAtTheStartOfEachSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(10)
		node.runLoad(3, 10*time.Second)
		require.Zero(t, node.runLoad(3, time.Minute).phaseCounts[1])
	})
}

func TestClientThatMissesEverySliceIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, client := newModelNode(10), new(Client)
		node.runLoad(3, 10*time.Second)
		node.runLoad(3, slicePeriod-getTime().Sub(getTime().Truncate(slicePeriod))+slicePeriod*3/4)
		for range starvationCount {
			require.Error(t, node.controller.AdmitRequest(client))
			node.runLoad(3, slicePeriod)
		}
		require.NoError(t, node.controller.AdmitRequest(client))
		require.Error(t, node.controller.AdmitRequest(client))
	})
}

func TestHeadersWithoutBodiesFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, client := newModelNode(10), new(Client)
		node.runLoad(3, 10*time.Second)
		node.runLoad(3, slicePeriod-getTime().Sub(getTime().Truncate(slicePeriod)))
		admittedCount := 0
		for ; node.controller.AdmitRequest(client) == nil; admittedCount++ {
			require.Less(t, admittedCount, int(slicePeriod/serviceTime))
		}
		require.Positive(t, admittedCount)

		require.Zero(t, node.controller.GetReadPause(client))
		for range pauseCount {
			require.Error(t, node.controller.AdmitRequest(client))
		}
		require.Equal(t, slicePeriod-sampleInterval/2, node.controller.GetReadPause(client))
	})
}

func TestMaxSpanRateIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(3)
		node.runLoad(0.9, 10*time.Second)
		node.maxSpanRate = 40 * spansPerRequest
		require.InEpsilon(t, 40*60, node.runLoad(0.9, time.Minute).servedCount, 0.05)
		node.maxSpanRate = 0
		require.Zero(t, node.runLoad(0.9, time.Minute).refusedCount)
	})
}

func TestRetriesDuringAClusterWideRefusalArePausedButAreNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, client := newModelNode(1).controller, new(Client)
		time.Sleep(slicePeriod - getTime().Sub(getTime().Truncate(slicePeriod)))
		for range pauseCount {
			require.Zero(t, controller.GetReadPause(client))
			controller.CountRefusal(client)
		}
		require.Equal(t, slicePeriod-sampleInterval/2, controller.GetReadPause(client))
		require.False(t, controller.IsOverloaded())
	})
}
