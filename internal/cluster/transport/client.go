package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 3 * time.Second
	// dialTimeoutRetention is how long a peer counts as silent after a dial has timed out.
	dialTimeoutRetention = 5 * time.Second
	// silenceTimeout is how long a connection may deliver nothing while calls on it are abandoned.
	// It is then replaced, because TCP's retransmission backoff outlasts a healed partition.
	silenceTimeout = 3 * time.Second
	// A connection that no call has used for a whole idleInterval is closed, because a takeover or a fetch leaves one to
	// every member. That of AppendLane stays ready for a hedged append.
	idleInterval = 15 * time.Second
)

type route struct {
	address string
	lane    Lane
	// isForwarded gives the calls of other nodes their own connections, and so their own limit of handlers.
	isForwarded bool
}

// clientConn is the calling side of a connection.
type clientConn struct {
	// connected is closed once frames is set.
	connected chan struct{}
	frames    *frameConn
	// lifetime ends, with a cause, when the connection fails.
	lifetime context.Context
	fail     context.CancelCauseFunc
	// isUsed is true if a call has started since the last idle check. Transport.mutex guards it.
	isUsed bool
	// isVerified is true once a call that names its node has reached that node.
	isVerified atomic.Bool
	dialedAt   time.Time

	mutex      sync.Mutex
	lastCallID uint32
	pending    map[uint64]chan *frame
	// waitingSince is when the last call ended, or when the first pending one started if that is later.
	waitingSince time.Time
	// silentSince is when a call was first abandoned with frames.receivedBytes at silentAtBytes.
	silentSince   time.Time
	silentAtBytes int64
	// watchdog starts a route check. isWatched is true while it runs for a call that has had no response.
	watchdog  *time.Timer
	isWatched bool
}

func (t *Transport) callPeer(ctx context.Context, destination route, request *frame) (*frame, error) {
	if t.ownAddress != "" && destination == (route{address: t.ownAddress, lane: BulkLane}) {
		return t.callLocally(ctx, request)
	}
	if intermediary := t.findIntermediary(ctx, destination); intermediary != "" {
		return t.callThrough(ctx, intermediary, destination, request)
	}
	return t.callDirectly(ctx, destination, request)
}

func (t *Transport) callDirectly(ctx context.Context, destination route, request *frame) (*frame, error) {
	client, err := t.getConnection(ctx, destination)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	request.setTimeout(ctx)
	responses := make(chan *frame, 1)
	request.callID = client.addCall(responses, request.nodeHash, routeCheckDelay+request.extraHoldTime)
	if request.nodeHash != 0 {
		request.status = statusAddressed
	}
	defer client.removeCall(request.callID)
	if err := t.sendFrame(ctx, client.frames, request); err != nil {
		return nil, err
	}
	select {
	case response := <-responses:
		err := response.getError()
		t.checkResponder(destination, client, request, err)
		return response, err
	case <-client.lifetime.Done():
		return nil, context.Cause(client.lifetime)
	case <-ctx.Done():
		client.failIfSilent()
		if request.isCancellable && errors.Is(ctx.Err(), context.Canceled) {
			go t.sendCancellation(client, request.callID)
		}
		return nil, ctx.Err()
	}
}

