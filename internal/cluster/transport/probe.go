package transport

import (
	"context"
	"fmt"
	"net"
	"time"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// A probe dials if necessary, pings, and transfers probeSize bytes in each direction, all within probeTimeout.
	probeTimeout = 2 * time.Second
	probeSize    = 32 << 10
	// maxRoundTripTime limits the ping. A slower peer also times out as the follower of a stream.
	maxRoundTripTime = 500 * time.Millisecond
)

// probeMethod extends pingMethod, so that a build of format version 3 or 4 answers it, without an attachment.
var probeMethod = Method[probeMessage, probeMessage]{Name: pingMethod.Name, Lane: probeLane}

type probeMessage struct{ Attachment }

func handleProbe(_ context.Context, request *probeMessage) (*probeMessage, error) {
	if len(request.Data) == 0 {
		return &probeMessage{}, nil
	}
	return &probeMessage{Attachment{Parts: [][]byte{bufferpool.Append(nil, request.Data)}}}, nil
}

// ProbePeer returns an error if peer is unreachable even through a detour, or if the route is too slow for any work.
func (t *Transport) ProbePeer(ctx context.Context, peer Peer) error {
	err := t.exchangeProbe(ctx, peer)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The next probe must not wait for this one's data, or for TCP's retransmission backoff.
	if client := t.clients[route{address: peer.Address, lane: probeLane}]; err != nil && client != nil {
		client.fail(net.ErrClosed)
	}
	return err
}

func (t *Transport) exchangeProbe(ctx context.Context, peer Peer) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	transfer := &probeMessage{Attachment{Parts: [][]byte{make([]byte, probeSize)}}}
	if _, err := probeMethod.Call(ctx, t, peer, transfer); err != nil {
		return fmt.Errorf("transfer of %d bytes: %w", probeSize, err)
	}
	_, err := probeMethod.CallWithTimeout(ctx, maxRoundTripTime, t, peer, &probeMessage{})
	return err
}
