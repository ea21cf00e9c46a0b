package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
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
	isStalled      bool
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
			rank := n.ranker.RankRequest(fmt.Sprint(n.random.IntN(n.clientCount)), model.Time(time.Now().UnixMilli()))
			if n.controller.AdmitRequest(rank) == nil {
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
				require.InEpsilon(t, int(time.Minute/serviceTime), result.servedCount, 0.15)
				require.Less(t, result.maxDelay, 2*time.Second)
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
		node.runLoad(0.5, maxWait/2)
		require.Zero(t, node.runLoad(0.5, time.Minute).refusedCount)
	})
}

func TestOnlyLastingOverloadIsHeavy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(100)
		node.runLoad(0.7, time.Minute)
		require.Positive(t, node.runLoad(3, 2*time.Second).refusedCount)
		for range 100 {
			require.False(t, node.controller.IsHeavilyOverloaded())
			node.runLoad(0.7, 100*time.Millisecond)
		}
		node.runLoad(3, 10*time.Second)
		require.True(t, node.controller.IsHeavilyOverloaded())
		node.runLoad(0.7, 10*time.Second)
		require.False(t, node.controller.IsHeavilyOverloaded())
	})
}

func TestEveryHostIsAdmittedForWholeTurnsOnAnyConnection(t *testing.T) {
	for share, expected := range map[float64]string{0.28: "^((ff){0,3}tt)+(ff){0,3}$", 0.02: "^(ff|tt)*tt(ff)*$"} {
		var ranker Ranker
		histories := make([]string, 100)
		for elapsed := time.Duration(0); elapsed < 100*turnLength; elapsed += turnLength / 2 {
			for client := range histories {
				rank := ranker.RankRequest(fmt.Sprintf("10.0.0.%d:%d", client, elapsed/time.Second), model.Time(0).Add(elapsed))
				histories[client] += strconv.FormatBool(rank < share)[:1]
			}
		}
		require.NotEqual(t, histories[0], histories[1])
		for _, history := range histories {
			require.Regexp(t, expected, history)
			require.InDelta(t, share*float64(len(history)), strings.Count(history, "t"), 2)
		}
	}
}

// A busy node reads several requests of a connection at once.
func TestRanksAreRandomOnlyWithFewClients(t *testing.T) {
	for clientCount, expected := range map[int]bool{1: false, 8: false, 300: true} {
		var ranker Ranker
		random := rand.New(rand.NewPCG(1, 1))
		for range 1000 {
			address := fmt.Sprint("10.0.0.1:", random.IntN(clientCount))
			for range 4 {
				ranker.RankRequest(address, 0)
			}
		}
		require.Equal(t, expected, ranker.HasTurns(), "%d clients", clientCount)
	}
}
