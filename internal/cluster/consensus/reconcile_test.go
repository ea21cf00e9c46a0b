package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

const zoneCount = 3

// getZoneOverlap puts each of the first ten nodes in the zone of its index modulo zoneCount.
func getZoneOverlap(first, second model.NodeID) int {
	if first[len(first)-1]%zoneCount == second[len(second)-1]%zoneCount {
		return 1
	}
	return 0
}

func TestZoneMayFailAtAnyTimeOfAMove(t *testing.T) {
	for name, desired := range map[string][]int{"follower": {0, 1, 5}, "leader": {1, 2, 3}, "all": {5, 4, 3}} {
		for zone := range zoneCount {
			t.Run(fmt.Sprintf("%s/zone %d", name, zone), func(t *testing.T) {
				t.Parallel()
				for delay := time.Duration(0); delay < 4*time.Second; delay += 170 * time.Millisecond {
					runInVirtualTime(t, 2*zoneCount, func(t *testing.T, f *fixture) {
						f.setDesiredNodes(desired...)
						time.Sleep(delay)
						failed := []*consensustest.Node{f.Nodes[zone], f.Nodes[zone+zoneCount]}
						for _, node := range failed {
							node.Crash()
						}
						_, err := f.callLeader(f.client, "key0", "repeated", time.Minute)
						require.NoError(t, err, "the zone failed after %v", delay)
						for _, node := range failed {
							node.Start()
						}
						f.requireReplicatedState(0)
					})
				}
			})
		}
	}
}

// waitForFourVoters returns during the move of a replica.
func (f *fixture) waitForFourVoters() {
	isLearner := func(replica consensus.ReplicaStatus) bool { return replica.IsLearner }
	require.Eventually(f.t, func() bool {
		replicas := f.Nodes[0].GetStatus(testGroup).Replicas
		return len(replicas) == 4 && !slices.ContainsFunc(replicas, isLearner)
	}, time.Minute, 10*time.Millisecond)
}

func TestJointMembershipEndsAfterAnyInterruption(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"cancelled move": func(f *fixture) { f.setDesiredNodes(0, 1, 2) },
		"other nodes":    func(f *fixture) { f.setDesiredNodes(0, 4, 5) },
		"restart of all nodes": func(f *fixture) {
			for _, node := range f.Nodes {
				node.Crash()
				node.Start()
			}
		},
		"empty disk of the incoming voter": func(f *fixture) {
			f.Nodes[3].Crash()
			f.Nodes[3].WipeDisk()
			f.Nodes[3].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 2*zoneCount, func(_ *testing.T, f *fixture) {
				f.setDesiredNodes(3, 1, 2)
				f.waitForFourVoters()
				interrupt(f)
				f.requireReplicatedState(0)
			})
		})
	}
}

func TestReplicasMoveWithoutKnownFailureDomains(t *testing.T) {
	runInVirtualTime(t, 2*zoneCount, func(_ *testing.T, f *fixture) {
		f.placement.GetOverlap = nil
		f.setDesiredNodes(3, 4, 5)
		f.requireReplicatedState(0)
	})
}

func TestSnapshotsForRemovedLearnersDelayNoOther(t *testing.T) {
	runInVirtualTime(t, 8, func(t *testing.T, f *fixture) {
		f.writeKeys(24, 1<<20)
		f.World.SetNetworkLatency(simhost.Latency{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
		for index := 3; index < 7; index++ {
			f.setDesiredNodes(0, 1, index)
			time.Sleep(2 * time.Second)
			f.Nodes[index].Crash()
		}
		f.setDesiredNodes(0, 1, 7)
		time.Sleep(15 * time.Second)
		require.Equal(t, 1, f.countInstalledSnapshots(7))
	})
}
