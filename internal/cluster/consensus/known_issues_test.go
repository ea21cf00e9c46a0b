package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

func TestGroupServesReadsOnFullFileSystems(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.requireReplicatedState(0)
		for _, node := range f.Nodes {
			node.Machine.SetDiskCapacity(1)
		}
		_, err := f.callLeader(f.client, "key0", "second", 10*time.Second)
		require.Error(t, err)
		_, err = f.callLeader(f.client, "key0", "", 10*time.Second)
		for _, node := range f.Nodes {
			node.Machine.SetDiskCapacity(0)
		}
		f.requireReplicatedState(0)
		knownissues.ExpectFailure(t, err)
	})
}

func TestGroupSurvivesDifferentDamageBeyondTheParityOfEachReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) { knownissues.ExpectFailure(t, f.readAfterDamage(20)) })
}
