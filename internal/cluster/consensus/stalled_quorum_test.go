package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) setDiskCapacities(capacity int64) {
	for _, node := range f.Nodes {
		node.Machine.SetDiskCapacity(capacity)
	}
}

// fillFileSystems stalls the writes of every node.
func (f *fixture) fillFileSystems() {
	f.requireReplicatedState(0)
	f.setDiskCapacities(1)
	_, err := f.callLeader(f.client, "key0", "second", 10*time.Second)
	require.Error(f.t, err)
}

func TestGroupServesReadsOnFullFileSystems(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.fillFileSystems()
		value, err := f.callLeader(f.client, "key0", "", 10*time.Second)
		require.NoError(t, err)
		require.Equal(t, f.expected["key0"], value)
		require.False(t, f.Nodes[0].GetStatus(testGroup).IsSettled)
		f.setDiskCapacities(0)
		f.requireReplicatedState(0)
	})
}

func TestStalledLeaderIsReplacedOnceItsFollowersHaveSpace(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.fillFileSystems()
		f.Nodes[1].Machine.SetDiskCapacity(0)
		f.Nodes[2].Machine.SetDiskCapacity(0)
		time.Sleep(5 * time.Second)
		require.False(t, f.Nodes[0].GetStatus(testGroup).IsLeader)
		f.writeKeys(1, 10)
		f.setDiskCapacities(0)
		f.requireReplicatedState(0)
	})
}

func TestGroupServesReadsWhileFileSystemsFillInTurn(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		for index, node := range f.Nodes {
			node.Machine.SetDiskCapacity(1)
			_, err := f.callLeader(f.client, "key0", "second", 30*time.Second)
			require.Equal(t, index == 0, err == nil)
			time.Sleep(30 * time.Second)
			value, err := f.callLeader(f.client, "key0", "", 10*time.Second)
			require.NoError(t, err)
			require.Equal(t, f.expected["key0"], value)
		}
		f.setDiskCapacities(0)
		f.requireReplicatedState(0)
	})
}
