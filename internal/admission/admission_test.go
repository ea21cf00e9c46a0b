package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// serviceTime is the time that modelNode needs for one request.
const serviceTime = 10 * time.Millisecond

// modelNode is a Controller in front of a FIFO queue, on the virtual time of package synctest.
type modelNode struct {
	controller     *Controller
	ranker         Ranker
	maxQueueLength int
	clientCount    int
	random         *rand.Rand
	arrivalTimes   []time.Time
	answeredCount  int64
}

type loadResult struct {
	servedCount, refusedCount int
	maxDelay                  time.Duration
}

func newModelNode(clientCount int) *modelNode {
	node := &modelNode{maxQueueLength: math.MaxInt, clientCount: clientCount, random: rand.New(rand.NewPCG(1, 1))}
	node.controller = New(node.getLoad, nil)
	return node
}

func (n *modelNode) getLoad() Load {
	return Load{
		QueueDelay: n.getDelay(), PendingCount: int64(len(n.arrivalTimes)), AnsweredCount: n.answeredCount,
		MemoryUsage: float64(len(n.arrivalTimes)) / float64(n.maxQueueLength),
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
			if n.controller.AdmitRequest(n.ranker.RankRequest(fmt.Sprint(n.random.IntN(n.clientCount)))) == nil {
				n.arrivalTimes = append(n.arrivalTimes, time.Now())
			} else {
				result.refusedCount++
			}
		}
		result.maxDelay = max(result.maxDelay, n.getDelay())
		if len(n.arrivalTimes) > 0 {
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
				require.InEpsilon(t, int(time.Minute/serviceTime), result.servedCount, 0.15)
				require.Less(t, result.maxDelay, maxWait+2*serviceTime)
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
		require.Less(t, node.runLoad(3, time.Minute).maxDelay, maxWait+10*serviceTime)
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

func TestClientsAreAdmittedInLongTurnsOfEqualLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ranker Ranker
		histories := map[string]string{}
		for range 100 {
			for _, address := range []string{"127.0.0.1:40000", "127.0.0.1:40001"} {
				histories[address] += strconv.FormatBool(ranker.RankRequest(address) < 0.3)[:1]
			}
			time.Sleep(rotationPeriod / 100)
		}
		require.NotEqual(t, histories["127.0.0.1:40000"], histories["127.0.0.1:40001"])
		for _, history := range histories {
			require.Regexp(t, "t{30}f{70}", history+history)
		}
	})
}
