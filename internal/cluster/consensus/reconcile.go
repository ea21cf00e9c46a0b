package consensus

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

const (
	// maxLagTicks is how far a follower may be behind the commit index and still count as current.
	maxLagTicks = 5
	// A follower must be current for transferDelayTicks before it receives leadership, and for
	// unreliableTransferDelayTicks if it has been inactive, fallen behind or failed a transfer in this term.
	transferDelayTicks           = 5
	unreliableTransferDelayTicks = 50
	// A preferred leader that is silent for unreachableTicks is skipped. One that has failed is normally no longer
	// preferred by then.
	unreachableTicks = 40
)

// follower is the leader's view of a member, which may be the leader itself.
type follower struct {
	matchIndex  uint64
	hasAnswered bool
	silentTicks int
	// currentTicks counts the consecutive ticks at which the member was active and not behind.
	currentTicks int
	isUnreliable bool
	// cancelSnapshot ends the latest transfer of a snapshot, and is nil before the first.
	cancelSnapshot context.CancelFunc
	// isRolledBack is true if the member has lost entries that it acknowledged in this term.
	isRolledBack bool
	// hasHeartbeatResponse is true if Raft has received one since the last tick.
	hasHeartbeatResponse bool
	// needsProbe is true if Raft has received one since the last processReady.
	needsProbe          bool
	isReceivingSnapshot bool
	// minSnapshotIndex is the leader's applied index at the start of the latest snapshot.
	minSnapshotIndex uint64
	earlyDeletion    earlyDeletion
}

func (l *leadership) getFollower(id uint64) *follower {
	if l.followers[id] == nil {
		l.followers[id] = &follower{}
	}
	return l.followers[id]
}

func (l *leadership) recordResponse(id uint64) {
	state := l.getFollower(id)
	// Only a validated replica responds, so isRolledBack can stem only from a delayed probe.
	state.hasAnswered, state.silentTicks, state.isRolledBack = true, 0, false
}

// acceptHeartbeatResponse admits one response a tick from a member that is behind. Raft answers each with up to
// maxAppendSize of the log, and a member that resumes after a pause sends thousands at once.
func (l *leadership) acceptHeartbeatResponse(id uint64) bool {
	state := l.getFollower(id)
	isAccepted := state.currentTicks > 0 || !state.hasHeartbeatResponse
	state.hasHeartbeatResponse, state.needsProbe = true, state.needsProbe || isAccepted
	return isAccepted
}

// onlyAnnouncesCommit reports whether message is a shard's append without entries whose only purpose is its commit
// index. With its response, it would double the messages of a proposal. Nothing waits for the followers of a shard to
// apply a command, and the next append or heartbeat has that index too. A member that is being removed gets neither.
func (l *leadership) onlyAnnouncesCommit(message *raftpb.Message) bool {
	r := l.replica
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && r.group.id != MetadataGroup &&
		r.appliedIndex >= l.membershipIndex && !l.getFollower(message.GetTo()).needsProbe
}

func (l *leadership) isActive(candidate raftstore.Member) bool {
	state := l.getFollower(candidate.ID)
	return candidate.ID == l.replica.id || (state.hasAnswered && state.silentTicks < electionTicks && !state.isRolledBack)
}

func (l *leadership) isUnreachable(candidate raftstore.Member) bool {
	return candidate.ID != 0 && l.getFollower(candidate.ID).silentTicks >= unreachableTicks
}

func (l *leadership) hasInactiveMember() bool {
	members := l.replica.group.record.Membership.Members
	return slices.ContainsFunc(members, func(m raftstore.Member) bool { return !l.isActive(m) })
}

// isEntryNeeded reports whether the entry at index is missing on a member that is active, or whose snapshot will
// continue after an interruption.
func (l *leadership) isEntryNeeded(index uint64) bool {
	return slices.ContainsFunc(l.replica.group.record.Membership.Members, func(m raftstore.Member) bool {
		state := l.getFollower(m.ID)
		return (l.isActive(m) || state.isReceivingSnapshot) && state.matchIndex < index
	})
}

