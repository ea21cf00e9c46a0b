package metadata

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// runClockGapTest calls test for the leader and for a follower of three nodes that have run for a minute.
func runClockGapTest(t *testing.T, test func(c *testCluster, faulty *testNode, others []*testNode)) {
	for _, isLeader := range []bool{false, true} {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			faulty, others := c.findLeader()
			if !isLeader {
				faulty, others[0] = others[0], faulty
			}
			test(c, faulty, others)
		})
	}
}

func (n *testNode) advanceClocks(jump time.Duration) {
	n.server.SetClockOffset(jump)
	n.server.AdvanceMonotonicClock(jump)
}

// pauseNodes is SIGSTOP for duration. The timers of a paused simhost.Machine fire, so its clocks stop until it resumes.
func pauseNodes(duration time.Duration, nodes ...*testNode) {
	const step = 10 * time.Millisecond
	for _, node := range nodes {
		node.server.SetPaused(true)
	}
	for elapsed := step; elapsed <= duration; elapsed += step {
		time.Sleep(step)
		for _, node := range nodes {
			node.server.AdvanceMonotonicClock(-step)
			node.server.SetClockOffset(-elapsed)
		}
	}
	for _, node := range nodes {
		node.server.SetClockOffset(0)
		node.server.AdvanceMonotonicClock(duration)
		node.server.SetPaused(false)
	}
}

// requireCorrectArrivals checks the time that each of nodes would give a request, ten times a second for 3 s.
func (c *testCluster) requireCorrectArrivals(nodes ...*testNode) {
	c.Helper()
	for range 30 {
		for _, node := range nodes {
			require.NoError(c, node.Clock.CorrectSuspension())
			require.InDelta(c, time.Now().UnixMilli(), int64(node.GetTime()), 100, node.getID())
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestJumpOfBothClocksChangesNoArrival(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{300 * time.Millisecond, 8 * time.Second, 55 * time.Second, 8 * day} {
		runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
			faulty.advanceClocks(jump)
			c.requireCorrectArrivals(faulty, others[0], others[1])
			time.Sleep(time.Minute)
			require.Empty(c, faulty.exited)
			require.True(c, faulty.HasLease())
			require.Empty(c, others[0].GetState().Refusals, jump)
		})
	}
}

func TestShortJumpOfAMonotonicClockChangesNoArrival(t *testing.T) {
	t.Parallel()
	runClockGapTest(t, func(c *testCluster, faulty *testNode, _ []*testNode) {
		faulty.server.AdvanceMonotonicClock(8 * time.Second)
		c.requireCorrectArrivals(c.nodes...)
	})
}

func TestNodesWhoseClocksJumpTogetherDoNotConfirmEachOthersTime(t *testing.T) {
	t.Parallel()
	runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
		faulty.advanceClocks(8 * time.Second)
		others[1].advanceClocks(8 * time.Second)
		c.requireCorrectArrivals(c.nodes...)
	})
}

func TestRefusalAfterAClockJumpOfAnIsolatedNodeIsRecordedAtItsTime(t *testing.T) {
	t.Parallel()
	runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
		c.world.Isolate(faulty.server)
		faulty.advanceClocks(55 * time.Second)
		require.ErrorIs(c, faulty.Clock.CorrectSuspension(), clock.ErrTimeUnconfirmed)
		faulty.Refusals.RecordRefusal()
		// The clocks of two nodes can differ by a few milliseconds, and the period starts at the refusing node's time.
		refusedAt := max(faulty.GetTime(), others[0].GetTime())
		require.LessOrEqual(c, refusedAt.Sub(others[0].GetTime()), 10*time.Millisecond)
		c.world.Heal()
		time.Sleep(20 * time.Second)
		c.requireCorrectArrivals(c.nodes...)
		require.True(c, others[0].GetState().Refusals.ContainsTime(refusedAt))
	})
}

func TestPauseOfAllNodesAdvancesClusterTime(t *testing.T) {
	t.Parallel()
	runClockGapTest(t, func(c *testCluster, _ *testNode, _ []*testNode) {
		pauseNodes(2*time.Second, c.nodes...)
		c.requireCorrectArrivals(c.nodes...)
		time.Sleep(time.Minute)
		require.Empty(c, c.nodes[0].GetState().Refusals)
	})
}

