package stream

import (
	"context"
	"time"

	"flowdedup/internal/cluster/state"
)

// isColocated reports whether follower shares a machine or a zone with this node that the placement's first choice does
// not.
func (o *outputSet) isColocated(state *state.State, follower *state.Member) bool {
	node := o.service.config.Process.Node
	self, candidates := state.Members[node], o.candidates.listFollowers(state, node)
	return self != nil && len(candidates) > 0 && self.SharesMoreDomains(follower, candidates[0])
}

// preferSeparatedFollowers moves the members that are not colocated to the front, if they follow a stream or satisfy
// mayProbe. A probe can take probeTimeout, so mayProbe counts only while the writer has all of its streams.
func (o *outputSet) preferSeparatedFollowers(
	current *state.State, members []*state.Member, mayProbe func(*state.Member) bool,
) []*state.Member {
	hasAllStreams := len(o.listStreams()) >= outputCount
	return moveToEnd(members, func(member *state.Member) bool {
		isPreferred := o.isFollower(member) || hasAllStreams && mayProbe(member)
		return !isPreferred || o.isColocated(current, member)
	})
}

// rotateColocatedStream replaces a colocated stream that has content, so that the leader has it copied to another
// failure domain.
func (o *outputSet) rotateColocatedStream(ctx context.Context, state *state.State) {
	colocated := o.findStream(func(stream *outputStream) bool {
		return o.isColocated(state, stream.follower) && stream.getLastExtent().Size > 0 &&
			time.Since(stream.openedAt) > drainRotationAge
	})
	if colocated != nil && o.openStream(ctx, colocated.follower) {
		colocated.stop(errReplaced)
	}
}
