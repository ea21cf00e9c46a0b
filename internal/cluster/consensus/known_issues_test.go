package consensus_test

import (
	"testing"
	"time"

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

func TestGroupSurvivesDifferentDamageBeyondTheParityOfEachReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) { knownissues.ExpectFailure(t, f.readAfterDamage(20)) })
}
