package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestErasureStaysUntilItsSpansHaveExpiredEverywhere(t *testing.T) {
	current := statetest.NewState(t, 3)
	current.FormatVersion = model.FormatVersion6 - 1
	require.ErrorContains(t, addErasure(current, model.Erasure{}), "an erasure")
	current.FormatVersion, current.Archive = model.FormatVersion6, &state.Archive{}
	require.NoError(t, addErasure(current, model.Erasure{}))
	getErasures := func() []*model.Erasure {
		updateErasures(current)
		return current.Erasures.List
	}
	current.Cursor = getErasures()[0].Time.Add(2*current.Settings.Window+current.Settings.Lookback) - 1
	require.Zero(t, getErasures()[0].WrittenBefore, "a window that opened just before it can still be stored")
	current.Cursor, current.Time = current.Cursor+1, current.Cursor+1
	require.Greater(t, getErasures()[0].WrittenBefore, current.Time)

	current.Time = current.Time.Add(minErasureAge)
	for _, held := range []*model.Time{&current.Expiry.DeletedBefore, &current.Archive.From} {
		current.Expiry.DeletedBefore, current.Archive.From = current.Time, current.Time
		*held = current.Erasures.List[0].WrittenBefore
		require.Len(t, getErasures(), 1)
	}
	current.Archive.IsDisabled = true
	require.Len(t, getErasures(), 1, "the archive can be enabled again")
	current.Archive.From = current.Time
	require.Empty(t, getErasures())
	require.NoError(t, addErasure(current, model.Erasure{}))
	require.EqualValues(t, 2, getErasures()[0].Number)
	require.ErrorContains(t, addErasure(current, model.Erasure{TraceIDs: make([]model.TraceID, 1<<16)}), "above the limit")
	require.Len(t, getErasures(), 1)
}
