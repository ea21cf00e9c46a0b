package stream

import (
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A join changes the followers of up to a third of the writers, and the leader sends each seal to every member. To
// spread those seals, a list of followers lasts for a random time of up to maxLifetimePerMemberPair times the squared
// member count: 200 s with 1,000 members, and 0.1 s with 24 (journal/scale.md).
const maxLifetimePerMemberPair = 200 * time.Microsecond

// followerCache holds a result of State.ListFollowers until it expires or one of its members changes.
type followerCache struct {
	followers []*state.Member
	state     *state.State
	expiresAt time.Time
}

func (c *followerCache) listFollowers(current *state.State, writer model.NodeID) []*state.Member {
	hasChanged := func(member *state.Member) bool { return current.Members[member.Process.Node] != member }
	isUsable := len(c.followers) >= outputCount && !slices.ContainsFunc(c.followers, hasChanged)
	if c.state != current && (!isUsable || !time.Now().Before(c.expiresAt)) {
		maxLifetime := time.Duration(len(current.Members)*len(current.Members)) * maxLifetimePerMemberPair
		*c = followerCache{current.ListFollowers(writer), current, time.Now().Add(rand.N(1 + maxLifetime))}
	}
	return c.followers
}