// getConnection returns the established connection to destination. Concurrent callers share one dial.
func (t *Transport) getConnection(ctx context.Context, destination route) (*clientConn, error) {
	t.mutex.Lock()
	client := t.clients[destination]
	if client == nil || client.lifetime.Err() != nil {
		client = &clientConn{connected: make(chan struct{}), pending: map[uint64]chan *frame{}, dialedAt: time.Now()}
		client.lifetime, client.fail = context.WithCancelCause(t.lifetime)
		client.startWatchdog(func() { t.checkRoute(destination.address) })
		t.clients[destination] = client
		go t.runClient(destination, client)
	}
	client.isUsed = true
	t.mutex.Unlock()

	select {
	case <-client.connected:
		return client, nil
	case <-client.lifetime.Done():
		return nil, context.Cause(client.lifetime)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *Transport) runClient(destination route, client *clientConn) {
	dialContext, cancel := context.WithTimeout(client.lifetime, dialTimeout)
	conn, err := t.network.Dial(dialContext, destination.address)
	cancel()
	if deadline, _ := dialContext.Deadline(); err != nil && !time.Now().Before(deadline) {
		t.dialTimeouts.Store(destination.address, client)
		time.AfterFunc(dialTimeoutRetention, func() { t.dialTimeouts.CompareAndDelete(destination.address, client) })
	}
	if err == nil {
		client.frames = newFrameConn(client.lifetime, client.fail, conn)
		err = t.sendIdentity(client.lifetime, client.frames)
	}
	if err == nil {
		if destination.lane == BulkLane {
			client.frames.gate.Store(t.gate)
		}
		close(client.connected)
		if destination.lane != AppendLane {
			t.closeWhenIdle(client)
		}
		err = client.dispatchResponses(func() { t.endRouteCheck(destination.address) })
	}
	client.fail(err)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.clients[destination] == client {
		delete(t.clients, destination)
	}
}

func (t *Transport) closeWhenIdle(client *clientConn) {
	// The checks of all connections share one wake-up.
	time.AfterFunc(idleInterval-time.Since(t.startTime)%idleInterval, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		client.mutex.Lock()
		defer client.mutex.Unlock()
		if !client.isUsed && len(client.pending) == 0 {
			client.fail(net.ErrClosed)
		}
		if client.isUsed = false; client.lifetime.Err() == nil {
			t.closeWhenIdle(client)
		}
	})
}

// failConnections ends the calls that wait on the connections to address.
func (t *Transport) failConnections(address string, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for destination, client := range t.clients {
		if destination.address == address {
			client.fail(cause)
		}
	}
}

// startWatchdog calls onSilence whenever the dial or a call has gone routeCheckDelay without any response. That
// includes a dial or a call that has failed meanwhile.
func (c *clientConn) startWatchdog(onSilence func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWatched = true
	c.watchdog = time.AfterFunc(routeCheckDelay, func() {
		c.restartWatchdog()
		onSilence()
	})
}

// restartWatchdog stops the watchdog if no call is pending.
func (c *clientConn) restartWatchdog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWatched = len(c.pending) > 0; c.isWatched {
		c.watchdog.Reset(routeCheckDelay)
	} else {
		c.watchdog.Stop()
	}
}

func (c *clientConn) dispatchResponses(onResponse func()) error {
	for {
		response, err := c.frames.readFrame()
		if err != nil {
			return err
		}
		if response.callID == 0 { // An earlier release has rejected identifyMethod.
			continue
		}
		responses := c.removeCall(response.callID)
		c.restartWatchdog()
		onResponse()
		if responses != nil {
			responses <- response
		}
	}
}

func (c *clientConn) addCall(responses chan *frame, nodeHash uint32, checkDelay time.Duration) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isWatched {
		c.isWatched = true
		c.watchdog.Reset(checkDelay)
	}
	if len(c.pending) == 0 {
		c.waitingSince = time.Now()
	}
	c.lastCallID++
	callID := uint64(nodeHash)<<nodeHashShift | uint64(c.lastCallID)
	c.pending[callID] = responses
	return callID
}

func (c *clientConn) removeCall(callID uint64) chan *frame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	responses := c.pending[callID]
	if responses != nil {
		c.waitingSince = time.Now()
	}
	delete(c.pending, callID)
	return responses
}

func (c *clientConn) getWaitTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) == 0 {
		return 0
	}
	return time.Since(c.waitingSince)
}

func (c *clientConn) failIfSilent() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if received := c.frames.receivedBytes.Load(); c.silentSince.IsZero() || received != c.silentAtBytes {
		c.silentSince, c.silentAtBytes = time.Now(), received
	} else if time.Since(c.silentSince) >= silenceTimeout {
		c.fail(errUnresponsive)
	}
}
