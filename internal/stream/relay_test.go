package stream_test

import (
	"fmt"
	"testing"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// runWithRelays runs test after the writer has published requests in a cluster that is large enough for relays.
func runWithRelays(t *testing.T, test func(c *testCluster, reader *testNode, others []*testNode)) {
	t.Helper()
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.appendRequests()
		time.Sleep(settleTime)
		var added []*testNode
		for index := range 125 {
			id := fmt.Sprint("added-", index)
			node := &testNode{Machine: c.world.GetMachine(id), process: model.Process{Node: model.NodeID(id)}}
			c.startNode(node)
			defer node.stop()
			added = append(added, node)
		}
		test(c, added[0], added[1:])
	})
}

func TestRelaysProvideIndexesToAReaderWithoutARouteToTheHolders(t *testing.T) {
	runWithRelays(t, func(c *testCluster, reader *testNode, _ []*testNode) {
		c.world.PartitionOneWay(reader.Machine, c.writer.Machine)
		c.world.PartitionOneWay(reader.Machine, c.follower.Machine)
		c.requireAcknowledgedSummaries(reader)
	})
}

func TestNewClusterReadsItsFirstWindowThroughRelays(t *testing.T) {
	runWithRelays(t, func(c *testCluster, reader *testNode, _ []*testNode) {
		origin := model.Time(time.Now().Add(-time.Minute).UnixMilli())
		c.metadata.updateState(func(state *state.State) {
			state.Settings.Origin, state.Reported, state.Settings.Window = origin, origin, time.Hour
		})
		c.world.PartitionOneWay(reader.Machine, c.writer.Machine)
		c.world.PartitionOneWay(reader.Machine, c.follower.Machine)
		c.requireAcknowledgedSummaries(reader)
	})
}

func TestHoldersProvideTheIndexesOfFailedRelays(t *testing.T) {
	for name, failedCount := range map[string]int{"half": 62, "all": 124} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(c *testCluster, reader *testNode, others []*testNode) {
				crashNodes(others[:failedCount]...)
				c.requireAcknowledgedRequests(reader)
			})
		})
	}
}

func TestHoldersProvideTheIndexesThatRelaysCannotRead(t *testing.T) {
	runWithRelays(t, func(c *testCluster, reader *testNode, others []*testNode) {
		for _, relay := range others {
			c.world.PartitionOneWay(relay.Machine, c.writer.Machine)
			c.world.PartitionOneWay(relay.Machine, c.follower.Machine)
		}
		c.requireAcknowledgedRequests(reader)
	})
}

func TestReplayReadsThroughRelays(t *testing.T) {
	runWithRelays(t, func(c *testCluster, reader *testNode, _ []*testNode) {
		c.metadata.updateState(func(state *state.State) { state.Reported = c.metadata.GetTime() })
		c.world.PartitionOneWay(reader.Machine, c.writer.Machine)
		c.world.PartitionOneWay(reader.Machine, c.follower.Machine)
		c.requireAcknowledgedSummaries(reader)
	})
}
