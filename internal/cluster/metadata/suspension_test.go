package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
)

func TestLeaderWhoseTimeNobodyConfirmsAnswersHeartbeatsInTime(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		index := slices.IndexFunc(nodes, func(node *testNode) bool { return node.leader.Load() != nil })
		node, start := nodes[index], time.Now()
		c.world.Isolate(node.server)
		node.server.SetClockOffset(time.Second)
		_, err := node.leader.Load().handleHeartbeat(c.newContext(), &control.Heartbeat{})
		require.NoError(c, err)
		require.Less(c, time.Since(start), state.LeaderCallTimeout, "virtual time")
	})
}

// suspendNodes pauses nodes and stops their monotonic clocks for duration.
func suspendNodes(duration time.Duration, nodes ...*testNode) {
	for _, node := range nodes {
		node.server.SetPaused(true)
		defer node.server.SetPaused(false)
	}
	for range duration / time.Millisecond {
		time.Sleep(time.Millisecond)
		for _, node := range nodes {
			node.server.AdvanceMonotonicClock(-time.Millisecond)
		}
	}
}

func TestNodesThatAreSuspendedTogetherDoNotConfirmEachOthersTime(t *testing.T) {
	t.Parallel()
	for _, networkDelay := range []time.Duration{0, 450 * time.Millisecond} {
		runMoveTest(t, 3, func(c *testCluster, _ []*testNode) {
			leader, others := c.findLeader()
			c.world.Isolate(others[1].server)
			suspendNodes(500*time.Millisecond, leader, others[0])
			time.AfterFunc(networkDelay, c.world.Heal)
			for _, node := range []*testNode{others[0], leader} {
				require.NoError(c, node.Clock.CorrectSuspension())
				require.InDelta(c, time.Now().UnixMilli(), int64(node.GetTime()), 110)
			}
		})
	}
}

func TestStepOfAllWallClocksCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, runningCount := range []int{3, 2} {
		runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
			c.crashNodes(nodes[runningCount:]...)
			time.Sleep(15 * time.Second)
			for _, node := range nodes {
				node.server.SetClockOffset(2 * time.Second)
			}
			for _, node := range nodes[:runningCount] {
				require.NoError(c, node.Clock.CorrectSuspension())
				require.InDelta(c, time.Now().UnixMilli(), int64(node.GetTime()), 110)
			}
		})
	}
}

func TestRefusalAfterAStepOfWallClocksEndsWhileTheLeaderStaysPaused(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, _ []*testNode) {
		leader, others := c.findLeader()
		leader.server.SetPaused(true)
		defer leader.server.SetPaused(false)
		for _, node := range others {
			node.server.SetClockOffset(time.Second)
		}
		time.Sleep(10 * time.Second)
		for _, node := range others {
			require.NoError(c, node.Clock.CorrectSuspension())
		}
	})
}
