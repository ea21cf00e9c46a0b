package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/model"
)

func TestClusterIsBehindBeforeItRefuses(t *testing.T) {
	settings := model.Settings{Window: time.Minute, ReportInterval: 5 * time.Second, EpochLength: time.Second}
	state := &State{Settings: settings}
	state.Time = state.CompleteCursor.Add(state.Settings.Window + getNormalLag(state))
	require.False(t, state.IsBehind())
	state.Time = state.Time.Add(maxMedianPartitionLag * 2 / 3)
	require.True(t, state.IsBehind())
}
