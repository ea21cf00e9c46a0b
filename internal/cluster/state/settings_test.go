package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestResolveSettings(t *testing.T) {
	t.Parallel()
	short := model.Settings{Window: 2 * time.Second, Bucket: 5 * time.Second}
	for _, test := range []struct {
		specified                             model.Settings
		epochLength, reportInterval           time.Duration
		nodeCount, partitionCount, shardCount int
	}{
		{model.Settings{}, time.Second, 5 * time.Second, 3, 256, 16},
		{short, 500 * time.Millisecond, time.Second, 5, 256, 16},
		{model.Settings{}, time.Second, 5 * time.Second, 32, 512, 16},
		{short, time.Second, 5 * time.Second, 200, 1024, 16},
		{model.Settings{}, time.Second, 5 * time.Second, 1000, 2048, 64},
	} {
		settings, err := state.ResolveSettings(test.specified, test.nodeCount)
		require.NoError(t, err)
		require.Equal(t, []any{test.epochLength, test.reportInterval, test.partitionCount, test.shardCount},
			[]any{settings.EpochLength, settings.ReportInterval, settings.PartitionCount, settings.ShardCount})
	}
	_, err := state.ResolveSettings(model.Settings{Window: -time.Second, Bucket: time.Minute + 1}, 3)
	require.ErrorContains(t, err, "window -1s is not between")
	require.ErrorContains(t, err, "is not a whole number of milliseconds")
	_, err = state.ResolveSettings(model.Settings{Lookback: 7 * 24 * time.Hour}, 3)
	require.ErrorContains(t, err, "lookback 168h0m0s is not between")
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	t.Parallel()
	encoded := state.EncodeSnapshot(statetest.NewState(t, 3))
	encoded[0]++
	_, err := state.ApplyDeltas(&state.State{}, encoded)
	require.ErrorContains(t, err, "unsupported metadata format version 8")
}
