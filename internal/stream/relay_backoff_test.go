package stream

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestOnlyWideRetriesOfALargeClusterBackOff(t *testing.T) {
	relayed := &indexRead{cell: &state.RelayCell{}}
	var longest time.Duration
	for range 100 {
		require.Zero(t, drawRetryBackoff(relayed, maxPromptRetryCalls))
		require.Zero(t, drawRetryBackoff(&indexRead{}, 1000), "a small cluster")
		require.Zero(t, drawRetryBackoff(&serviceRead{}, 1000))
		longest = max(longest, drawRetryBackoff(relayed, 1000))
	}
	require.Greater(t, longest, maxBackoff/2)
	require.LessOrEqual(t, longest, maxBackoff)
}

func TestReplayInALargeClusterUsesRelays(t *testing.T) {
	const nodeCount, epoch = 1000, 100
	current := &state.State{
		Settings: model.Settings{Window: time.Minute, EpochLength: time.Second, PartitionCount: 2048},
		Members:  map[model.NodeID]*state.Member{}, Identity: model.IdentityHistory{{}},
	}
	for index := range nodeCount {
		node := model.NodeID(fmt.Sprint("node", index))
		current.Members[node] = &state.Member{Process: model.Process{Node: node}}
	}
	countRelayCells := func() int {
		return len(new(Service).planIndexReads(current, epoch, epoch, []model.Partition{0}, new(Indexes))[0][0].relays)
	}
	require.Positive(t, countRelayCells())
	current.Reported = current.Settings.GetEpochStart(epoch)
	require.Positive(t, countRelayCells(), "each node that takes over a partition calls the holders of all streams")
}
