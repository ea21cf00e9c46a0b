package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func (c *testCluster) listSilentNodes(node *testNode) []model.NodeID {
	status, err := node.GetClusterStatus(c.newContext())
	require.NoError(c, err)
	return status.SilentNodes
}

func TestStatusUsesNoReportFromBeforeTheRequest(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, control.PromptClusterSize + 1} {
		runClusterTest(t, nodeCount, func(c *testCluster) {
			c.startNodes(c.nodes...)
			c.requireProgress(c.nodes...)
			leader, others := c.findLeader()
			require.Empty(c, c.listSilentNodes(others[0]))

			failed := others[len(others)-1]
			delayed := failed.buildHeartbeat()
			delayed.Round = failed.receivedRound.Load()
			c.crashNodes(failed)
			time.AfterFunc(50*time.Millisecond, func() { _, _ = leader.leader.Load().handleHeartbeat(c.Context(), delayed) })
			require.Equal(c, []model.NodeID{failed.getID()}, c.listSilentNodes(others[0]))
		})
	}
}

func TestStatusRequestFailsOnceTheLeadersReplicaIsDeleted(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		emptied := &Service{config: c.nodes[0].config, Clock: c.nodes[0].Clock, machine: newMachine()}
		_, err := emptied.newLeader().handleStatus(c.newContext(), &statusRequest{})
		require.ErrorIs(c, err, consensus.ErrNotLeader)
	})
}

func TestStatusWaitsForTheSuccessorOfASlowLeader(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 5*time.Second; delay += 500 * time.Millisecond {
		runMoveTest(t, 3, func(c *testCluster, _ []*testNode) {
			leader, others := c.findLeader()
			for step := range 5 {
				leader.server.SetLink(simhost.Link{Delay: time.Duration(step) * 200 * time.Millisecond})
				time.Sleep(time.Second)
			}
			time.AfterFunc(delay, func() { c.world.Isolate(leader.server) })
			_, err := others[0].GetClusterStatus(c.newContext())
			require.NoError(c, err, "the leader failed after %v", delay)
		})
	}
}
