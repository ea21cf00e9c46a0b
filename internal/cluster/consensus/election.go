package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

const (
	// electionTicks is the minimum election timeout. The timeout is random and less than twice as long.
	electionTicks = 6
	// maxElectionBackoff limits the multiplier of the timeout after elections without a winner.
	maxElectionBackoff = 4
	// handoverTimeout is how long a leader that is down has to hand over, before a follower deposes it.
	handoverTimeout = 2500 * time.Millisecond
)

// electionTimer replaces the Raft library's timer, which cannot be suspended while a replica is
// behind and draws its timeouts from crypto/rand, so that a simulation seed would not reproduce them.
type electionTimer struct {
	elapsedTicks int
	timeoutTicks int
	term         uint64
	// leaderlessTerms counts the term changes since the last contact with a leader.
	leaderlessTerms int
	// startupTicks is the remaining time in which the preferred leader campaigns without a timeout.
	startupTicks int
}

func (t *electionTimer) reset() { t.resetWithOffset(rand.N(electionTicks - 1)) }

func (t *electionTimer) resetWithOffset(offsetTicks int) {
	backoff := min(max(t.leaderlessTerms, 1), maxElectionBackoff)
	t.elapsedTicks, t.timeoutTicks = 0, backoff*(electionTicks+offsetTicks)
}

// getRetryOffset returns the offset of the timeout in a term without a leader. Random offsets could split the vote
// repeatedly. These differ for up to five members, and by three ticks for three, whose timers can start a tick apart.
func (r *replica) getRetryOffset() int {
	members := r.group.record.Membership.Members
	index := slices.IndexFunc(members, func(listed raftstore.Member) bool { return listed.ID == r.id })
	rank := (r.group.record.Term + uint64(index+1)) % uint64(max(len(members), 1))
	return 3 * int(rank) % (electionTicks + 1)
}

func (t *electionTimer) recordLeaderContact(term uint64) {
	*t = electionTimer{term: term}
	t.reset()
}

// tickElection advances the timer of a replica that is not the leader.
func (r *replica) tickElection() {
	timer, record := &r.election, &r.group.record
	if timer.term != record.Term {
		timer.term, timer.startupTicks = record.Term, 0
		timer.leaderlessTerms++
		timer.resetWithOffset(r.getRetryOffset())
	}
	if r.leaderID == 0 && r.pendingWriteCount > 0 {
		return // The election in progress is waiting for this replica's disk.
	}
	timer.elapsedTicks++
	timer.startupTicks--
	// ForgetLeader and Campaign return no errors.
	if timer.elapsedTicks >= electionTicks-1 {
		_ = r.node.ForgetLeader() // Allows votes for a replica whose ticks come slightly earlier.
	}
	timeoutTicks := timer.timeoutTicks
	if r.isDown(r.service.config.Process.Node) {
		timeoutTicks += electionTicks // A deposed leader has the longest log, and would win again.
	}
	if timer.elapsedTicks >= timeoutTicks || (timer.startupTicks > 0 && r.isPreferredLeader()) {
		timer.reset()
		if r.hasReachedVoteFloor() && !r.isStalled {
			_ = r.node.Campaign()
		}
	}
}

// replaceDownLeader asks for leadership if the placement lists the leader, but not this node, as down. A handover needs
// the leader's whole log, which may never arrive, so an election follows. It is called only for a new placement, so
// that an outdated one deposes no leader.
func (r *replica) replaceDownLeader() {
	if r.leaderID == 0 || r.isStalled || !r.isDown(r.getPeer(r.leaderID).node) ||
		r.isDown(r.service.config.Process.Node) || !r.hasReachedVoteFloor() {
		r.handoverDeadline = time.Time{}
		return
	}
	if r.handoverDeadline.IsZero() {
		// All followers receive a placement at once, and would split their votes.
		r.handoverDeadline = time.Now().Add(handoverTimeout + rand.N(handoverTimeout))
	}
	isLive := func(voter raftstore.Member) bool { return !r.isDown(voter.Node) }
	if time.Now().Before(r.handoverDeadline) || !r.group.record.Membership.HasQuorum(isLive) {
		r.node.TransferLeader(r.id)
		return
	}
	r.handoverDeadline = time.Time{}
	// Unlike Campaign, this gets the votes of replicas that still hear the leader. Step fails only for responses.
	_ = r.node.Step(&raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.leaderID), To: new(r.id), Term: new(r.node.BasicStatus().GetTerm()),
	})
}

func (r *replica) isDown(node model.NodeID) bool {
	return slices.Contains(r.group.placement.Down, node)
}

func (r *replica) isPreferredLeader() bool {
	desired := r.group.placement.Desired
	return len(r.group.record.Membership.Members) == 1 ||
		(len(desired) > 0 && desired[0].Node == r.service.config.Process.Node)
}
