package orphan

import (
	"fmt"
	"io/fs"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// openRetainingRecorder returns a recorder with the retained logs of stream 1 for the epochs 0 to 9.
func openRetainingRecorder(t *testing.T) (*Recorder, vfs.FS) {
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("/retained", 0o700))
	for epoch := range 10 {
		require.NoError(t, host.WriteFile(disk, fmt.Sprintf("/retained/1-%d.log", epoch), make([]byte, 100)))
	}
	return OpenRecorder(RecorderConfig{
		Orphans: Directory{disk, "/orphans"}, HistoryPath: "/history", StreamDirectory: "/streams",
		RetainDirectory: "/retained", Logger: slog.New(slog.DiscardHandler),
	}), disk
}

func TestRetainedLogsAreCollectedAfterAnUpgrade(t *testing.T) {
	recorder, disk := openRetainingRecorder(t)
	exclusion := &bootstrap.Exclusion{Streams: []model.StreamID{1}, FirstEpoch: 8}
	hasOrphans, err := recorder.CollectLogs(bootstrap.Incarnation{State: &state.State{}}, exclusion)
	require.NoError(t, err)
	require.True(t, hasOrphans)
	names, err := disk.List("/orphans")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"1-8.log", "1-9.log", "exclusion.json"}, names)
}

func TestRetainedLogsAreKeptAsLongAsByFormatVersion5(t *testing.T) {
	recorder, disk := openRetainingRecorder(t)
	state := &state.State{
		Settings: model.Settings{EpochLength: time.Second}, Limits: model.Limits{Retention: time.Minute},
		Members: map[model.NodeID]*state.Member{"a": {IsDown: true}}, Time: model.Time(0).Add(time.Minute),
	}
	listRemainingFiles := func() []string {
		isDone, err := recorder.deleteRetainedLogs(state)
		require.NoError(t, err)
		names, err := disk.List("/retained")
		if isDone {
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
		return names
	}
	require.Len(t, listRemainingFiles(), 10)
	state.Time = state.Time.Add(9 * time.Second)
	require.Equal(t, []string{"1-9.log"}, listRemainingFiles())
	state.Members["a"].IsDown, state.ColdStartTime = false, state.Time
	require.Equal(t, []string{"1-9.log"}, listRemainingFiles())
	state.ColdStartTime = state.Time.Add(-maxRetainedAge)
	require.Empty(t, listRemainingFiles())
}
