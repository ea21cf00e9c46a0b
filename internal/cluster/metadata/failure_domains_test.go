package metadata

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func TestProbesFindEveryNodeOfAnUnreachableZone(t *testing.T) {
	t.Parallel()
	const zoneSize = 5
	runClusterTest(t, 3*zoneSize, func(c *testCluster) {
		for index, node := range c.nodes {
			node.self.Zone = fmt.Sprint("z", index/zoneSize)
		}
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		leader, others := c.findLeader()
		zone := map[bool]string{false: "z1", true: "z2"}[leader.self.Zone == "z1"]
		var faulty []model.NodeID
		for _, node := range others {
			if node.self.Zone == zone {
				node.server.SetLink(simhost.Link{RefusesConnections: true})
				node.server.ResetConnections()
				faulty = append(faulty, node.getID())
			}
		}
		// The pings stand in for the calls of the pipeline.
		for range 30 {
			for _, node := range c.nodes {
				go node.Clock.PingMembers(c.Context(), slices.DeleteFunc(node.GetState().ListMembers(),
					func(member *state.Member) bool { return member.IsDown }), 10*time.Second)
			}
			time.Sleep(2 * time.Second)
		}
		require.ElementsMatch(c, faulty, slices.Collect(maps.Keys(leader.GetState().Evictions)))
	})
}
