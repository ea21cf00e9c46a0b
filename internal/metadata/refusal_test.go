package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/model"
)

func TestExcessLagExcludesTheNormalLag(t *testing.T) {
	settings := model.Settings{Window: time.Minute, ReportInterval: 5 * time.Second, EpochLength: time.Second}
	state := &State{Settings: settings}
	state.Time = state.CompleteCursor.Add(state.Settings.Window + getNormalLag(state))
	require.Zero(t, state.GetExcessLag())
	state.Time = state.Time.Add(time.Second)
	require.Equal(t, time.Second, state.GetExcessLag())
	require.Equal(t, time.Second, state.GetUnexplainedLag())
	state.Members = map[model.NodeID]*Member{"node0": {IsDown: true}}
	require.Zero(t, state.GetUnexplainedLag())
}
