package metadata

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestRefusalWithoutALeaderSurvivesACrash(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.crashNodes(c.nodes[1:]...)
		time.Sleep(time.Minute)
		refusedAt := c.nodes[0].GetTime()
		c.nodes[0].Refusals.RecordRefusal()
		c.crashNodes(c.nodes[0])
		time.Sleep(time.Minute)
		c.startNodes(c.nodes...)
		c.waitUntil("the refusal is in the state", func() bool { return c.nodes[1].GetState().MayBePartial(refusedAt) })
		require.Len(t, c.nodes[1].GetState().Refusals, 1)
	})
}

func TestOutageOfAllNodesCountsAsRefusal(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		outage := model.TimeRange{From: c.nodes[0].GetTime()}
		c.crashNodes(c.nodes...)
		time.Sleep(time.Hour)
		c.startNodes(c.nodes...)
		outage.To = c.nodes[0].GetTime()
		time.Sleep(time.Minute)
		state := c.nodes[0].GetState()
		require.True(t, state.Refusals.CoversRange(outage), state.Refusals)
		require.False(t, state.MayBePartial(outage.From.Add(-5*time.Second)))
		c.requireMarksEnd(state, outage.To)
	})
}

func TestSilenceCountsAsRefusalUntilTheLeaseEnds(t *testing.T) {
	t.Parallel()
	for _, isLeader := range []bool{false, true} {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			victim, others := c.findLeader()
			if !isLeader {
				victim, others = others[1], others[:1]
			}
			silence := model.TimeRange{From: victim.GetTime()}
			c.world.Isolate(victim.server)
			require.NoError(t, victim.WaitForLeaseEnd(c.newContext()))
			silence.To = victim.GetTime()
			require.LessOrEqual(t, silence.To.Sub(silence.From), state.MinLeaseDuration+2*time.Second)
			time.Sleep(time.Minute)
			refusals := others[0].GetState().Refusals
			require.True(t, refusals.CoversRange(silence), refusals)
			c.requireMarksEnd(others[0].GetState(), silence.To)
			require.True(t, others[0].HasLease())

			victim.Refusals.RecordRefusal()
			time.Sleep(time.Minute)
			c.world.Heal()
			require.NoError(t, victim.WaitForLease(c.newContext()))
			time.Sleep(time.Minute)
			require.Equal(t, refusals, others[0].GetState().Refusals, "the past has changed")
			require.Empty(t, victim.Refusals.ListPendingRefusals())
		})
	}
}

func TestQuickRestartAfterACrashCountsAsRefusal(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		leader, others := c.findLeader()
		refusedAt := others[0].GetTime()
		others[0].Refusals.RecordRefusal()
		c.crashNodes(others[0])
		others[0].wipeDisk()
		c.startNodes(others[0])
		require.True(t, leader.GetState().Refusals.ContainsTime(refusedAt))
		restartedAt := leader.GetTime()
		time.Sleep(time.Minute)
		c.requireMarksEnd(leader.GetState(), restartedAt)
	})
}

func TestFrontierPassesARefusalOnlyTogetherWithItsRecord(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{0, 2 * time.Second, time.Minute} {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			leader, others := c.findLeader()
			c.world.Isolate(others[0].server)
			defer time.AfterFunc(silence, c.world.Heal).Stop()
			refusedAt := others[0].GetTime()
			others[0].Refusals.RecordRefusal()
			require.NoError(t, leader.waitForState(c.newContext(), func(state *state.State) bool {
				return state.GetFinalRefusalsEnd() > refusedAt
			}))
			require.True(t, leader.GetState().Refusals.ContainsTime(refusedAt), silence)
		})
	}
}

func TestGracefulStopIsNoRefusal(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for _, node := range c.nodes {
			time.Sleep(time.Minute)
			node.stop()
			time.Sleep(time.Minute)
			c.crashNodes(node)
			c.startNodes(node)
			require.Empty(t, node.GetState().Refusals)
		}
	})
}

