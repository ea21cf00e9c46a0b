package consensus

import (
	"bytes"
	"context"
	"fmt"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// A replica whose disk is exhausted gets neither entries nor snapshots, so it never reaches the commands that would
// free its disk. The leader therefore tells it which attached rows those have deleted. It serves no read before it has
// applied them too, and normally gets a snapshot in place of the earlier entries.

// earlyDeletionRetryTicks is the time between the calls of deleteRowsMethod to one member.
const earlyDeletionRetryTicks = 10

var deleteRowsMethod = transport.Method[deleteRowsRequest, transport.Empty]{Name: "consensus.v1.DeleteRows"}

type deleteRowsRequest struct {
	Group GroupID
	// The replica RecipientID obeys only the leader that it follows in Term.
	RecipientID, Term uint64
	// End is the argument upper of the last Batch.DeleteAttachedRows that the leader has applied.
	End []byte
}

// earlyDeletion is a leader's record of its calls to one member.
type earlyDeletion struct {
	confirmedEnd []byte
	delayTicks   int
}

// sendEarlyDeletions is called at each tick.
func (l *leadership) sendEarlyDeletions() {
	r, s, end := l.replica, l.replica.service, l.replica.group.deletedRowsEnd.Load()
	for _, m := range r.group.record.Membership.Members {
		state := &l.getFollower(m.ID).earlyDeletion
		state.delayTicks--
		if end == nil || m.ID == r.id || state.delayTicks > 0 ||
			bytes.Equal(state.confirmedEnd, *end) || !s.space.isPeerExhausted(m.Node) {
			continue
		}
		state.delayTicks = earlyDeletionRetryTicks
		request := &deleteRowsRequest{Group: r.group.id, RecipientID: m.ID, Term: l.term, End: *end}
		peer := transport.Peer{Node: m.Node, Address: r.getPeer(m.ID).address}
		s.workers.Go(func() {
			_, err := deleteRowsMethod.CallWithTimeout(l.lifetime, probeTimeout, s.config.Transport, peer, request)
			if err == nil {
				r.postEvent(func() { state.confirmedEnd = request.End })
			}
		})
	}
}

func (t *spaceTracker) isPeerExhausted(node model.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.reports[node].IsExhausted
}

func (s *Service) handleDeleteRows(ctx context.Context, request *deleteRowsRequest) (*transport.Empty, error) {
	return callEventLoop(ctx, s, func(reply func(*transport.Empty, error)) {
		g := s.startedGroups[request.Group]
		if g == nil || g.replica == nil || g.replica.id != request.RecipientID || g.replica.followedTerm != request.Term ||
			g.record.Term != request.Term || len(request.End) == 0 {
			reply(nil, fmt.Errorf("replica %d follows no leader in term %d", request.RecipientID, request.Term))
			return
		}
		g.rows.QueueRowDeletion(request.End)
		s.writes.PushItems(logWrite{onDurable: func() { reply(&transport.Empty{}, nil) }})
	})
}
