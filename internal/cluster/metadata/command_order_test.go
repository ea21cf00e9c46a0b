package metadata

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestCommandOfAClientThatHasNotConfirmedAVersionDoesNotApply(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		caller, ctx := c.nodes[0], WithBaseVersion(c.newContext(), 0)
		require.ErrorAs(c, caller.SetLimits(ctx, model.Limits{Retention: time.Second}), new(*StaleBaseError))
		c.crashNodes(c.nodes[3])
		require.ErrorAs(c, caller.DeclareLost(ctx, []model.NodeID{"node3"}), new(*StaleBaseError))
		time.Sleep(10 * time.Second)
		require.Equal(c, state.GetDefaultLimits(), caller.GetState().Limits)
		require.Len(c, caller.GetState().Members, 4)
	})
}

func TestCommandThatIsCancelledDuringAPartitionDoesNotOverwriteALaterOne(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for range 10 {
			leader, others := c.findLeader()
			c.world.Isolate(others[0].server)
			ctx, cancel := context.WithCancel(c.newContext())
			time.AfterFunc(1500*time.Millisecond, cancel)
			require.Error(c, others[0].SetLimits(ctx, model.Limits{Retention: time.Second}))
			require.NoError(c, leader.SetLimits(c.newContext(), model.Limits{Retention: day}))
			c.world.Heal()
			time.Sleep(10 * time.Second)
			require.Equal(c, day, leader.GetState().Limits.Retention)
		}
	})
}

func TestCommandAppliesOnlyIfNoneForItsSubjectCanHaveFollowedItsBase(t *testing.T) {
	t.Parallel()
	const version, oldest = 2 * commandResultVersionCount, commandResultVersionCount
	for name, test := range map[string]struct {
		base, inherited uint64
		subject         string
		isApplied       bool
	}{
		"current":         {version - 1, 1, "limits", true},
		"another subject": {oldest, 1, "identity", true},
		"superseded":      {version - 2, 1, "limits", false},
		"no base":         {0, 1, "", false},
		"pruned results":  {oldest - 1, 1, "", false},
		"previous leader": {version - 2, version - 1, "", false},
		"future base":     {version, 1, "limits", false},
	} {
		current := statetest.NewState(t, 3)
		current.Version = version
		current.Commands = map[uint64]*state.CommandResult{1: {Version: version - 1, Subjects: []string{test.subject}}}
		request := operation{
			Command:   &commandHeader{ID: 2, Deadline: current.Time, BaseVersion: test.base},
			SetLimits: &model.Limits{Retention: day},
		}
		request.applyOnce(current, test.inherited, new(operationResponse))
		require.Equal(t, test.isApplied, current.Limits.Retention == day, name)
	}
}

func TestCommandThatAPreviousLeaderAppliedIsNotRepeatedAfterAMigration(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.crashNodes(c.nodes[3])
		c.nodes = c.nodes[:3]
		time.Sleep(2 * replacementDelay)
		c.migrateFromFormatVersion4()
		leader, others := c.findLeader()
		caller := others[0]
		request := operation{Version: caller.GetState().Version, SetLimits: &model.Limits{Retention: time.Minute}}
		caller.deliverCommand(request, 1, caller.GetTime().Add(time.Hour))
		require.NoError(c, leader.SetLimits(c.newContext(), model.Limits{Retention: day}))
		c.crashNodes(leader)
		// The caller repeats the attempt, as after a lost response.
		caller.deliverCommand(request, 1, caller.GetTime().Add(time.Hour))
		c.requireProgress(caller)
		require.Equal(c, day, caller.GetState().Limits.Retention)
		// A request that begins after the change of leader is only stale.
		err := caller.SetLimits(WithBaseVersion(c.newContext(), request.Version), *request.SetLimits)
		require.ErrorAs(c, err, new(*StaleBaseError))
		require.Equal(c, model.LatestFormatVersion, caller.GetState().FormatVersion)
	})
}

func TestDeclareLostThatIsStaleAfterForcingTheMetadataCanBeRepeated(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		caller, lost := c.nodes[0], []model.NodeID{"node1", "node2"}
		baseVersion := caller.GetState().Version
		require.NoError(c, caller.SetDraining(c.newContext(), "node1", false))
		c.crashNodes(c.nodes[1:]...)
		var stale *StaleBaseError
		require.ErrorAs(c, caller.DeclareLost(WithBaseVersion(c.newContext(), baseVersion), lost), &stale)
		require.Len(c, caller.GetState().Members, 3)
		require.NoError(c, caller.DeclareLost(WithBaseVersion(c.newContext(), stale.Version), lost))
		require.Len(c, caller.GetState().Members, 1)
		require.EqualValues(c, 1, countRecoveries(caller.GetState().Version))
	})
}
