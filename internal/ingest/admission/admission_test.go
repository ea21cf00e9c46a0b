package admission

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

const (
	// serviceTime is the time that modelNode needs for one request.
	serviceTime      = 5 * time.Millisecond
	spansPerRequest  = 100
	collectorTimeout = 5 * time.Second
)

// modelNode is a Queue in front of a network and one processor, on the virtual time of package synctest.
type modelNode struct {
	*Queue
	load           Load
	clients        []Client
	random         *rand.Rand
	maxBacklogSize int
	roundTripTime  time.Duration
	isStalled      bool
	// uploads and backlog have the admitted requests before and after the arrival of their bodies.
	uploads, backlog []*modelRequest
	result           loadResult
}

type modelRequest struct {
	Ticket
	node              *modelNode
	sentAt, arrivesAt time.Time
	// hasNoBody stalls the upload.
	hasNoBody, isDecided bool
	refusal              error
}

type loadResult struct {
	servedCount, refusedCount int
	// maxDelay is the longest time from the arrival of a body to its answer, and maxLatency that from the headers.
	maxDelay, maxLatency time.Duration
	// phaseCounts has the admitted requests that were sent in each half of a slice.
	phaseCounts  [2]int
	clientCounts map[*Client]int // of the answered requests
}

func getTime() model.Time { return model.Time(time.Now().UnixMilli()) }

func runWithNode(t *testing.T, clientCount int, check func(*testing.T, *modelNode)) {
	synctest.Test(t, func(t *testing.T) {
		node := &modelNode{maxBacklogSize: math.MaxInt, clients: make([]Client, clientCount)}
		node.random = rand.New(rand.NewPCG(1, 1))
		node.Queue = NewQueue(node.getLoad, getTime, prometheus.NewRegistry())
		check(t, node)
	})
}

func (n *modelNode) getLoad() Load {
	load := n.load
	if load.IsMemoryFull = len(n.backlog) >= n.maxBacklogSize; len(n.backlog) > 0 {
		load.Delay = time.Since(n.backlog[0].arrivesAt)
	}
	return load
}

func (r *modelRequest) EndWait(refusal error) {
	n := r.node
	if r.isDecided, r.refusal = true, refusal; refusal != nil {
		n.result.refusedCount++
	} else if !r.hasNoBody {
		n.result.phaseCounts[r.sentAt.UnixMilli()%slicePeriod.Milliseconds()*2/slicePeriod.Milliseconds()]++
		r.arrivesAt, n.uploads = time.Now().Add(n.roundTripTime), append(n.uploads, r)
	}
}

func (n *modelNode) sendRequest(client *Client, timeout time.Duration) *modelRequest {
	request := &modelRequest{node: n, sentAt: time.Now()}
	request.Ticket = Ticket{Client: client, Timeout: timeout, Waiter: request}
	if isWaiting, err := n.AddTicket(&request.Ticket); !isWaiting {
		request.EndWait(err)
	}
	return request
}

// runLoad offers loadFactor times the node's capacity for duration.
func (n *modelNode) runLoad(loadFactor float64, duration time.Duration) loadResult {
	n.result = loadResult{clientCounts: map[*Client]int{}}
	dueCount := 0.0
	for range duration / serviceTime {
		for dueCount += loadFactor; dueCount >= 1; dueCount-- {
			n.sendRequest(&n.clients[n.random.IntN(len(n.clients))], 0)
		}
		for len(n.uploads) > 0 && time.Until(n.uploads[0].arrivesAt) <= 0 {
			n.backlog, n.uploads = append(n.backlog, n.uploads[0]), n.uploads[1:]
		}
		if time.Sleep(serviceTime); len(n.backlog) > 0 && !n.isStalled {
			n.answerRequest()
		}
		if getTime().Truncate(tickInterval) == getTime() {
			n.runTick()
		}
	}
	return n.result
}

func (n *modelNode) answerRequest() {
	request := n.backlog[0]
	n.backlog = n.backlog[1:]
	n.result.maxDelay = max(n.result.maxDelay, time.Since(request.arrivesAt))
	n.result.maxLatency = max(n.result.maxLatency, time.Since(request.sentAt))
	n.result.servedCount++
	n.result.clientCounts[request.Client]++
	n.load.SpanCount += spansPerRequest
	n.EndTicket(&request.Ticket, true)
}

func TestOverloadKeepsThroughputAndEnds(t *testing.T) {
	for loadFactor, clientCount := range map[float64]int{1.2: 100, 2: 1, 3: 100, 4: 3, 5: 12, 10: 1000} {
		for _, roundTripTime := range []time.Duration{0, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(loadFactor, roundTripTime), func(t *testing.T) {
				runWithNode(t, clientCount, func(t *testing.T, node *modelNode) {
					node.roundTripTime = roundTripTime
					node.runLoad(loadFactor, 40*time.Second)
					result := node.runLoad(loadFactor, time.Minute)
					require.InEpsilon(t, int(time.Minute/serviceTime), result.servedCount, 0.01)
					require.Less(t, result.maxDelay, 2*time.Second)
					require.Less(t, result.maxLatency, collectorTimeout)
					require.True(t, node.IsOverloaded())

					node.runLoad(0.7, 20*time.Second)
					require.Zero(t, node.runLoad(0.7, time.Minute).refusedCount)
					require.False(t, node.IsOverloaded())
					require.Zero(t, node.runLoad(8, 200*time.Millisecond).refusedCount, "a burst after the overload")
				})
			})
		}
	}
}

func TestWaitIsBoundedAtTheStartOfOverload(t *testing.T) {
	runWithNode(t, 100, func(t *testing.T, node *modelNode) {
		node.runLoad(0.1, time.Minute)
		result := node.runLoad(3, time.Minute)
		require.Less(t, result.maxDelay, 2*time.Second)
		require.Less(t, result.maxLatency, collectorTimeout)
	})
}

