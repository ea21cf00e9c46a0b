package stream_test

import (
	"testing"
	"time"

	"flowdedup/internal/cluster/state"
)

func TestNodeAtAHoldersAddressDoesNotAnswerForIt(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		runWithCluster(t, func(_ *testing.T, c *testCluster) {
			c.appendRequests()
			if isSealed {
				c.writer.stop()
				time.Sleep(settleTime)
			}
			crashNodes(c.writer, c.follower)
			intactDisk := c.follower.TakeSnapshot()
			c.writer.Machine, c.follower.Machine = c.follower.Machine, c.writer.Machine
			c.writer.replaceDisk()
			// The follower has restarted once, so the writer asks it for its part of an open stream.
			c.follower.process.RunID++
			c.metadata.updateState(func(state *state.State) {
				member := *state.Members[c.follower.process.Node]
				member.Process = c.follower.process
				state.Members[member.Process.Node] = &member
			})
			c.startNode(c.writer)
			time.Sleep(settleTime)
			c.follower.RestoreSnapshot(intactDisk)
			c.startNode(c.follower)
			time.Sleep(settleTime)
			c.requireAcknowledgedRequests(c.standby)
		})
	}
}
