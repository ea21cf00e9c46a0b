package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestMigrationKeepsTheDowntimeThatOnlyTheClusterRecordHas(t *testing.T) {
	t.Parallel()
	current := statetest.NewState(t, 3)
	current.FormatVersion = model.FormatVersion4
	control.AdvanceTime(current, current.Time.Add(day), 0)
	loaded, err := state.ApplyDeltas(&state.State{}, encodeStoredSnapshot(current))
	require.NoError(t, err)
	require.Zero(t, loaded.Expiry)
	require.Len(t, control.BuildMigratedState(loaded, &current.Expiry).Expiry.Gaps, 1)
}

func TestMigrationOmitsADownMemberAndAgesNoBucketByItsDowntime(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		missing := c.nodes[3]
		c.crashNodes(missing)
		c.nodes = c.nodes[:3]
		time.Sleep(time.Minute)
		c.stopAtFormatVersion(model.FormatVersion4)
		time.Sleep(day)
		c.startNodes(c.nodes...)
		state := c.nodes[0].GetState()
		require.Equal(c, model.LatestFormatVersion, state.FormatVersion)
		require.Len(c, state.Expiry.Gaps, 1)
		c.nodes = append(c.nodes, missing)
		c.startNodes(missing)
		require.Equal(c, state.Version5From, c.nodes[3].GetState().Version5From)
	})
}
