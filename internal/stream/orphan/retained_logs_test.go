package orphan

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

func TestRetainedLogsAreLimitedBySpaceAgeAndDownMembers(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("/retained", 0o700))
	for epoch := range 10 {
		require.NoError(t, host.WriteFile(disk, fmt.Sprintf("/retained/1-%d.log", epoch), make([]byte, 100)))
	}
	logs := &retainedLogs{disk: disk, path: "/retained"}
	require.NoError(t, logs.loadFiles())
	state := &metadata.State{
		Settings: model.Settings{EpochLength: time.Second}, Limits: model.Limits{Retention: time.Minute},
		Members: map[model.NodeID]*metadata.Member{"a": {IsDown: true}}, Time: model.Time(0).Add(time.Minute),
	}
	freeInodeCount := int64(30)
	listRemainingFiles := func(freeBytes int64) []string {
		require.NoError(t, logs.deleteExcess(state, func(int64) int64 { return freeBytes }, freeInodeCount))
		names, err := disk.List("/retained")
		require.NoError(t, err)
		return names
	}
	require.Len(t, listRemainingFiles(4000), 10)
	freeInodeCount = 22
	require.Len(t, listRemainingFiles(4000), 8)
	require.ElementsMatch(t, []string{"1-7.log", "1-8.log", "1-9.log"}, listRemainingFiles(1200))
	state.Time = state.Time.Add(9 * time.Second)
	require.Equal(t, []string{"1-9.log"}, listRemainingFiles(4000))
	state.Members["a"].IsDown = false
	require.False(t, shouldRetainLogs(state))
	state.ColdStartTime = state.Time
	require.Equal(t, []string{"1-9.log"}, listRemainingFiles(4000))
	state.ColdStartTime = state.Time.Add(-maxRetainedAge)
	require.Empty(t, listRemainingFiles(4000))
}
