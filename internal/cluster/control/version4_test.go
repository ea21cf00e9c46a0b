package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestMigrationMarksOnlyTheWindowsThatAreOpenAtTheFrontier(t *testing.T) {
	t.Parallel()
	for _, version := range []model.FormatVersion{model.FormatVersion3, model.FormatVersion4} {
		state := statetest.NewState(t, 3)
		state.FormatVersion = version
		window, end := state.Settings.Window, state.GetFinalRefusalsEnd()
		migrated := BuildMigratedState(state, nil)
		require.Equal(t, model.LatestFormatVersion, migrated.FormatVersion)
		require.Equal(t, version == model.FormatVersion3, migrated.HasSkippedVersion4())
		require.True(t, migrated.MayAllBePartial(model.TimeRange{From: end.Add(-window), To: state.Time.Add(window)}))
		require.False(t, migrated.MayBePartial(end.Add(-window)-1))
	}
}
