package metadata

import (
	"context"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// The loss of a zone changes a number of streams that grows with the members, and every member needs each change.
// So the leader sends a bounded number of bytes for each published version. It refers the remaining members to those
// whose heartbeats show that they have it, and the version spreads along a tree (journal/metadata-referrals.md).

const (
	// publicationByteBudget exceeds the routine deltas of 1,000 members.
	publicationByteBudget = 4 << 20
	// referralsPerSource is the number of members that fetch one publication from a member.
	referralsPerSource = 4
	// memberHistoryCount is the history.maxCount of a member's state.
	memberHistoryCount = 256
)

var memberDeltasMethod = transport.Method[fetchRequest, fetchResponse]{Name: "metadata.MemberDeltas"}

// publication is the distribution of one version. leader.mutex protects it.
type publication struct {
	version   uint64
	sentBytes int
	// sources has an element for each referral that the members with version can take.
	sources chan model.NodeID
}

func newPublication(version uint64, memberCount int) *publication {
	return &publication{version: version, sources: make(chan model.NodeID, memberCount)}
}

// addSource offers the sender of request as a source if it has this publication of current's history.
func (p *publication) addSource(current *state.State, request *control.Heartbeat) {
	if request.Version < p.version || request.TermID != current.GetTermID() {
		return
	}
	for range min(referralsPerSource, cap(p.sources)-len(p.sources)) {
		p.sources <- request.Process.Node
	}
}

// reserveBytes reports whether the leader may send deltas itself.
func (p *publication) reserveBytes(deltas [][]byte) bool {
	if len(deltas) > 0 && p.sentBytes >= publicationByteBudget {
		return false
	}
	for _, delta := range deltas {
		p.sentBytes += len(delta)
	}
	return true
}

// waitForDeltas returns a response with the deltas that request lacks or with their source, or with neither at timeout.
func (l *leader) waitForDeltas(
	ctx context.Context, request *control.Heartbeat, timeout time.Duration,
) (*heartbeatResponse, error) {
	for deadline := time.Now().Add(timeout); ; {
		deltas := l.machine.listDeltas(request.Version, request.TermID)
		l.mutex.Lock()
		published, sources := l.published.WatchNext(), l.publication.sources
		isReserved := l.publication.reserveBytes(deltas)
		l.mutex.Unlock()
		if isReserved || request.Process == l.config.Self.Process || !allowsReferrals(l.machine.getState()) {
			return &heartbeatResponse{Deltas: deltas}, nil
		}
		select {
		case <-published:
		case source := <-sources:
			return &heartbeatResponse{Source: new(l.machine.getState().GetPeer(source))}, nil
		case <-time.After(time.Until(deadline)):
			return &heartbeatResponse{}, nil
		case <-l.stopped:
			return nil, consensus.ErrNotLeader
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// fetchDeltas returns the deltas that response has or refers to. If its source fails, the next heartbeat gets another.
func (s *Service) fetchDeltas(ctx context.Context, response *heartbeatResponse) [][]byte {
	if response.Source == nil {
		return response.Deltas
	}
	current := s.GetState()
	fetched, err := memberDeltasMethod.CallWithTimeout(ctx, state.PeerCallTimeout, s.config.Transport, *response.Source,
		&fetchRequest{Version: current.Version, TermID: current.GetTermID()})
	if err != nil {
		s.config.Logger.Debug("cannot fetch the metadata from a member", "member", response.Source.Node, "error", err)
		return nil
	}
	return fetched.Deltas
}

func (s *Service) handleMemberDeltas(_ context.Context, request *fetchRequest) (*fetchResponse, error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	return &fetchResponse{Deltas: s.history.listDeltas(request.Version, request.TermID)}, nil
}
