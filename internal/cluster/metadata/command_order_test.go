package metadata

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestCommandOfAClientThatHasNotConfirmedAVersionDoesNotApply(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		caller, ctx := c.nodes[0], admin.WithBaseVersion(c.newContext(), 0)
		require.ErrorAs(c, caller.Admin.SetLimits(ctx, model.Limits{Retention: time.Second}), new(*admin.StaleBaseError))
		c.crashNodes(c.nodes[3])
		require.ErrorAs(c, caller.Admin.DeclareLost(ctx, []model.NodeID{"node3"}), new(*admin.StaleBaseError))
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
			require.Error(c, others[0].Admin.SetLimits(ctx, model.Limits{Retention: time.Second}))
			require.NoError(c, leader.Admin.SetLimits(c.newContext(), model.Limits{Retention: day}))
			c.world.Heal()
			time.Sleep(10 * time.Second)
			require.Equal(c, day, leader.GetState().Limits.Retention)
		}
	})
}

func TestCommandThatAPreviousLeaderAppliedIsNotRepeatedAfterAMigration(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.crashNodes(c.nodes[3])
		c.nodes = c.nodes[:3]
		time.Sleep(2 * control.ReplacementDelay)
		c.migrateFromFormatVersion4()
		leader, others := c.findLeader()
		caller := others[0]
		request := control.Operation{Version: caller.GetState().Version, SetLimits: &model.Limits{Retention: time.Minute}}
		caller.deliverCommand(request, 1, caller.GetTime().Add(time.Hour))
		require.NoError(c, leader.Admin.SetLimits(c.newContext(), model.Limits{Retention: day}))
		c.crashNodes(leader)
		// The caller repeats the attempt, as after a lost response.
		caller.deliverCommand(request, 1, caller.GetTime().Add(time.Hour))
		c.requireProgress(caller)
		require.Equal(c, day, caller.GetState().Limits.Retention)
		// A request that begins after the change of leader is only stale.
		err := caller.Admin.SetLimits(admin.WithBaseVersion(c.newContext(), request.Version), *request.SetLimits)
		require.ErrorAs(c, err, new(*admin.StaleBaseError))
		require.Equal(c, model.LatestFormatVersion, caller.GetState().FormatVersion)
	})
}

func TestDeclareLostThatIsStaleAfterForcingTheMetadataCanBeRepeated(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		caller, lost := c.nodes[0], []model.NodeID{"node1", "node2"}
		baseVersion := caller.GetState().Version
		require.NoError(c, caller.Admin.SetDraining(c.newContext(), "node1", false))
		c.crashNodes(c.nodes[1:]...)
		var stale *admin.StaleBaseError
		require.ErrorAs(c, caller.Admin.DeclareLost(admin.WithBaseVersion(c.newContext(), baseVersion), lost), &stale)
		require.Len(c, caller.GetState().Members, 3)
		require.NoError(c, caller.Admin.DeclareLost(admin.WithBaseVersion(c.newContext(), stale.Version), lost))
		require.Len(c, caller.GetState().Members, 1)
		require.EqualValues(c, 1, bootstrap.CountRecoveries(caller.GetState().Version))
	})
}
