package control

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// pacedCluster models nodes whose pipeline finishes capacity spans per second, from a window after their arrival.
type pacedCluster struct {
	pacer    pacer
	state    *state.State
	nodes    map[model.NodeID]*observedNode
	capacity float64
	// unfinished has the spans of each second from the cursor on.
	unfinished []float64
}

func newPacedCluster(t *testing.T, nodeCount int) *pacedCluster {
	c := &pacedCluster{state: statetest.NewState(t, nodeCount), nodes: map[model.NodeID]*observedNode{}, capacity: 300_000}
	c.state.Time, c.state.CompleteCursor = statetest.StartTime, statetest.StartTime
	for id, member := range c.state.Members {
		c.nodes[id] = &observedNode{process: member.Process, hasReported: true}
	}
	return c
}

// runLoad offers a rate to each of the first nodes. It returns the lowest accepted rate and the highest lag.
func (c *pacedCluster) runLoad(secondCount int, rates ...float64) (lowestRate float64, highestLag time.Duration) {
	lowestRate = math.Inf(1)
	for range secondCount {
		accepted := 0.0
		for index, rate := range rates {
			if c.state.MaxSpanRate > 0 {
				rate = min(rate, c.state.MaxSpanRate)
			}
			c.nodes[statetest.NewMember(index).Process.Node].status.Counters.SpansAccepted += uint64(rate)
			accepted += rate
		}
		c.unfinished, c.state.Time = append(c.unfinished, accepted), c.state.Time.Add(time.Second)
		for budget := c.capacity; budget > 0 && c.state.GetExcessLag() > 0; {
			finished := min(budget, c.unfinished[0])
			budget, c.unfinished[0] = budget-finished, c.unfinished[0]-finished
			if c.unfinished[0] == 0 {
				c.unfinished, c.state.CompleteCursor = c.unfinished[1:], c.state.CompleteCursor.Add(time.Second)
			}
		}
		c.pacer.addSample(c.state, c.nodes)
		c.state.MaxSpanRate = c.pacer.getMaxSpanRate(c.state)
		lowestRate, highestLag = min(lowestRate, accepted), max(highestLag, c.state.GetExcessLag())
	}
	return lowestRate, highestLag
}

func TestOverloadIsPacedAtTheRateOfThePipeline(t *testing.T) {
	cluster := newPacedCluster(t, 3)
	cluster.runLoad(120, 30_000, 30_000, 30_000)
	lowestRate, highestLag := cluster.runLoad(200, 150_000, 150_000, 150_000)
	require.Greater(t, lowestRate, cluster.capacity/2)
	require.Less(t, highestLag, state.MaxExcessLag)

	cluster.pacer = pacer{} // The leader changes.
	lowestRate, _ = cluster.runLoad(300, 150_000, 150_000, 150_000)
	require.Greater(t, lowestRate, cluster.capacity*3/4)
	lowestRate, highestLag = cluster.runLoad(600, 150_000, 150_000, 150_000)
	require.InEpsilon(t, cluster.capacity, lowestRate, 0.1)
	require.InDelta(t, 30*time.Second, highestLag, float64(10*time.Second))

	lowestRate, _ = cluster.runLoad(200, 70_000, 70_000, 70_000)
	require.InDelta(t, 210_000, lowestRate, 0)
	require.Zero(t, cluster.state.MaxSpanRate)
}

func TestStallOfAFailoverIsNotPaced(t *testing.T) {
	for _, rates := range [][]float64{{60_000, 60_000, 60_000}, {90_000, 90_000}, {180_000}} {
		cluster := newPacedCluster(t, 3)
		cluster.runLoad(120, 60_000, 60_000, 60_000)
		cluster.capacity = 0
		duringStall, _ := cluster.runLoad(30, rates...)
		cluster.capacity = 300_000
		afterStall, _ := cluster.runLoad(100, rates...)
		require.InDelta(t, 180_000, min(duringStall, afterStall), 0, "%v", rates)
	}
}

func TestOverloadOfAThousandNodesIsPaced(t *testing.T) {
	const nodeCount = 1000
	cluster := newPacedCluster(t, nodeCount)
	cluster.capacity = 6_000_000
	cluster.runLoad(120, slices.Repeat([]float64{2000}, nodeCount)...)
	lowestRate, highestLag := cluster.runLoad(400, slices.Repeat([]float64{9000}, nodeCount)...)
	require.Greater(t, lowestRate, cluster.capacity/2)
	require.Less(t, highestLag, state.MaxExcessLag)
}

// Assembly keeps up, and each flood lasts until the end of its bucket.
func TestFloodOfOverTwiceTheStoringRateMeetsTheDeadline(t *testing.T) {
	for offset := 0; offset < 600; offset += 100 {
		cluster := newPacedCluster(t, 3)
		current := cluster.state
		bucket := current.Settings.GetBucket(current.Settings.GetBucket(current.Time).To)
		current.Time, current.CompleteCursor = bucket.From, bucket.From
		for second := 0; current.CompleteCursor < bucket.To; second++ {
			rate := cluster.capacity / 6
			if findExcessiveLag(current) != "" {
				rate = 0
			} else if second >= offset {
				rate = 2.25 * cluster.capacity / 3
			}
			current.Reported = current.Time.Add(time.Second - current.Settings.Window - state.GetNormalLag(current))
			cluster.runLoad(1, rate, rate, rate)
		}
		require.LessOrEqual(t, current.Time.Sub(bucket.To), 2*time.Minute, "the flood starts after %d s", offset)
	}
}