func TestRefusalInTheLastHeartbeatSurvivesAQuickRestart(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		leader, others := c.findLeader()
		base, process := leader.GetState(), others[0].self.Process
		refusal := model.TimeRange{From: base.GetFinalRefusalsEnd(), To: base.GetFinalRefusalsEnd() + 1}
		successor := control.New(slog.New(slog.DiscardHandler), 0)
		status := state.NodeStatus{Refusals: state.RefusalHistory{refusal}}
		successor.RecordHeartbeat(&control.Heartbeat{Process: process, Time: base.Time, Status: status}, 0)
		restart := &control.Registration{
			Member: others[0].self, Replaces: process.RunID, LatestFormat: model.LatestFormatVersion,
		}
		restart.Member.Process.RunID++
		call := control.Call{Request: &control.Operation{Register: restart}, Response: &control.OperationResponse{}}
		next := successor.BuildNextVersion(base, control.Input{Time: base.Time, Calls: []control.Call{call}})
		require.True(t, next.IsRegistered(restart.Member.Process))
		require.True(t, next.Refusals.CoversRange(refusal))
	})
}

func TestRemovalWaitsForClosedPortsOrMarksTheLease(t *testing.T) {
	t.Parallel()
	for _, isCutOff := range []bool{false, true} {
		runClusterTest(t, 4, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			operator, removed := c.nodes[0], c.nodes[3]
			require.NoError(t, operator.Admin.SetDraining(c.newContext(), removed.getID(), true))
			time.Sleep(time.Minute)
			if isCutOff {
				c.world.Isolate(removed.server)
			}
			require.NoError(t, operator.Admin.RemoveNode(c.newContext(), removed.getID()))
			require.Equal(t, isCutOff, operator.GetState().Refusals.ContainsTime(operator.GetTime()))
			require.Equal(t, isCutOff, removed.HasLease())
		})
	}
}

func TestOutageAtFormatVersion3MarksTheUndecidedTraces(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		c.stopAtFormatVersion(model.FormatVersion3)
		time.Sleep(time.Hour)
		c.startNodes(c.nodes...)
		restartedAt := c.nodes[0].GetTime()
		time.Sleep(time.Minute)
		state := c.nodes[0].GetState()
		require.Equal(t, model.LatestFormatVersion, state.FormatVersion)
		c.requireMarksEnd(state, restartedAt)
	})
}

// requireMarksEnd requires that the marks last until one window and 45 s after faultEnd. The leader learns of that end
// within two heartbeats and the delay of its failure detection.
func (c *testCluster) requireMarksEnd(current *state.State, faultEnd model.Time) {
	c.Helper()
	end := faultEnd.Add(current.Settings.Window + 45*time.Second)
	require.True(c, current.MayAllBePartial(model.TimeRange{From: faultEnd, To: end.Add(-2 * time.Second)}),
		current.Refusals)
	require.False(c, current.MayBePartial(end.Add(2*state.DownTimeout+control.ReconnectAllowance)), current.Refusals)
}

func TestRefusalAndRejectionMarkFromAWindowBeforeUntilAWindowAnd45SecondsAfter(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		refusedAt := c.nodes[0].GetTime()
		c.nodes[0].Refusals.RecordRefusal()
		c.nodes[0].Refusals.RecordRejection([]string{"batch"})
		time.Sleep(3 * time.Second)
		state := c.nodes[1].GetState()
		first, end := refusedAt.Add(-state.Settings.Window), refusedAt.Add(state.Settings.Window+45*time.Second)
		for start, isMarked := range map[model.Time]bool{first - 1: false, first: true, end - 1: true, end: false} {
			require.Equal(t, isMarked, state.MayBePartial(start), start.Sub(refusedAt))
			require.Equal(t, isMarked, len(state.ListRejectedServices(start)) == 1, start.Sub(refusedAt))
		}
	})
}

func TestRefusalJustBeforeACrashHasItsWholeMargin(t *testing.T) {
	t.Parallel()
	runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
		refusedAt := faulty.GetTime()
		faulty.Refusals.RecordRefusal()
		c.crashNodes(faulty)
		time.Sleep(time.Minute)
		require.True(c, others[0].GetState().Refusals.CoversRange(state.NewRefusalPeriod(refusedAt, refusedAt)))
	})
}
