package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestMayBePartialIsTrueExactlyWithinAWindowOfARefusal(t *testing.T) {
	const window, timeLimit = 10, 2000
	random := rand.New(rand.NewPCG(1, 2))
	state := &State{Settings: model.Settings{Window: window * time.Millisecond}}
	var refusals []model.Time
	for range 60 {
		refusal := model.Time(random.IntN(timeLimit))
		next := state.Refusals.AddRange(model.TimeRange{From: refusal, To: refusal + 1}, state.Settings.Window)
		require.Equal(t, next, diffRefusals(state.Refusals, next).applyTo(state.Refusals))
		state.Refusals, refusals = next, append(refusals, refusal)
		for start := range model.Time(timeLimit) {
			expected := slices.ContainsFunc(refusals, func(refusal model.Time) bool {
				return max(refusal-start, start-refusal) <= window
			})
			if state.MayBePartial(start) != expected {
				t.Fatalf("MayBePartial(%d) is not %t with refusals %v", start, expected, state.Refusals)
			}
		}
	}
}

func TestFullRefusalHistoryForgetsNoRefusal(t *testing.T) {
	var history RefusalHistory
	getRange := func(index model.Time) model.TimeRange { return model.TimeRange{From: 9 * index, To: 9*index + 1} }
	for index := range model.Time(2 * maxRefusalRanges) {
		history = history.AddRange(getRange(index), time.Millisecond)
	}
	require.Len(t, history, maxRefusalRanges)
	for index := range model.Time(2 * maxRefusalRanges) {
		require.True(t, history.CoversRange(getRange(index)))
	}
}
