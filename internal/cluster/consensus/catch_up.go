package consensus

import (
	"context"
	"errors"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// In Raft only a leader sends entries, but a restarted replica must catch up before it helps to elect one.
// A voter without a leader therefore copies the log of the most advanced voter. Like every log, that is a
// prefix of some leader's log, and it holds each entry that the recipient's acknowledgements have helped
// to commit. A copy is acknowledged to nobody, so it commits nothing. See journal/raft-rejoining.md.

// copySenderID is the sender of a copy's messages as the Raft library sees it. No replica has this ID.
const copySenderID = math.MaxInt64

var (
	copyMethod = transport.Method[copyRequest, transport.Empty]{Name: "consensus.v1.CopyLog"}

	errCopyNotNeeded = errors.New("the replica has a leader, or a log that is as advanced as the source's")
)

// copyRequest asks the replica SourceID to start sending its log to the replica RecipientID.
type copyRequest struct {
	Group                 GroupID
	From                  model.NodeID
	SourceID, RecipientID uint64
	// Last and Commit describe the recipient's log.
	Last   raftstore.Position
	Commit uint64
}

// requestLogCopy asks source for its log if that is more advanced and this replica has no leader.
func (r *replica) requestLogCopy(source *probeResponse) {
	s, last := r.service, r.log.getLastPosition()
	if r.leaderID != 0 || source.Last.Compare(last) <= 0 {
		return
	}
	request := &copyRequest{
		Group: r.group.id, From: s.config.Process.Node, SourceID: source.Record.ID, RecipientID: r.id,
		Last: last, Commit: r.group.record.Commit,
	}
	s.workers.Go(func() {
		// The next round of probes repeats a request that had no effect.
		_, _ = copyMethod.CallWithTimeout(s.lifetime, probeTimeout, s.config.Transport, source.getPeer(), request)
	})
}

func (s *Service) handleCopy(ctx context.Context, request *copyRequest) (*transport.Empty, error) {
	return callEventLoop(ctx, s, func(reply func(*transport.Empty, error)) {
		group, err := s.getLoadedGroup(request.Group)
		if err == nil && group.replica != nil {
			group.replica.startLogCopy(request)
		}
		reply(&transport.Empty{}, err)
	})
}

func (r *replica) startLogCopy(request *copyRequest) {
	if r.id != request.SourceID || r.node == nil || r.isCopyingTo[request.RecipientID] {
		return
	}
	previousIndex := request.Commit
	if term, err := r.log.Term(request.Last.Index); err == nil && term == request.Last.Term {
		previousIndex = request.Last.Index
	}
	r.continueLogCopy(r.service.getPeer(request.From), request.RecipientID, previousIndex)
}

// continueLogCopy sends the log after previousIndex, one message at a time, until this replica has a leader.
func (r *replica) continueLogCopy(peer *peerState, recipientID, previousIndex uint64) {
	last := r.log.getLastPosition()
	if r.leaderID != 0 || previousIndex >= last.Index {
		return
	}
	message := r.buildCopyMessage(recipientID, previousIndex)
	if r.isWithheld(message) {
		return
	}
	transfer := r.newTransfer(peer, message)
	transfer.sourceLast, r.isCopyingTo[recipientID] = &last, true
	r.service.workers.Go(func() {
		sentIndex, err := transfer.sendCopyMessage(r.service.lifetime)
		r.postEvent(func() {
			delete(r.isCopyingTo, recipientID)
			if err != nil {
				r.logger.Debug("stopped copying the Raft log", "peer", peer.node, "error", err)
			} else {
				r.continueLogCopy(peer, recipientID, sentIndex)
			}
		})
	})
}

// buildCopyMessage returns a MsgApp with entries after previousIndex, or a MsgSnap if they are truncated.
func (r *replica) buildCopyMessage(recipientID, previousIndex uint64) *raftpb.Message {
	record := r.group.record
	message := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &record.ID, To: &recipientID, Term: &record.Term}
	previousTerm, err := r.log.Term(previousIndex)
	if err == nil {
		message.Entries, err = r.log.Entries(previousIndex+1, r.log.getLastPosition().Index+1, maxAppendSize)
	}
	if err == nil {
		message.Type, message.Commit = raftpb.MsgApp.Enum(), &record.Commit
		message.Index, message.LogTerm = &previousIndex, &previousTerm
	}
	return message
}

// sendCopyMessage delivers the message, and returns the last log index that it covers.
func (o *outgoingTransfer) sendCopyMessage(ctx context.Context) (sentIndex uint64, err error) {
	if o.message.GetType() == raftpb.MsgApp {
		_, err = o.sendMessage(ctx, nil, nil)
		return o.message.GetIndex() + uint64(len(o.message.Entries)), err
	}
	err = o.streamSnapshot(ctx)
	return o.message.GetSnapshot().GetMetadata().GetIndex(), err
}

// acceptCopyMessage rewrites message, from a voter whose log ends at sourceLast, for receiveMessage.
func (r *replica) acceptCopyMessage(message *raftpb.Message, sourceLast raftstore.Position) error {
	r.processReady()
	if r.leaderID != 0 || sourceLast.Compare(r.log.getLastPosition()) <= 0 {
		return errCopyNotNeeded
	}
	// The copy may replace uncommitted entries that were acknowledged in followedTerm, whose leader would
	// never send them again.
	message.From = new(uint64(copySenderID))
	message.Term = new(max(message.GetTerm(), r.group.record.Term, r.followedTerm+1))
	return nil
}
