package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWhoseWallClockSteppedAnswersRestartedMembers(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		c.crashNodes(nodes[3])
		time.Sleep(time.Minute)
		// Any replica can win the election.
		for round := range 12 {
			c.crashNodes(nodes[1:3]...)
			nodes[0].server.SetClockOffset(time.Duration(round+1) * time.Second / 2)
			time.Sleep(3 * time.Second)
			start := time.Now()
			c.startNodes(nodes[1:3]...)
			require.Less(c, time.Since(start), 10*time.Second, "virtual time")
			time.Sleep(time.Minute)
		}
	})
}
