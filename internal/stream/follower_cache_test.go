package stream

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestLargeClusterChangesFollowersGraduallyUnlessOneFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &state.State{Members: map[model.NodeID]*state.Member{}}
		setMember := func(member state.Member) {
			current = &state.State{Members: current.Members}
			current.Members[member.Process.Node] = &member
		}
		for index := range 1000 {
			setMember(state.Member{Process: model.Process{Node: model.NodeID(fmt.Sprint(index))}})
		}
		caches := make([]followerCache, 50)
		countWriters := func(follower model.NodeID) (count int) {
			for index := range caches {
				if caches[index].listFollowers(current, model.NodeID(fmt.Sprint(index)))[0].Process.Node == follower {
					count++
				}
			}
			return count
		}
		require.Zero(t, countWriters("added"))

		// Every writer prefers the only member of another zone.
		added := state.Member{Process: model.Process{Node: "added"}, Zone: "other"}
		setMember(added)
		time.Sleep(5 * time.Second)
		require.Less(t, countWriters("added"), len(caches)/2)
		time.Sleep(200 * time.Second)
		require.Equal(t, len(caches), countWriters("added"))

		added.IsDown = true
		setMember(added)
		require.Zero(t, countWriters("added"))
	})
}
