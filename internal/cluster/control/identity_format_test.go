package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestIgnoredSpansKeepTheirLabelsFromABucketAfterTheUpgrade(t *testing.T) {
	for _, isIgnored := range []bool{false, true} {
		loop := startControlLoop(t, statetest.NewState(t, 3))
		loop.commitChange(func(next *state.State) {
			next.FormatVersion = model.FormatVersion4
			_, err := changeIdentity(next, &IdentityChange{NameRules: &[]model.NameRule{{Pattern: "a", IsIgnored: isIgnored}}})
			require.NoError(t, err)
		})
		require.Len(t, loop.state.Identity, 2)
		released := *loop.state.Identity[1]
		require.False(t, released.KeepsIgnoredLabels)

		// Rules that are still scheduled would be replaced instead.
		loop.timeOffset += released.From.Sub(loop.state.Time)
		loop.commitChange(func(next *state.State) { *next = *BuildMigratedState(loop.state, nil) })
		loop.runSteps(5)
		require.Equal(t, released, *loop.state.Identity[1])
		if !isIgnored {
			require.Len(t, loop.state.Identity, 2)
			continue
		}
		require.Len(t, loop.state.Identity, 3)
		from := loop.state.Identity[2].From
		require.Equal(t, loop.state.Settings.GetBucket(from).From, from)
		require.Greater(t, from, max(released.From, loop.state.Version5From))
		released.From, released.KeepsIgnoredLabels = from, true
		require.Equal(t, released, *loop.state.Identity[2])
	}
}
