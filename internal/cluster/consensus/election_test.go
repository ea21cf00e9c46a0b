package consensus_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
