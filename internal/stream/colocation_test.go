package stream_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const addedZone = "added"

// addZone starts nodeCount nodes in addedZone, and waits until the writers use them.
func (c *testCluster) addZone(nodeCount int) []*testNode { return c.addNodes(addedZone, nodeCount) }

// addNodes is addZone for any zone.
func (c *testCluster) addNodes(zone string, nodeCount int) (nodes []*testNode) {
	for index := range nodeCount {
		name := fmt.Sprint(zone, index)
		node := &testNode{Machine: c.world.GetMachine(name), process: model.Process{Node: model.NodeID(name)}, zone: zone}
		c.startNode(node)
		c.t.Cleanup(func() { node.stop() })
		nodes = append(nodes, node)
	}
	time.Sleep(time.Second)
	c.metadata.updateState(func(*state.State) {}) // followerCache expires only with a new state.
	time.Sleep(2 * settleTime)
	return nodes
}

// appendAndFindStream appends a request and returns the stream that has committed it.
func (c *testCluster) appendAndFindStream() *state.Stream {
	previousEnds := c.writer.service.GetStatus().Ends
	require.NoError(c.t, c.appendRequest())
	for id, end := range c.writer.service.GetStatus().Ends {
		if end != previousEnds[id] {
			return c.metadata.GetState().Streams[id]
		}
	}
	require.FailNow(c.t, "no open stream has the request")
	return nil
}

func (c *testCluster) getFollowerZone(stream *state.Stream) string {
	return c.metadata.GetState().Members[stream.Follower.Node].Zone
}

func (c *testCluster) requireStableFollowerInAddedZone() {
	lastID := c.metadata.GetState().LastStreamID
	for range 20 {
		require.Equal(c.t, addedZone, c.getFollowerZone(c.appendAndFindStream()))
		time.Sleep(3 * time.Second)
	}
	for id, stream := range c.metadata.GetState().Streams {
		require.False(c.t, id > lastID && stream.Writer == c.writer.process, "the writer has opened stream %d", id)
	}
}

func TestFallbackFollowerIsInAnotherZone(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.addZone(5)
		for _, member := range c.metadata.GetState().ListFollowers("a") {
			c.world.Partition(c.writer.Machine, c.world.GetMachine(member.Machine))
		}
		time.Sleep(3 * settleTime)
		c.requireStableFollowerInAddedZone()
	})
}

func TestWriterThatReachesOnlyItsZoneSealsItsStreams(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for _, node := range c.addZone(12) {
			c.world.Partition(c.writer.Machine, node.Machine)
		}
		time.Sleep(settleTime)
		for range 5 {
			colocated := c.appendAndFindStream()
			time.Sleep(2 * settleTime)
			require.True(t, c.metadata.GetState().Streams[colocated.ID].IsSealed)
		}
	})
}

func TestWriterReturnsToTheOtherZoneAndSealsItsColocatedStream(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		remote := c.addZone(1)[0]
		crashNodes(remote)
		time.Sleep(settleTime)
		colocated := c.appendAndFindStream()
		require.NotEqual(t, addedZone, c.getFollowerZone(colocated))
		c.startNode(remote)
		time.Sleep(settleTime / 2)
		require.True(t, c.metadata.GetState().Streams[colocated.ID].IsSealed)
		c.requireStableFollowerInAddedZone()
		c.requireAcknowledgedRequests(remote)
	})
}

func TestRestartedFollowersInAnotherZoneAreUsedDespiteTheirFailure(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for _, node := range c.addZone(2) {
			crashNodes(node)
			time.Sleep(5 * time.Second)
			c.startNode(node)
			time.Sleep(3 * time.Second)
		}
		for range 40 {
			require.Equal(t, addedZone, c.getFollowerZone(c.appendAndFindStream()))
			time.Sleep(time.Second)
		}
	})
}

func TestWriterCommitsThroughTheLossOfAZoneAfterAFollowerHasRestarted(t *testing.T) {
	for restartedRank := range 2 {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			nodes := slices.Concat(c.addNodes("x", 3), c.addNodes("y", 3))
			followers := c.metadata.GetState().ListFollowers("a")
			restarted := nodes[slices.IndexFunc(nodes, func(n *testNode) bool {
				return n.process == followers[restartedRank].Process
			})]
			crashNodes(restarted)
			time.Sleep(3 * time.Second)
			c.startNode(restarted)
			time.Sleep(3 * time.Second)

			for _, node := range nodes {
				if node.zone != restarted.zone {
					c.world.Partition(c.writer.Machine, node.Machine)
				}
			}
			for range 100 {
				startTime := time.Now()
				require.NoError(t, c.appendRequest())
				require.Less(t, time.Since(startTime), time.Second, "the follower of rank %d has restarted", restartedRank)
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}
