package consensus

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/platform/bufferpool"
)

type proposal struct {
	entry *raftpb.Entry
	reply func(result any, err error)
}

// readBatch is a set of read barriers that share one round of heartbeats.
type readBatch struct {
	id uint64
	// index is the commit index that must be applied. It is zero until a quorum has confirmed leadership.
	index   uint64
	replies []func(error)
}

// leadership is the state of a replica during one term as leader. The event loop owns it.
type leadership struct {
	replica  *replica
	term     uint64
	lifetime context.Context
	cancel   context.CancelFunc
	// firstIndex is the first entry of term. isAnnounced is set once it is applied.
	firstIndex  uint64
	isAnnounced bool

	queuedProposals []proposal
	// appendedReplies holds the replies of the uncommitted proposals, by log index.
	appendedReplies map[uint64]func(any, error)
	queuedReads     []func(error)
	readBatches     []readBatch
	lastReadID      uint64

	followers map[uint64]*follower
	// recentCommits holds the commit index at each of the last ticks, the oldest first.
	recentCommits [maxLagTicks]uint64
	// membershipIndex is the entry that must be applied before the next membership change.
	membershipIndex uint64
}

func (r *replica) startLeadership(term uint64) {
	firstIndex := r.log.getLastPosition().Index
	r.leadership = &leadership{
		replica: r, term: term, firstIndex: firstIndex, membershipIndex: firstIndex,
		appendedReplies: map[uint64]func(any, error){}, followers: map[uint64]*follower{},
	}
	r.leadership.lifetime, r.leadership.cancel = context.WithCancel(r.service.lifetime)
	r.election.recordLeaderContact(term)
	r.service.metrics.electionsWon.Inc()
	r.service.metrics.leaders.Inc()
	r.logger.Debug("became Raft leader", "term", term)
}

// endLeadership fails the outstanding requests, if the replica is the leader.
func (r *replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	r.leadership = nil
	r.publishStatus()
	l.cancel()
	r.service.metrics.leaders.Dec()
	notLeader := r.group.newNotLeaderError()
	for _, queued := range l.queuedProposals {
		queued.reply(nil, notLeader)
	}
	for _, reply := range l.appendedReplies {
		reply(nil, ErrOutcomeUnknown)
	}
	for _, batch := range append(l.readBatches, readBatch{replies: l.queuedReads}) {
		batch.sendReplies(notLeader)
	}
}

func (b readBatch) sendReplies(err error) {
	for _, reply := range b.replies {
		reply(err)
	}
}

// submitRequests passes the queued reads and proposals to Raft, and reports whether it passed any.
// Raft must have no pending output, so that the log's last index is current.
func (l *leadership) submitRequests() bool {
	hasReads := len(l.queuedReads) > 0
	if hasReads {
		l.lastReadID++
		l.readBatches = append(l.readBatches, readBatch{id: l.lastReadID, replies: l.queuedReads})
		l.queuedReads = nil
		l.replica.node.ReadIndex(binary.BigEndian.AppendUint64(nil, l.lastReadID))
	}
	if len(l.queuedProposals) == 0 || !l.replica.service.pacer.admitProposals(l.replica.group.id, l.queuedProposals) {
		return hasReads
	}
	var entries []*raftpb.Entry
	for _, queued := range l.queuedProposals {
		entries = append(entries, queued.entry)
	}
	if !l.proposeEntries(entries...) {
		return hasReads
	}
	nextIndex := l.replica.log.getLastPosition().Index + 1
	for offset, queued := range l.queuedProposals {
		l.appendedReplies[nextIndex+uint64(offset)] = queued.reply
		l.replica.service.metrics.proposedBytes.Add(float64(len(queued.entry.Data)))
		// Raft's documentation does not promise that Step copies the entry. TestRaftCopiesAProposedEntry checks it.
		bufferpool.Put(queued.entry.Data)
	}
	l.queuedProposals = nil
	return true
}

// proposeEntries returns false during a leadership transfer.
func (l *leadership) proposeEntries(entries ...*raftpb.Entry) bool {
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(l.replica.id), Entries: entries}
	return l.replica.node.Step(message) == nil
}

// takeReply removes and returns the reply of the proposal that entry commits, or nil.
func (l *leadership) takeReply(entry *raftpb.Entry) func(any, error) {
	if entry.GetTerm() != l.term {
		return nil
	}
	reply := l.appendedReplies[entry.GetIndex()]
	delete(l.appendedReplies, entry.GetIndex())
	return reply
}

func (l *leadership) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		id := binary.BigEndian.Uint64(state.RequestCtx)
		if offset := slices.IndexFunc(l.readBatches, func(batch readBatch) bool { return batch.id == id }); offset >= 0 {
			// A single voter answers before it has committed an entry of its term.
			l.readBatches[offset].index = max(state.Index, l.firstIndex)
		}
	}
}

// reportApplied notifies the callers that wait for the replica's applied index.
func (l *leadership) reportApplied() {
	r := l.replica
	if !l.isAnnounced && r.appliedIndex >= l.firstIndex {
		l.isAnnounced = true
		r.publishStatus()
		r.group.announceLeadership(l.lifetime)
	}
	for len(l.readBatches) > 0 && l.readBatches[0].index != 0 && l.readBatches[0].index <= r.appliedIndex {
		l.readBatches[0].sendReplies(nil)
		l.readBatches = l.readBatches[1:]
	}
}
