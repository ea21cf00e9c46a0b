package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
)

func TestLargeClusterDetectsFailuresAroundALeaderChange(t *testing.T) {
	t.Parallel()
	runClusterTest(t, state.RelayClusterSize, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		leader, others := c.findLeader()
		for index, failed := range []*testNode{others[50], leader, others[60]} {
			c.crashNodes(failed)
			time.Sleep(10 * time.Second)
			down := slices.DeleteFunc(others[70].GetState().ListMembers(), (*state.Member).IsLive)
			require.Len(c, down, index+1)
			require.True(c, others[70].GetState().Members[failed.getID()].IsDown)
		}
	})
}
