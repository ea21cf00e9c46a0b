package control

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const archiveOrigin, minute = model.Time(6_000_000_000), model.Time(60_000)

type archiveFixture struct {
	*Controller
	current *state.State
	now     time.Duration
}

// newArchiveFixture returns a new cluster whose nodes a and b have an archive.
func newArchiveFixture() *archiveFixture {
	f := &archiveFixture{Controller: New(slog.New(slog.DiscardHandler), 0), current: &state.State{
		FormatVersion: model.FormatVersion6, Members: map[model.NodeID]*state.Member{},
		Settings: model.Settings{
			Window: time.Minute, Lookback: 4 * time.Minute, Bucket: time.Hour, EpochLength: time.Second, Origin: archiveOrigin,
		},
	}}
	for _, id := range []model.NodeID{"a", "b"} {
		f.current.Members[id] = &state.Member{Process: model.Process{Node: id}}
		f.nodes[id] = &observedNode{status: state.NodeStatus{MemoryBudget: 1}}
		f.setURL(id, "file:///first")
	}
	f.runStep(0, archiveOrigin)
	return f
}

func (f *archiveFixture) setURL(id model.NodeID, url string) {
	f.nodes[id].status.Archive = &state.ArchiveStatus{URL: url, Retention: 24 * time.Hour}
}

func (f *archiveFixture) runStep(elapsed time.Duration, cursor model.Time) *state.Archive {
	f.now += elapsed
	f.current.Time, f.current.Reported, f.current.Cursor = cursor, cursor, cursor
	f.updateArchive(f.current, f.now)
	f.current.AdvanceIndexWatermark()
	return f.current.Archive
}

func TestArchiveGetsTimeAfterTheCursorHasJumped(t *testing.T) {
	f, cursor := newArchiveFixture(), archiveOrigin+60*minute
	f.current.CheckpointTime = archiveOrigin + minute
	require.Empty(t, f.runStep(time.Hour, cursor).Missed)
	require.NotZero(t, f.current.CheckpointTime, "the checkpoint is later than the start of a replay")
	require.Equal(t, f.current.Settings.GetEpoch(archiveOrigin), f.current.GetBodyWatermark())
	require.Equal(t, f.current.GetBodyWatermark(), f.current.GetIndexWatermark())
	f.nodes["a"].status.Archive.Uploaded = []model.TimeRange{{From: archiveOrigin + minute, To: cursor - 10*minute}}
	require.Equal(t, archiveOrigin, f.runStep(5*time.Minute-time.Second, cursor).Cursor)
	require.Equal(t, []model.TimeRange{
		{From: archiveOrigin, To: archiveOrigin + minute}, {From: cursor - 10*minute, To: cursor - 5*minute},
	}, f.runStep(time.Second, cursor).Missed)
	require.Empty(t, f.runStep(time.Second, cursor+25*60*minute).Missed, "missed periods expire")
}

func TestArchiveRetainsNothingOnAFillingDisk(t *testing.T) {
	f := newArchiveFixture()
	f.nodes["b"].status.DiskUsagePercent = diskLowWatermarkPercent + 1
	require.Empty(t, f.runStep(time.Minute, archiveOrigin+5*minute).Missed)
	require.Equal(t, []model.TimeRange{{From: archiveOrigin, To: archiveOrigin + minute}},
		f.runStep(time.Second, archiveOrigin+5*minute+1000).Missed)
}

func TestOnlyAllNodesDisableOrReplaceTheArchive(t *testing.T) {
	f := newArchiveFixture()
	f.nodes["a"].status.Archive = nil
	require.Equal(t, []model.NodeID{"b"}, f.runStep(time.Second, archiveOrigin).Nodes)
	f.nodes["b"].status = state.NodeStatus{}
	require.True(t, f.runStep(time.Second, archiveOrigin).IsEnabled(), "a starting node may have the archive")
	f.nodes["b"].status.MemoryBudget = 1
	require.False(t, f.runStep(time.Second, archiveOrigin+10*minute).IsEnabled())
	require.Equal(t, f.current.Settings.GetEpoch(archiveOrigin+5*minute), f.current.GetBodyWatermark())

	f.setURL("a", "file:///second")
	f.setURL("b", "file:///first")
	require.Equal(t, []model.TimeRange{{From: archiveOrigin, To: archiveOrigin + 5*minute}},
		f.runStep(time.Second, archiveOrigin+10*minute).Missed)
	f.setURL("b", "file:///second")
	require.Equal(t, &state.Archive{
		URL: "file:///second", Retention: 24 * time.Hour, Nodes: []model.NodeID{"a", "b"},
		From: archiveOrigin + 5*minute, Cursor: archiveOrigin + 5*minute, FormerURLs: []string{"file:///first"},
	}, f.runStep(time.Second, archiveOrigin+10*minute))
	f.setURL("a", "file:///first")
	f.setURL("b", "file:///first")
	require.Equal(t, []string{"file:///second"}, f.runStep(time.Second, archiveOrigin+10*minute).FormerURLs)
}

func TestArchiveRetentionIsTheLongestThatAnyMemberLastReported(t *testing.T) {
	for seed := range uint64(50) {
		f, random := newArchiveFixture(), rand.New(rand.NewPCG(seed, 0))
		lastReported := map[model.NodeID]time.Duration{"a": 24 * time.Hour, "b": 24 * time.Hour}
		for range 50 {
			id := []model.NodeID{"a", "b"}[random.IntN(2)]
			f.current.Members[id].IsDown, f.nodes[id].status = false, state.NodeStatus{MemoryBudget: 1}
			switch random.IntN(5) {
			case 0:
				f.current.Members[id].IsDown = true
			case 1:
				f.nodes[id].status.MemoryBudget = 0
			case 2: // The node runs without --archive-url.
			default:
				f.setURL(id, "file:///first")
				lastReported[id] = time.Duration(1+random.IntN(48)) * time.Hour
				f.nodes[id].status.Archive.Retention = lastReported[id]
			}
			archive, longest := f.runStep(time.Second, archiveOrigin), max(lastReported["a"], lastReported["b"])
			require.GreaterOrEqual(t, archive.Retention, longest, "seed %d", seed)
			if len(archive.Nodes) == 2 {
				require.Equal(t, longest, archive.Retention, "seed %d", seed)
			}
		}
	}
}

func TestOneFillingDiskReleasesOnlyItsOwnLogs(t *testing.T) {
	f := newArchiveFixture()
	f.current.FormatVersion, f.nodes["b"].status.DiskUsagePercent = model.FormatVersion7, maxReleasingDiskPercent
	require.Empty(t, f.runStep(time.Minute, archiveOrigin+7*minute).Missed)
	require.Equal(t, f.current.Settings.GetEpoch(archiveOrigin), f.current.GetLogWatermark("a"))
	require.Equal(t, f.current.Settings.GetEpoch(archiveOrigin+2*minute), f.current.GetLogWatermark("b"))

	f.nodes["a"].status.DiskUsagePercent, f.nodes["b"].status.DiskUsagePercent = diskLowWatermarkPercent+1, 0
	require.Equal(t, []model.TimeRange{{From: archiveOrigin, To: archiveOrigin + 2*minute}},
		f.runStep(time.Second, archiveOrigin+7*minute).Missed, "the other copy is released")
	f.nodes["a"].status.DiskUsagePercent = maxReleasingDiskPercent + 1
	require.Equal(t, []model.TimeRange{{From: archiveOrigin, To: archiveOrigin + 3*minute}},
		f.runStep(time.Second, archiveOrigin+8*minute).Missed)
}
