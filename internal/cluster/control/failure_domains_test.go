package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestEvictionsCountAMachineOrAZoneOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ nodeCount, machineSize, zoneSize, faultyCount, expectedCount int }{
		"machine":              {6, 2, 6, 2, 2},
		"zone":                 {9, 1, 3, 3, 3},
		"large zone":           {60, 2, 20, 20, 20},
		"zone and one more":    {9, 1, 3, 4, 3},
		"two machines":         {9, 2, 9, 4, 2},
		"the only one of each": {9, 9, 9, 3, 1},
	} {
		for _, fault := range []state.Fault{state.FaultUnreachable, state.FaultSlowDisk, state.FaultInvalidCertificate} {
			t.Run(name+"/"+string(fault), func(t *testing.T) {
				current := statetest.NewState(t, test.nodeCount)
				var nodes []model.NodeID
				for index, member := range current.ListMembers() {
					member.Machine, member.Zone = fmt.Sprint("m", index/test.machineSize), fmt.Sprint("z", index/test.zoneSize)
					nodes = append(nodes, member.Process.Node)
				}
				loop, faulty := startControlLoop(t, current), nodes[:test.faultyCount]
				loop.editHeartbeats(func(r *Heartbeat) {
					isFaulty := slices.Contains(faulty, r.Process.Node)
					r.Status.HasInvalidCertificate = isFaulty && fault == state.FaultInvalidCertificate
					if isFaulty && fault == state.FaultSlowDisk {
						r.Status.WriteLatency = time.Second
					} else if !isFaulty && fault == state.FaultUnreachable {
						r.UnreachablePeers = faulty
					}
				}, nodes...)
				loop.runSteps(30)
				require.Equal(t, faulty[:test.expectedCount], slices.Sorted(maps.Keys(loop.state.Evictions)))
			})
		}
	}
}

func TestBothNodesOfALaggingMachineLoseTheirPartitions(t *testing.T) {
	t.Parallel()
	for _, isStalled := range []bool{false, true} {
		t.Run(fmt.Sprint("stalled=", isStalled), func(t *testing.T) {
			state := statetest.NewState(t, 6)
			state.Members["node5"].Machine = state.Members["node4"].Machine
			loop := startControlLoop(t, state)
			loop.runSteps(60)
			if isStalled {
				loop.editHeartbeats(func(r *Heartbeat) { r.Status.Partitions = nil }, "node4", "node5")
				loop.runSteps(30)
			} else {
				loop.delayProgress(30*time.Second, "node4", "node5")
				loop.runSteps(140)
			}
			loads := CountLoads(loop.state)
			require.Zero(t, loads["node4"].PartitionCount+loads["node5"].PartitionCount)
		})
	}
}
