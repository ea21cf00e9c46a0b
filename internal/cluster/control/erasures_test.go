package control

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"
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

func TestSearchOfAnErasureOnlyAdvancesAndStaysWithinItsLimit(t *testing.T) {
	current := statetest.NewState(t, 3)
	current.FormatVersion = model.FormatVersion6
	require.NoError(t, addErasure(current, model.Erasure{Filter: "{}"}))
	require.Nil(t, current.Erasures.List[0].Search, "a build of format version 6 would drop it")
	current.FormatVersion = model.FormatVersion7
	require.NoError(t, addErasure(current, model.Erasure{Filter: "{}"}))
	before := current.Erasures
	added := before.List[1]
	advance := func(search model.LateSearch, windows ...model.TraceKey) *model.Erasure {
		advanceErasures(current, []model.ErasureProgress{{Number: 1}, {Number: 2, Search: search, Windows: windows}})
		return current.Erasures.List[1]
	}
	var windows []model.TraceKey
	for index := range model.MaxErasedWindowCount + 1 {
		windows = append(windows, model.TraceKey{Start: added.Time - model.MaxErasedWindowCount - 1 + model.Time(index)})
	}
	advance(model.LateSearch{CheckedTo: added.Time}, windows[1], windows[0])
	advanced := advance(model.LateSearch{HasCheckedStore: true}, windows[1])
	require.True(t, advanced.HasAllMatches() && advanced.IsSearching() && !advanced.Search.HasGap)
	require.Equal(t, windows[:2], advanced.Windows)
	require.Equal(t, before.GetRevision()+2, current.Erasures.GetRevision())
	require.False(t, added.HasAllMatches() || len(added.Windows) > 0, "an earlier state has changed")

	advanced = advance(model.LateSearch{CheckedTo: added.Search.End}, windows...)
	require.Len(t, advanced.Windows, model.MaxErasedWindowCount)
	require.True(t, advanced.Search.HasGap && !advanced.IsSearching())
	require.Equal(t, added.Time, advanced.Search.UncheckedBefore)
	require.Same(t, advanced, advance(model.LateSearch{UncheckedBefore: added.Search.End}))
}

func TestBroadErasureLeavesWindowsForLaterOnes(t *testing.T) {
	current := statetest.NewState(t, 3)
	addWindows := func(count int) *model.Erasure {
		require.NoError(t, addErasure(current, model.Erasure{Filter: "{}"}))
		update := model.ErasureProgress{Number: current.Erasures.LastNumber}
		for index := range count {
			update.Windows = append(update.Windows, model.TraceKey{Start: model.Time(index + 1)})
		}
		advanceErasures(current, []model.ErasureProgress{update})
		return current.Erasures.List[update.Number-1]
	}
	for range 3 {
		require.True(t, addWindows(model.MaxErasedWindowCount+1).Search.HasGap)
	}
	narrow := addWindows(model.NarrowWindowCount)
	require.Len(t, narrow.Windows, model.NarrowWindowCount)
	require.False(t, narrow.Search.HasGap)
	for range model.ReservedWindowCount / model.NarrowWindowCount {
		narrow = addWindows(model.NarrowWindowCount)
	}
	require.True(t, narrow.Search.HasGap)
	require.Equal(t, model.MaxErasedWindowCount+model.ReservedWindowCount, current.Erasures.CountWindows())
}

func TestErasureRecordsAnyNumberOfLateMatches(t *testing.T) {
	current := statetest.NewState(t, 3)
	require.NoError(t, addErasure(current, model.Erasure{Filter: "{}"}))
	update := model.ErasureProgress{Number: 1}
	for index := range 30_000 {
		update.Windows = append(update.Windows, model.TraceKey{Start: model.Time(index + 1)})
	}
	advanceErasures(current, []model.ErasureProgress{update})
	var failure error
	if current.Erasures.List[0].Search.HasGap {
		failure = errors.New("the erasure lacks windows that match by a late span")
	}
	knownissues.ExpectFailure(t, failure)
}
