package consensus

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

const (
	maxAppendSize     = 1 << 20
	maxInflightCount  = 256
	maxInflightSize   = 8 << 20
	maxApplyBatchSize = 2 << 20

	// A replica whose log write or state machine call exceeds its timeout ignores all messages, so it
	// loses leadership and accumulates no entries.
	writeStallTimeout = 4 * time.Second
	applyStallTimeout = 15 * time.Second

	// minTruncationSize is small, so that most entries are deleted before their memtable is flushed.
	minTruncationSize = 32 << 10
	// maxLogSize limits the applied entries kept for a replica that is behind. A leader keeps up to
	// maxCatchUpLogSize for one that responds, so that a long snapshot can be followed by the log.
	maxLogSize        = 64 << 20
	maxCatchUpLogSize = 512 << 20
)

// replica is one run of a group's member on this node. The event loop owns it.
type replica struct {
	service *Service
	group   *Group
	id      uint64
	logger  *slog.Logger

	// log is nil until the replica is loaded, and node is nil until it is validated.
	log  *raftLog
	node *raft.RawNode
	// leadership is nil unless the replica is the leader.
	leadership *leadership
	leaderID   uint64
	// followedTerm is the last term in which this run has received a leader's message.
	followedTerm uint64
	// handoverDeadline is zero unless this replica waits for a leader that is down to hand over.
	handoverDeadline time.Time

	appliedIndex uint64
	// replicatedIndex is the highest index that every member holds, according to the leader.
	replicatedIndex   uint64
	pendingWriteCount int
	isStalled         bool
	// isDiscarded belongs to the goroutine of Group.machineTasks.
	isDiscarded bool
	// senders locates the replicas that are missing from an outdated membership.
	senders map[uint64]model.NodeID
	// isCopyingTo holds the replicas to which a message of a log copy is in flight.
	isCopyingTo map[uint64]bool

	validation validation
	election   electionTimer
	incoming   incomingSnapshot
}

// postEvent runs event on the event loop, unless the replica has stopped by then.
func (r *replica) postEvent(event func()) {
	r.service.postEvent(func() {
		if r.isRunning() {
			event()
		}
	})
}

func (r *replica) isRunning() bool { return r.group.replica == r }

func (r *replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: r.log, Applied: r.appliedIndex, Logger: raftLogger{r.logger},
		ElectionTick: electionTicks, HeartbeatTick: 1,
		MaxSizePerMsg: maxAppendSize, MaxCommittedSizePerReady: maxApplyBatchSize,
		MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightSize,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		// Raft cannot read a membership entry, and would drop the one that leaves a joint membership.
		// reconcilePlacement proposes one change at a time.
		DisableConfChangeValidation: true,
	})
	checkLogRead(err)
	r.node = node
	r.election = electionTimer{term: r.group.record.Term, startupTicks: electionTicks}
	r.election.reset()
	r.tickElection()
}

// getPeer returns the node of the replica id.
func (r *replica) getPeer(id uint64) *peerState {
	known := r.group.record.Membership.GetMember(id)
	if known.ID == 0 {
		return r.service.getPeer(r.senders[id])
	}
	peer := r.service.getPeer(known.Node)
	if peer.address == "" {
		peer.address = known.Address
	}
	return peer
}

func (r *replica) handleTick() {
	r.isStalled = r.service.writes.IsStalled(writeStallTimeout) || r.group.machineTasks.IsStalled(applyStallTimeout)
	if r.node != nil {
		if r.leadership != nil {
			r.leadership.reconcilePlacement()
			r.leadership.sendEarlyDeletions()
			r.node.Tick()
		} else {
			r.tickElection()
		}
		r.log.evictEntries(r.appliedIndex)
		r.truncateLog()
		r.tickIncomingSnapshot()
	}
	r.tickValidation()
	r.publishStatus()
}

// receiveMessage passes a peer's message to Raft, unless that could violate a promise that this
// replica made before its disk was rolled back.
func (r *replica) receiveMessage(message *raftpb.Message) {
	last := r.log.getLastPosition()
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgTimeoutNow:
		if !r.hasReachedVoteFloor() {
			return
		}
	case raftpb.MsgHeartbeat:
		// Raft applies this commit index unchecked, but it may rest on acknowledgements of an earlier
		// process. A log that ends in the leader's term is a prefix of the leader's log.
		message.Commit = new(min(message.GetCommit(), last.Index))
		if last.Term != message.GetTerm() {
			message.Commit = nil
		}
	case raftpb.MsgHeartbeatResp:
		if r.leadership != nil && (r.isStalled || r.isPeerStalled(message.GetFrom())) {
			if !r.hasWritableMajority() {
				_ = r.node.Step(message) // It confirms the leadership, but makes the sender no active member.
			}
			return
		}
		// Raft answers with the entries that the sender lacks.
		if from := message.GetFrom(); r.leadership != nil &&
			(r.isPausedForSpace(from) || !r.leadership.acceptHeartbeatResponse(from)) {
			return
		}
	case raftpb.MsgAppResp:
		if r.leadership != nil && message.GetTerm() == r.leadership.term && message.GetIndex() > last.Index {
			return
		}
		if r.leadership != nil && r.leadership.precedesSnapshot(message) {
			return
		}
	}
	// Step fails only for a response from a replica that is no longer a member.
	_ = r.node.Step(message)
	switch {
	case message.GetFrom() == copySenderID:
		_ = r.node.ForgetLeader() // It returns no errors.
	case r.leadership != nil:
		r.leadership.recordResponse(message.GetFrom())
	case isFromLeader(message) && message.GetTerm() == r.node.BasicStatus().GetTerm():
		r.followedTerm = message.GetTerm()
		r.election.recordLeaderContact(message.GetTerm())
	}
}

func isFromLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgApp
}

// processReady submits the queued requests and dispatches all of Raft's output.
func (r *replica) processReady() {
	if r.node == nil {
		return
	}
	for r.node.HasReady() || (r.leadership != nil && r.leadership.submitRequests()) {
		ready := r.node.Ready()
		var outgoing, voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.queueAppend(message)
			case raftpb.MsgStorageApply:
				r.queueApply(message)
			case raftpb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				outgoing = append(outgoing, message)
			}
		}
		r.updateRole()
		r.routeMessages(outgoing)
		// A candidate whose disk hangs must not depose the leader.
		r.routeAfterWrites(voteRequests)
		if r.leadership != nil {
			r.leadership.confirmReads(ready.ReadStates)
		}
	}
	if r.leadership != nil {
		r.leadership.reportApplied()
		for _, state := range r.leadership.followers {
			state.needsProbe = false
		}
	}
}

func (r *replica) updateRole() {
	status := r.node.BasicStatus()
	hasChanged := r.leaderID != status.Lead
	r.leaderID = status.Lead
	isLeader := status.RaftState == raft.StateLeader
	if r.leadership != nil && (!isLeader || r.leadership.term != status.GetTerm()) {
		r.endLeadership()
	}
	if isLeader && r.leadership == nil {
		r.startLeadership(status.GetTerm())
	}
	if hasChanged {
		r.publishStatus()
	}
}

func (r *replica) routeMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		switch {
		case message.GetTo() == copySenderID, r.leadership != nil && r.leadership.onlyAnnouncesCommit(message):
		case message.GetTo() == r.id:
			_ = r.node.Step(message) // Fails only after this replica's removal.
		case message.GetType() == raftpb.MsgSnap:
			r.startSnapshot(message)
		default:
			r.service.stageMessage(r, message)
		}
	}
}

// routeAfterWrites routes messages once the replica's queued writes are durable.
func (r *replica) routeAfterWrites(messages []*raftpb.Message) {
	if r.pendingWriteCount == 0 {
		r.routeMessages(messages)
	} else if len(messages) > 0 {
		r.service.writes.PushItems(logWrite{onDurable: r.trackWrite(func() { r.routeMessages(messages) })})
	}
}

// trackWrite counts a pending write. It returns the write's callback, which calls onDurable if the
// replica is still running.
func (r *replica) trackWrite(onDurable func()) func() {
	r.pendingWriteCount++
	return func() {
		r.pendingWriteCount--
		if r.isRunning() {
			onDurable()
		}
	}
}

// queueAppend handles a MsgStorageAppend. It updates the record and the log in memory, and queues their write.
func (r *replica) queueAppend(message *raftpb.Message) {
	record, entries := &r.group.record, message.Entries
	needsWrite := len(entries) > 0
	if message.GetTerm() != 0 {
		needsWrite = needsWrite || record.Term != message.GetTerm() || record.Vote != message.GetVote()
		record.Term, record.Vote, record.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	hasSnapshot := !raft.IsEmptySnap(message.Snapshot)
	if !needsWrite && !hasSnapshot {
		r.routeAfterWrites(message.Responses)
		return
	}
	var loadSnapshot func() error
	if hasSnapshot {
		loadSnapshot = r.installSnapshot(message.Snapshot)
	}
	replacedIndex := r.log.getLastPosition().Index
	if len(entries) > 0 {
		r.log.appendEntries(entries)
	}
	lastIndex := r.log.getLastPosition().Index
	for _, entry := range entries {
		command, _ := raftstore.GetCommand(entry) // WriteEntry reports the error.
		r.service.queuedCommandBytes.Add(int64(len(command)) + entryOverhead)
	}
	r.group.writeRecord(func(batch *Batch) {
		if hasSnapshot {
			raftstore.DeleteLog(batch, r.group.id)
		}
		for _, entry := range entries {
			r.group.rowFiles.WriteEntry(batch, entry)
		}
		raftstore.DeleteEntries(batch, r.group.id, lastIndex+1, replacedIndex)
	}, r.trackWrite(func() {
		if hasSnapshot {
			r.group.machineTasks.PushItems(loadSnapshot)
		}
		if len(entries) > 0 {
			r.log.markDurable(entries[len(entries)-1])
			r.log.evictEntries(r.appliedIndex)
		}
		r.routeMessages(message.Responses)
	}))
}

// truncateLog deletes the applied entries that every member holds or that exceed the size limit.
func (r *replica) truncateLog() {
	previous := r.log.getTruncatedIndex()
	index := max(previous, min(r.appliedIndex, r.replicatedIndex))
	for index < r.appliedIndex && r.log.getSizeAfter(index) > maxLogSize {
		if r.leadership != nil && r.leadership.isEntryNeeded(index+1) && r.log.getSizeAfter(index) <= maxCatchUpLogSize {
			break
		}
		index++
	}
	if r.log.getSizeAfter(previous)-r.log.getSizeAfter(index) >= minTruncationSize {
		r.log.truncateThrough(index)
		r.group.writeRecord(func(batch *Batch) { raftstore.DeleteEntries(batch, r.group.id, previous+1, index) }, nil)
	}
}
