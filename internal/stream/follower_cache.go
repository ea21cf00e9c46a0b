package stream

import (
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
)

// A join changes the followers of up to a third of the writers, and the leader sends each seal to every member. To
// spread those seals, a list of followers lasts for a random time of up to maxLifetimePerMemberPair times the squared
// member count: 200 s with 1,000 members, and 0.1 s with 24 (journal/scale.md).
const maxLifetimePerMemberPair = 200 * time.Microsecond

// followerCache holds a result of State.ListFollowers until it expires or one of its members changes.
type followerCache struct {
	followers []*metadata.Member
	state     *metadata.State
	expiresAt time.Time
}

func (c *followerCache) listFollowers(state *metadata.State, writer model.NodeID) []*metadata.Member {
	hasChanged := func(member *metadata.Member) bool { return state.Members[member.Process.Node] != member }
	isUsable := len(c.followers) >= outputCount && !slices.ContainsFunc(c.followers, hasChanged)
	if c.state != state && (!isUsable || !time.Now().Before(c.expiresAt)) {
		maxLifetime := time.Duration(len(state.Members)*len(state.Members)) * maxLifetimePerMemberPair
		*c = followerCache{state.ListFollowers(writer), state, time.Now().Add(rand.N(1 + maxLifetime))}
	}
	return c.followers
}