func (l *leadership) isDesired(candidate raftstore.Member) bool {
	return l.replica.group.isDesired(candidate.Node)
}

func (g *Group) isDesired(node model.NodeID) bool {
	desired := g.placement.Desired
	return len(desired) == 0 || slices.ContainsFunc(desired, func(peer Peer) bool { return peer.Node == node })
}

// reconcilePlacement takes at most one step toward the desired placement.
func (l *leadership) reconcilePlacement() {
	r := l.replica
	l.updateFollowers()
	hasPendingChange := r.group.record.Proposed.Version > r.group.record.Membership.Version
	if hasPendingChange || r.appliedIndex < l.membershipIndex || r.node.BasicStatus().LeadTransferee != 0 {
		return
	}
	if next, reason := l.planMembership(); reason != "" {
		if l.proposeEntries(encodeMembershipEntry(next)) {
			l.membershipIndex = r.log.getLastPosition().Index + 1
			r.logger.Info("changing Raft membership", "change", reason, "version", next.Version)
		}
	} else if id := l.selectTransferee(); id != 0 {
		state := l.getFollower(id)
		state.currentTicks, state.isUnreliable = 0, true
		r.node.TransferLeader(id)
	}
}

func (l *leadership) updateFollowers() {
	r, record := l.replica, &l.replica.group.record
	for id, state := range l.followers {
		if record.Membership.HasMember(id) {
			continue
		}
		// The transfer would repeat its chunk for chunkRetryTimeout, and hold a slot that the successor needs.
		delete(l.followers, id)
		if state.cancelSnapshot != nil {
			state.cancelSnapshot()
		}
	}
	requiredIndex := max(l.recentCommits[0], l.firstIndex)
	copy(l.recentCommits[:], l.recentCommits[1:])
	l.recentCommits[maxLagTicks-1] = record.Commit
	r.replicatedIndex = record.Commit
	l.recordResponse(r.id)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		r.replicatedIndex = min(r.replicatedIndex, progress.Match)
		state := l.getFollower(id)
		state.matchIndex, state.hasHeartbeatResponse = progress.Match, false
		state.silentTicks++
		state.currentTicks++
		state.isUnreliable = state.isUnreliable || state.silentTicks >= electionTicks
		if !l.isActive(record.Membership.GetMember(id)) || progress.Match < requiredIndex {
			wasCurrent := state.currentTicks > 1
			state.currentTicks, state.isUnreliable = 0, state.isUnreliable || wasCurrent
		}
	})
}

// planMembership returns the next membership and a description of the change, which is empty if
// there is none. Each change adds or removes at most one voter, or enters or leaves a joint membership.
func (l *leadership) planMembership() (next raftstore.Membership, description string) {
	current := l.replica.group.record.Membership
	if outgoing := current.GetOutgoingVoter(); outgoing.ID == l.replica.id {
		return current, "" // The next leader leaves the joint membership.
	} else if outgoing.ID != 0 {
		return current.LeaveJoint(), "remove voter on " + string(outgoing.Node)
	}
	for _, m := range current.Members {
		state := l.getFollower(m.ID)
		switch {
		case !m.IsVoter() && !l.isDesired(m):
			return current.RemoveNode(m.Node), "remove learner on " + string(m.Node)
		case state.isRolledBack && (!m.IsVoter() || (len(current.ListVoters()) > 2 && l.canRemove(m))):
			return current.AddLearner(m.Peer, l.term), "replace outdated replica on " + string(m.Node)
		case !m.IsVoter() && m.LearnerTerm != l.term:
			// Elections ignore a learner's log, so it may hold entries that every voter has lost.
			return current.AddLearner(m.Peer, l.term), "replace learner on " + string(m.Node)
		case !m.IsVoter() && state.currentTicks > 0:
			return l.planPromotion(m), "promote learner on " + string(m.Node)
		}
	}
	if surplus := l.selectSurplusVoter(); surplus.ID != 0 {
		return current.RemoveNode(surplus.Node), "remove voter on " + string(surplus.Node)
	}
	for _, peer := range l.replica.group.placement.Desired {
		if current.GetMemberOnNode(peer.Node).ID == 0 {
			return current.AddLearner(peer, l.term), "add learner on " + string(peer.Node)
		}
	}
	return current, ""
}