func TestPauseThatMarksNoMemberDownCountsAsRefusal(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{3100 * time.Millisecond, 5500 * time.Millisecond} {
		runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
			pause := model.TimeRange{From: faulty.GetTime().Add(2 * clock.PollInterval)}
			pauseNodes(duration, faulty)
			pause.To = others[0].GetTime()
			c.requireCorrectArrivals(c.nodes...)
			time.Sleep(time.Minute)
			state := others[0].GetState()
			require.True(c, state.Refusals.CoversRange(pause), state.Refusals)
			c.requireMarksEnd(state, pause.To)
		})
	}
}

func TestShortPauseMarksNothing(t *testing.T) {
	t.Parallel()
	runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
		pauseNodes(1500*time.Millisecond, faulty)
		time.Sleep(time.Minute)
		require.Empty(c, others[0].GetState().Refusals)
	})
}

// requireTimeAfterUncheckedJump checks the limit beyond one failure: nodes agree on a time that is at most jump ahead.
func (c *testCluster) requireTimeAfterUncheckedJump(jump time.Duration, nodes ...*testNode) {
	c.Helper()
	for _, node := range nodes {
		require.NoError(c, node.Clock.CorrectSuspension())
		lead := node.GetTime().Sub(model.Time(time.Now().UnixMilli()))
		require.True(c, lead >= -state.ClockTolerance &&
			lead <= jump+state.ClockTolerance, "%s leads by %s", node.getID(), lead)
		require.LessOrEqual(c, node.GetTime().Sub(nodes[0].GetTime()).Abs(), state.ClockTolerance)
	}
}

// shiftClocks is advanceClocks for a jump of either sign. A suspension of both clocks is a negative one.
func (n *testNode) shiftClocks(jump time.Duration) {
	const step = time.Millisecond
	for shifted := -step; shifted >= jump; shifted -= step {
		time.Sleep(step)
		n.server.AdvanceMonotonicClock(-step)
		n.server.SetClockOffset(shifted)
	}
	if jump > 0 {
		n.advanceClocks(jump)
	}
}

func TestFaultOfBothClocksReachesNoOtherNodeAndIsCorrected(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{140 * time.Millisecond, -300 * time.Millisecond} {
		runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
			faulty.shiftClocks(jump)
			c.requireCorrectArrivals(others...)
			c.requireCorrectArrivals(c.nodes...)
		})
	}
}

func TestOnlyAJumpOfAllLiveVotersMovesClusterTime(t *testing.T) {
	t.Parallel()
	for _, isLeaderFaulty := range []bool{false, true} {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			leader, others := c.findLeader()
			others[1].stop()
			time.Sleep(time.Minute)
			others[0].advanceClocks(8 * time.Second)
			if isLeaderFaulty {
				leader.advanceClocks(8 * time.Second)
				c.requireTimeAfterUncheckedJump(8*time.Second, others[0], leader)
			} else {
				c.requireCorrectArrivals(others[0], leader)
			}
		})
	}
}

// pingDroppingNetwork discards the writes that contain a call of PingMethod while isEnabled is true.
type pingDroppingNetwork struct {
	host.Network
	isEnabled *atomic.Bool
}

type pingDroppingConn struct {
	net.Conn
	isEnabled *atomic.Bool
}

func (n pingDroppingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return pingDroppingConn{conn, n.isEnabled}, nil
}

func (c pingDroppingConn) Write(data []byte) (int, error) {
	methodID := binary.LittleEndian.AppendUint32(nil, uint32(xxh3.HashString(clock.PingMethod.Name)))
	if c.isEnabled.Load() && bytes.Contains(data, methodID) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestJumpOfALeaderWithoutPingAnswersMovesAllNodesByAtMostTheJump(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		var dropsPings atomic.Bool
		for _, node := range c.nodes {
			node.editHost = func(system *host.Host) { system.Network = pingDroppingNetwork{system.Network, &dropsPings} }
		}
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		leader, _ := c.findLeader()
		dropsPings.Store(true)
		leader.advanceClocks(time.Second)
		time.Sleep(state.MaxHeartbeatHold + 2*state.LeaderCallTimeout)
		c.requireTimeAfterUncheckedJump(time.Second, c.nodes...)
	})
}
