package registry_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry/registrytest"
)

// forceLaggingReplica seals the first bucket, and continues the shard on a replica that lacks the commands of commit.
func (f *fixture) forceLaggingReplica(commit func()) (survivor *consensustest.Node) {
	f.getLeader()
	f.sealBuckets(origin + bucket)
	time.Sleep(time.Second)
	survivor = f.Nodes[2]
	survivor.Crash()
	commit()
	f.Nodes[0].Crash()
	f.Nodes[1].Crash()
	survivor.Start()
	_, err := survivor.GetInstance().Service.ForceReconfiguration(f.t.Context(), consensus.GetShardGroup(0),
		[]consensus.Peer{survivor.Peer}, []model.NodeID{f.Nodes[0].Node, f.Nodes[1].Node})
	require.NoError(f.t, err)
	return survivor
}

func TestForcedShardMarksARepeatedReportBeyondItsCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		submitReports := func() {
			f.Time.Store(int64(origin + 3*bucket + registrytest.Window))
			f.submitEmptyReport(origin + 2*bucket)
			f.submitReport(makeReport(origin+2*bucket, 1, 0, 1))
		}
		survivor := f.forceLaggingReplica(submitReports)
		submitReports()
		f.submitEmptyReport(origin + 3*bucket)
		f.submitReport(makeReport(origin+3*bucket, 1, 0, 1))
		expected := []model.TimeRange{{From: origin + bucket, To: origin + 3*bucket}}
		require.Equal(t, expected, f.shards[survivor.Node].ListLossyBuckets())
	})
}

func TestForcedShardMarksAllOfALongDowntime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const end = origin + 10_000_000*bucket
		f := startFixture(t)
		survivor := f.forceLaggingReplica(func() { f.Time.Store(int64(end + registrytest.Window)) })
		expected := []model.TimeRange{{From: origin + bucket, To: end}}
		require.Equal(t, expected, f.GetSummary(0).LossyRanges)
		require.Equal(t, expected, f.shards[survivor.Node].ListLossyBuckets())
	})
}

func TestForcedShardMarksOnlyBothEndsOfALongDowntimeAtFormatVersion5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const end = origin + 10_000_000*bucket
		f := startFixture(t)
		f.EditState(func(state *state.State) { state.FormatVersion = model.FormatVersion5 })
		survivor := f.forceLaggingReplica(func() { f.Time.Store(int64(end + registrytest.Window)) })
		require.Len(t, f.GetSummary(0).Buckets, 1024)
		expected := []model.TimeRange{{From: origin + bucket, To: origin + 513*bucket}, {From: end - 512*bucket, To: end}}
		require.Equal(t, expected, f.shards[survivor.Node].ListLossyBuckets())
	})
}