// planPromotion lets learner replace the undesired voter with which it shares the most failure domains. As a fourth
// voter, it could give one domain half of the votes.
func (l *leadership) planPromotion(learner raftstore.Member) raftstore.Membership {
	current, placement := l.replica.group.record.Membership, &l.replica.group.placement
	replaceable := slices.DeleteFunc(current.ListVoters(), func(voter raftstore.Member) bool {
		return l.isDesired(voter) || !current.EnterJoint(learner, voter).HasQuorum(l.isActive)
	})
	if len(replaceable) == 0 || len(current.ListVoters()) < len(placement.Desired) {
		return current.SetMember(raftstore.Member{ID: learner.ID, Peer: learner.Peer})
	}
	return current.EnterJoint(learner, slices.MaxFunc(replaceable, func(a, b raftstore.Member) int {
		return cmp.Or(placement.measureOverlap(learner.Node, a.Node)-placement.measureOverlap(learner.Node, b.Node),
			l.getFollower(a.ID).silentTicks-l.getFollower(b.ID).silentTicks)
	}))
}

func (p *Placement) measureOverlap(first, second model.NodeID) int {
	if p.GetOverlap == nil {
		return 0
	}
	return p.GetOverlap(first, second)
}

// canRemove reports whether the other voters have an active quorum.
func (l *leadership) canRemove(voter raftstore.Member) bool {
	return l.replica.group.record.Membership.RemoveNode(voter.Node).HasQuorum(l.isActive)
}

// selectSurplusVoter returns an undesired voter that is already replaced, preferably an inactive one.
// The leader is never selected: it transfers leadership first.
func (l *leadership) selectSurplusVoter() (surplus raftstore.Member) {
	voters := l.replica.group.record.Membership.ListVoters()
	if len(voters) <= len(l.replica.group.placement.Desired) {
		return surplus
	}
	for _, voter := range voters {
		if voter.ID != l.replica.id && !l.isDesired(voter) && l.canRemove(voter) && (surplus.ID == 0 || !l.isActive(voter)) {
			surplus = voter
		}
	}
	return surplus
}

// selectTransferee returns the ID of the first reachable desired node if it is ready for leadership, or zero.
// A leader accepts any desired node if its own node is undesired, or its own disk is behind the quorum.
func (l *leadership) selectTransferee() uint64 {
	current, candidates := l.replica.group.record.Membership, l.replica.group.placement.Desired
	switch self := current.GetMember(l.replica.id); {
	case self.IsOutgoing:
		// No other change is possible until another voter leads, even if the placement has changed again.
		for _, voter := range current.ListNewVoters() {
			candidates = append(slices.Clip(candidates), voter.Peer)
		}
	case slices.ContainsFunc(current.Members, func(m raftstore.Member) bool { return !m.IsVoter() && l.isActive(m) }):
		return 0 // A new leader would restart the snapshot of an active learner.
	case l.isDesired(self) && l.getFollower(self.ID).currentTicks > 0:
		for len(candidates) > 0 && l.isUnreachable(current.GetMemberOnNode(candidates[0].Node)) {
			candidates = candidates[1:]
		}
		candidates = candidates[:min(len(candidates), 1)]
	}
	for _, peer := range candidates {
		candidate := current.GetMemberOnNode(peer.Node)
		if candidate.ID == 0 || candidate.ID == l.replica.id || !candidate.IsVoter() {
			continue
		}
		state := l.getFollower(candidate.ID)
		if state.currentTicks >= unreliableTransferDelayTicks ||
			(state.currentTicks >= transferDelayTicks && !state.isUnreliable) {
			return candidate.ID
		}
	}
	return 0
}
