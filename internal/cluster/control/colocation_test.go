package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// runWithFailureDomains runs test on five nodes in one zone, and on one machine. addDomain moves two to another.
func runWithFailureDomains(t *testing.T, test func(loop *controlLoop, addDomain func())) {
	t.Parallel()
	for name, machineCount := range map[string]int{"zone": 5, "machine": 1} {
		t.Run(name, func(t *testing.T) {
			loop := startControlLoop(t, statetest.NewZonedState(t, 5, machineCount, 1))
			test(loop, func() {
				require.Zero(t, loop.countColocatedCopies(), "one domain allows no better placement")
				loop.commitChange(func(next *state.State) {
					for _, node := range []model.NodeID{"node3", "node4"} {
						if name == "zone" {
							next.EditMember(node).Zone = "added"
						} else {
							next.EditMember(node).Machine = "added"
						}
					}
				})
			})
		})
	}
}

func (l *controlLoop) countColocatedCopies() int {
	return l.controller.DescribeCluster(l.state, l.now).ColocatedStreamCount
}

func TestSealedStreamIsCopiedToAnotherFailureDomain(t *testing.T) {
	runWithFailureDomains(t, func(loop *controlLoop, addDomain func()) {
		id := loop.addSealedStream("node0", "node1")
		loop.runSteps(3)
		require.Len(loop, loop.state.Streams[id].Copies, 2)
		addDomain()
		for range 5 {
			loop.runSteps(1)
			require.Len(loop, loop.state.Streams[id].Copies, 3)
			require.Equal(loop, 1, loop.countColocatedCopies())
		}
		target := loop.state.Streams[id].Copies[2].Node
		require.Contains(loop, []model.NodeID{"node3", "node4"}, target)
		loop.confirmCopy(id, target)
		loop.runSteps(3)
		require.Equal(loop, confirmations{"node0": true, target: true}, loop.getConfirmations(id))
		require.Zero(loop, loop.countColocatedCopies())
	})
}

func TestStalledSeparationGetsASecondTarget(t *testing.T) {
	runWithFailureDomains(t, func(loop *controlLoop, addDomain func()) {
		id := loop.addSealedStream("node0", "node1")
		addDomain()
		loop.runSteps(150)
		require.Equal(loop, confirmations{"node0": true, "node1": true, "node3": false, "node4": false},
			loop.getConfirmations(id))
	})
}

func TestOpenColocatedStreamIsReportedUnlessItIsAnEmptyStandby(t *testing.T) {
	runWithFailureDomains(t, func(loop *controlLoop, addDomain func()) {
		colocated := loop.openStream("node0", "node1")
		addDomain()
		require.Equal(loop, 1, loop.countColocatedCopies())
		loop.openStream("node0", "node3")
		require.Zero(loop, loop.countColocatedCopies())
		loop.editHeartbeat = func(request *Heartbeat) bool {
			if request.Process == colocated.Writer {
				request.Status.StreamEnds = map[model.StreamID]state.Extent{colocated.ID: {Epoch: colocated.FirstEpoch, Size: 1}}
			}
			return true
		}
		loop.runSteps(1)
		require.Equal(loop, 1, loop.countColocatedCopies())
		loop.openStream("node0", "node1")
		loop.editHeartbeat = nil
		loop.runSteps(1)
		require.Positive(loop, loop.countColocatedCopies(), "the replaced stream is not sealed yet")
	})
}

func TestCheckpointsAreReportedUntilTheirCopiesAreSeparated(t *testing.T) {
	runWithFailureDomains(t, func(loop *controlLoop, addDomain func()) {
		loop.runSteps(60)
		require.NotZero(loop, loop.state.CheckpointTime)
		addDomain()
		loop.runSteps(1)
		require.Positive(loop, loop.countColocatedCopies(), "the new standbys have reported no copy")
		loop.runSteps(2)
		require.Zero(loop, loop.countColocatedCopies())
	})
}

func TestFollowerWhoseCopyWasDroppedCountsOnlyAfterItConfirms(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewZonedState(t, 3, 3, 2))
	id := loop.addSealedStream("node0", "node2")
	loop.runSteps(1)
	loop.confirmCopy(id, "node1")
	loop.runSteps(1)
	require.False(t, loop.state.Streams[id].HasCopy("node2"))
	loop.dropHeartbeats("node1")
	loop.runSteps(30)
	require.True(t, loop.state.Streams[id].HasCopy("node2"))
	require.Equal(t, 1, CountDegradedStreams(loop.state))
	loop.confirmCopy(id, "node2")
	require.Zero(t, CountDegradedStreams(loop.state))
}