func TestFullMemoryIsOverloadBelowTheTargetDelay(t *testing.T) {
	runWithNode(t, 100, func(t *testing.T, node *modelNode) {
		node.maxBacklogSize = 20
		result := node.runLoad(3, time.Minute)
		require.InEpsilon(t, int(time.Minute/serviceTime), result.servedCount, 0.01)
		require.LessOrEqual(t, result.maxDelay, 21*serviceTime, "the backlog and the request itself")
		require.Less(t, result.maxLatency, collectorTimeout)
		require.True(t, node.IsOverloaded())
	})
}

// After a machine has failed, its clients resend all of their timed-out requests to the others at once.
func TestBurstBelowCapacityIsQueued(t *testing.T) {
	runWithNode(t, 100, func(t *testing.T, node *modelNode) {
		require.Zero(t, node.runLoad(10, 300*time.Millisecond).refusedCount)
		result := node.runLoad(0.9, time.Minute)
		require.Greater(t, result.maxLatency, 2500*time.Millisecond)
		require.Zero(t, result.refusedCount)
	})
}

func TestRefusalEndsWithAStall(t *testing.T) {
	runWithNode(t, 100, func(t *testing.T, node *modelNode) {
		node.runLoad(0.5, time.Minute)
		node.isStalled = true
		require.Zero(t, node.runLoad(0.5, 3*time.Second).refusedCount)
		require.False(t, node.IsOverloaded())
		require.Positive(t, node.runLoad(0.5, time.Minute).refusedCount)
		node.isStalled = false
		node.runLoad(0.5, 1500*time.Millisecond)
		require.Zero(t, node.runLoad(0.5, time.Minute).refusedCount)
	})
}

func TestRequestsOfTheStartOfEachSliceAreAdmitted(t *testing.T) {
	runWithNode(t, 10, func(t *testing.T, node *modelNode) {
		node.runLoad(3, 15*time.Second)
		require.Zero(t, node.runLoad(3, time.Minute).phaseCounts[1])
	})
}

func TestEveryClientGetsItsShare(t *testing.T) {
	for _, share := range []float64{0.28, 0.02} {
		runWithNode(t, 100, func(t *testing.T, node *modelNode) {
			node.runLoad(1/share, 15*time.Second)
			result := node.runLoad(1/share, 3*time.Minute)
			for index := range node.clients {
				require.InEpsilon(t, result.servedCount/len(node.clients), result.clientCounts[&node.clients[index]], 0.2)
			}
		})
	}
}

func TestRetryIsAdmittedOnTheSameOrANewConnection(t *testing.T) {
	runWithNode(t, 10, func(t *testing.T, node *modelNode) {
		client := new(Client)
		node.sendRequest(client, 0)
		node.runLoad(3, 15*time.Second)
		node.runLoad(3, slicePeriod-getTime().Sub(getTime().Truncate(slicePeriod))+slicePeriod*3/4)
		request := node.sendRequest(client, 0)
		node.runLoad(3, slicePeriod)
		require.ErrorIs(t, request.refusal, errOverloaded)
		for _, client := range []*Client{client, new(Client)} {
			request = node.sendRequest(client, 0)
			node.runLoad(3, tickInterval)
			require.True(t, request.isDecided)
			require.NoError(t, request.refusal)
		}
	})
}

func TestRefusalPrecedesTheTimeoutOfTheClient(t *testing.T) {
	runWithNode(t, 1, func(t *testing.T, node *modelNode) {
		node.maxBacklogSize = 0
		request := node.sendRequest(new(Client), time.Second)
		node.runLoad(0, 600*time.Millisecond)
		require.False(t, request.isDecided)
		node.runLoad(0, 200*time.Millisecond)
		require.ErrorIs(t, request.refusal, errOverloaded)
	})
}

func TestStalledUploadsDoNotFillTheWindow(t *testing.T) {
	runWithNode(t, 10, func(t *testing.T, node *modelNode) {
		node.runLoad(3, 15*time.Second)
		for range 1000 {
			node.sendRequest(new(Client), 0).hasNoBody = true
		}
		require.InEpsilon(t, int(20*time.Second/serviceTime), node.runLoad(3, 20*time.Second).servedCount, 0.1)
	})
}

func TestMaxSpanRateIsKept(t *testing.T) {
	runWithNode(t, 3, func(t *testing.T, node *modelNode) {
		node.runLoad(0.9, 10*time.Second)
		node.load.MaxSpanRate = 40 * spansPerRequest
		require.InEpsilon(t, 40*60, node.runLoad(0.9, time.Minute).servedCount, 0.05)
		node.load.MaxSpanRate = 0
		node.runLoad(0.9, slicePeriod)
		require.Zero(t, node.runLoad(0.9, time.Minute).refusedCount)
	})
}

func TestRefusalOfEverythingAndShutdownEndAllWaits(t *testing.T) {
	runWithNode(t, 1, func(t *testing.T, node *modelNode) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		node.maxBacklogSize = 0
		request := node.sendRequest(new(Client), 0)
		node.load.Refusal = errors.New("disk full")
		require.ErrorIs(t, node.sendRequest(new(Client), 0).refusal, node.load.Refusal)
		node.runLoad(0, tickInterval)
		require.ErrorIs(t, request.refusal, node.load.Refusal)

		node.load.Refusal = nil
		request = node.sendRequest(new(Client), 0)
		require.NoError(t, node.Run(ctx))
		require.Error(t, request.refusal)
		require.Error(t, node.sendRequest(new(Client), 0).refusal)
	})
}
