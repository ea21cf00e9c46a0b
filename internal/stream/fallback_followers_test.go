package stream_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestWriterUsesOtherFollowersWhileItsCandidatesAreUnreachable(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for index := range 7 {
			name := fmt.Sprint("added", index)
			node := &testNode{Machine: c.world.GetMachine(name), process: model.Process{Node: model.NodeID(name)}}
			c.startNode(node)
			defer node.stop()
		}
		var candidates []model.NodeID
		for _, member := range c.metadata.GetState().ListFollowers("a") {
			candidates = append(candidates, member.Process.Node)
			c.world.Partition(c.writer.Machine, c.world.GetMachine(member.Machine))
		}
		waitForFollowers := func() (followers []model.NodeID) {
			time.Sleep(3 * settleTime)
			require.NoError(t, c.appendRequest())
			for _, stream := range c.metadata.GetState().Streams {
				if stream.Writer.Node == "a" && !stream.IsSealed {
					followers = append(followers, stream.Follower.Node)
				}
			}
			require.Len(t, followers, 2)
			return followers
		}
		fallbacks := waitForFollowers()
		lastID := c.metadata.GetState().LastStreamID
		require.ElementsMatch(t, fallbacks, waitForFollowers())
		require.Equal(t, lastID, c.metadata.GetState().LastStreamID)

		c.metadata.updateState(func(state *state.State) {
			member := *state.Members[fallbacks[0]]
			member.IsDraining = true
			state.Members[fallbacks[0]] = &member
		})
		require.NotContains(t, waitForFollowers(), fallbacks[0])
		c.world.Heal()
		require.ElementsMatch(t, candidates[:2], waitForFollowers())
	})
}
