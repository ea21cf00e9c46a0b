package transport

import (
	"context"
	"fmt"
	"math/bits"
	"net"
	"time"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// A probe dials if necessary, pings, and transfers data in each direction, all within probeTimeout plus the round
	// trips of TCP's slow start, whose window doubles from initialCongestionWindow bytes.
	probeTimeout            = 2 * time.Second
	initialCongestionWindow = 10 * 1460
	// maxRoundTripTime limits the ping. A slower peer also times out as the follower of a stream.
	maxRoundTripTime = 500 * time.Millisecond
)

// DefaultProbeSize is the ProbeLimits.TransferSize that every usable route achieves.
const DefaultProbeSize = 32 << 10

// ProbeLimits is what a route must achieve in a probe.
type ProbeLimits struct {
	// TransferSize is the number of bytes in each direction.
	TransferSize int
	// BestRoundTripTime, unless zero, limits the fastest of the pings that fit into probeTimeout.
	BestRoundTripTime time.Duration
}

// probeMethod extends pingMethod with an attachment.
var probeMethod = Method[probeMessage, probeMessage]{Name: pingMethod.Name, Lane: probeLane, AllowsRemovedCaller: true}

type probeMessage struct{ Attachment }

func handleProbe(_ context.Context, request *probeMessage) (*probeMessage, error) {
	if len(request.Data) == 0 {
		return &probeMessage{}, nil
	}
	return &probeMessage{Attachment{Parts: [][]byte{bufferpool.Append(nil, request.Data)}}}, nil
}

// ProbePeer returns an error if peer is unreachable even through a detour, or if the route misses limits.
func (t *Transport) ProbePeer(ctx context.Context, peer Peer, limits ProbeLimits) error {
	destination := route{address: peer.Address, lane: probeLane}
	isDirect := t.findIntermediary(ctx, destination) == ""
	err := t.exchangeProbe(ctx, peer, limits)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The next probe must not wait for this one's data, or for TCP's retransmission backoff.
	if client := t.clients[destination]; err != nil && isDirect && client != nil {
		client.fail(net.ErrClosed)
	}
	return err
}

func (t *Transport) exchangeProbe(ctx context.Context, peer Peer, limits ProbeLimits) error {
	deadline := time.Now().Add(probeTimeout)
	roundTripTime, err := t.measureRoundTripTime(ctx, peer, limits.BestRoundTripTime)
	if err != nil {
		return fmt.Errorf("ping: %w", err)
	}
	doublingCount := bits.Len(uint(limits.TransferSize / (2 * initialCongestionWindow)))
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(2*time.Duration(doublingCount)*roundTripTime))
	defer cancel()
	transfer := &probeMessage{Attachment{Parts: [][]byte{make([]byte, limits.TransferSize)}}}
	if _, err := probeMethod.Call(ctx, t, peer, transfer); err != nil {
		return fmt.Errorf("transfer of %d bytes: %w", limits.TransferSize, err)
	}
	return nil
}

// measureRoundTripTime returns the duration of the first ping that takes at most limit. A limit of zero accepts any.
func (t *Transport) measureRoundTripTime(ctx context.Context, peer Peer, limit time.Duration) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// The first call may have to dial.
	_, err := probeMethod.Call(ctx, t, peer, &probeMessage{})
	for err == nil {
		start := time.Now()
		_, err = probeMethod.CallWithTimeout(ctx, maxRoundTripTime, t, peer, &probeMessage{})
		if elapsed := time.Since(start); limit == 0 || elapsed <= limit {
			return elapsed, err
		}
	}
	return 0, err
}
