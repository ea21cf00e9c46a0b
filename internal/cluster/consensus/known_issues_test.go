package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

func TestGroupWithoutALeaderServesReadsOnFullFileSystems(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.fillFileSystems()
		f.Nodes[0].Crash()
		_, err := f.callLeader(f.client, "key0", "", 10*time.Second)
		f.setDiskCapacities(0)
		f.Nodes[0].Start()
		f.requireReplicatedState(0)
		knownissues.ExpectFailure(t, err)
	})
}

func TestGroupServesReadsWhenAFollowerFillsJustAfterTheLeader(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.requireReplicatedState(0)
		f.Nodes[0].Machine.SetDiskCapacity(1)
		// Only the followers write this entry, so the leader cannot apply it.
		_, err := f.callLeader(f.client, "key0", "second", 100*time.Millisecond)
		require.Error(t, err)
		f.Nodes[2].Machine.SetDiskCapacity(1)
		_, err = f.callLeader(f.client, "key0", "third", 10*time.Second)
		require.Error(t, err)
		_, err = f.callLeader(f.client, "key0", "", 10*time.Second)
		f.setDiskCapacities(0)
		f.requireReplicatedState(0)
		knownissues.ExpectFailure(t, err)
	})
}
