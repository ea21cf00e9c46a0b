package consensus_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func TestFollowersDeposeADownLeaderWhoseLogDoesNotArrive(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		leader := f.Nodes[0]
		leader.Machine.SetLink(simhost.Link{BytesPerSecond: 8000})
		_, err := f.callLeader(f.client, "large", strings.Repeat("x", 200_000), 5*time.Second)
		require.Error(t, err)
		require.True(t, leader.GetStatus(testGroup).IsLeader)

		f.placement.Down = []model.NodeID{leader.Node}
		for range 10 {
			f.setDesiredNodes(1, 2, 0)
			time.Sleep(time.Second)
		}
		require.False(t, leader.GetStatus(testGroup).IsLeader)
		f.writeKeys(1, 200_000)
	})
}

func TestVoteIsNotSplitTwiceInARow(t *testing.T) {
	const latency = 80 * time.Millisecond
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.World.SetNetworkLatency(simhost.Latency{Min: latency, Max: latency})
		preferred := f.Nodes[0]
		for range 200 {
			f.WaitUntil("the preferred node leads", func() bool { return preferred.GetStatus(testGroup).IsLeader })
			time.Sleep(time.Second)
			term := preferred.GetStatus(testGroup).Term
			f.World.Isolate(preferred.Machine)
			elected := f.WaitForNode("another node leads", func(node *consensustest.Node) bool {
				return node != preferred && node.GetStatus(testGroup).IsLeader
			})
			require.LessOrEqual(t, elected.GetStatus(testGroup).Term, term+2)
			f.World.Heal()
			f.waitUntilSettled()
			// Votes are split only if the ticks of two nodes are close, and a restart changes their phase.
			elected.Crash()
			elected.Start()
			f.waitUntilSettled()
		}
	})
}
