package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestExcessLagExcludesTheNormalLag(t *testing.T) {
	settings := model.Settings{Window: time.Minute, ReportInterval: 5 * time.Second, EpochLength: time.Second}
	state := &State{Settings: settings}
	state.Time = state.CompleteCursor.Add(state.Settings.Window + GetNormalLag(state))
	require.Zero(t, state.GetExcessLag())
	state.Time = state.Time.Add(time.Second)
	require.Equal(t, time.Second, state.GetExcessLag())
}
