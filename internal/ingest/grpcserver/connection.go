package grpcserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/security"
)

const (
	// Defaults of RFC 9113, section 6.5.2.
	maxFrameSize      = 16 << 10
	headerTableSize   = 4 << 10
	defaultWindowSize = 65535

	maxHeaderListSize    = 16 << 10
	maxConcurrentStreams = 1024
	streamWindowSize     = 1 << 20
	connectionWindowSize = 64 << 20

	// maxRetainedBytes bounds the capacity of the output buffer between writes.
	maxRetainedBytes = 4 << 10
	// lingerTimeout is the time that a client gets to close a drained connection. Closing a socket with unread
	// input sends a TCP reset, which can discard responses that the client has not read yet.
	lingerTimeout = 500 * time.Millisecond
)

var errProtocol error = http2.ConnectionError(http2.ErrCodeProtocol)

// connection is the state of one client. Its methods require mutex, unless they take it or implement an interface.
// Nothing blocks while mutex is held. The fields that every request uses come first, and share cache lines.
type connection struct {
	mutex sync.Mutex
	// calls counts the dispatched calls and the goroutines of EndWait.
	calls   sync.WaitGroup
	config  *Config
	socket  *host.EventConn
	handler Handler
	tls     *tls.ConnectionState
	grant   security.Grant
	input   frameInput
	fields  fieldDecoder
	// continued, unless nil, is the header block that the next frame must continue.
	continued *headerBlock
	// streams are the open streams, oldest first.
	streams []*request
	output  frameQueue
	// lastStreamID is that of the client's last stream, and lastAcceptedID that of the last one that was not refused.
	lastStreamID, lastAcceptedID uint32
	// consumedWindow is the part of the connection's receive window that is not granted again yet.
	consumedWindow uint32
	// sendWindow is the connection's, and initialStreamWindow that of a new stream.
	sendWindow, initialStreamWindow int64
	// windowClosedAt is zero while new streams have a receive window.
	windowClosedAt time.Time
	// hasBlockedStreams is true if a response may be waiting for a window.
	hasSettings, hasSentHeaders, hasBlockedStreams, isDraining, isClosed bool
	// transferTimer is not nil while it runs, which it does at least while the preface or a request is incomplete.
	transferTimer *time.Timer
	remoteAddress string

	// resumeCount counts the goroutines of EndWait that have yet to queue their frames.
	resumeCount                atomic.Int32
	control                    controlFramer
	statuses                   *statusEncoder
	probeTimer, closeTimer     *time.Timer
	connectedAt, closeDeadline time.Time
}

// serveConnection returns when socket is closed and its calls have ended.
func serveConnection(ctx context.Context, socket net.Conn, config *Config, statuses *statusEncoder) {
	c := &connection{
		config: config, statuses: statuses, connectedAt: time.Now(), remoteAddress: socket.RemoteAddr().String(),
		sendWindow: defaultWindowSize, initialStreamWindow: defaultWindowSize,
	}
	var err error
	c.tls, err = host.RunHandshake(ctx, socket, config.HandshakeTimeout)
	if err != nil {
		_ = host.GetSocket(socket).Close()
		return
	}
	c.socket, c.handler = host.NewEventConn(socket, config.TransferTimeout), config.NewHandler()
	c.sendPreface()
	defer context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.flushAndUnlock()
		c.drainStreams(GetShutdownTimeout(ctx, config.ShutdownTimeout))
	})()
	if code, isViolation := errors.AsType[http2.ConnectionError](c.socket.ServeInput(c)); isViolation {
		c.reportViolation(http2.ErrCode(code))
	}
	c.close()
	c.socket.WaitForOutput()
	c.calls.Wait()
}

func (c *connection) sendPreface() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.control.Framer = http2.NewFramer(&c.output, &c.control.input)
	_ = c.control.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxConcurrentStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowSize},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListSize})
	_ = c.control.WriteWindowUpdate(0, connectionWindowSize-defaultWindowSize)
	c.scheduleTimeout()
}

// HandleInput implements host.InputHandler.
func (c *connection) HandleInput(data []byte) (isIncomplete bool, err error) {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.isClosed {
		return false, net.ErrClosed
	}
	hadSettings := c.hasSettings
	err = c.readFrames(data)
	if c.hasSettings != hadSettings {
		c.transferTimer.Reset(0) // HandshakeTimeout may be longer than TransferTimeout.
	}
	c.scheduleTimeout()
	return c.input.state == inData || len(c.streams) > 0 && c.streams[len(c.streams)-1].isReceiving(), err
}

func (c *connection) flushAndUnlock() {
	defer c.mutex.Unlock()
	if len(c.output) == 0 {
		return
	}
	c.socket.Send(c.output)
	c.output = c.output[:0]
	if cap(c.output) > maxRetainedBytes {
		c.output = nil
	}
}

// getDeadline returns the time by which the preface or the oldest incomplete request must have arrived. It is zero for
// an idle connection, which TCP keepalive ends if its client is gone.
func (c *connection) getDeadline() (deadline time.Time, oldest *request) {
	if !c.hasSettings {
		return c.connectedAt.Add(c.config.HandshakeTimeout), nil
	}
	if index := slices.IndexFunc(c.streams, (*request).isReceiving); index >= 0 {
		return c.streams[index].startedAt.Add(c.config.TransferTimeout), c.streams[index]
	}
	return time.Time{}, nil
}

// scheduleTimeout never has to move the timer, because a later request has a later deadline.
func (c *connection) scheduleTimeout() {
	if c.transferTimer != nil || c.isClosed {
		return
	}
	if deadline, _ := c.getDeadline(); !deadline.IsZero() {
		c.transferTimer = time.AfterFunc(time.Until(deadline), c.enforceTimeouts)
	}
}

// enforceTimeouts takes mutex.
func (c *connection) enforceTimeouts() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for !c.isClosed {
		switch deadline, oldest := c.getDeadline(); {
		case deadline.IsZero() || time.Until(deadline) > 0:
			c.transferTimer = nil
			c.scheduleTimeout()
			return
		case oldest == nil:
			c.closeLocked()
		default:
			c.failRequest(oldest, status.Errorf(codes.Unavailable,
				"the request did not arrive within the timeout of %s", c.config.TransferTimeout))
		}
	}
}

// drainStreams sends GOAWAY, and closes the socket once the open streams have ended or timeout has passed.
func (c *connection) drainStreams(timeout time.Duration) {
	if !c.isDraining {
		c.isDraining = true
		_ = c.control.WriteGoAway(c.lastAcceptedID, http2.ErrCodeNo, nil)
	}
	if len(c.streams) == 0 {
		timeout = min(timeout, lingerTimeout)
	}
	c.scheduleClose(timeout)
}

// scheduleClose closes the socket after timeout, unless it is to be closed earlier.
func (c *connection) scheduleClose(timeout time.Duration) {
	switch deadline := time.Now().Add(timeout); {
	case c.isClosed:
	case c.closeTimer == nil:
		c.closeTimer, c.closeDeadline = time.AfterFunc(timeout, c.close), deadline
	case deadline.Before(c.closeDeadline):
		c.closeDeadline = deadline
		c.closeTimer.Reset(timeout)
	}
}

// reportViolation takes mutex, and waits until GOAWAY is sent.
func (c *connection) reportViolation(code http2.ErrCode) {
	c.mutex.Lock()
	c.cancelAllStreams()
	_ = c.control.WriteGoAway(c.lastAcceptedID, code, nil)
	c.flushAndUnlock()
	c.socket.WaitForOutput()
}

func (c *connection) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked()
}

// closeLocked omits the TLS close_notify alert, since HTTP/2 delimits responses itself.
func (c *connection) closeLocked() {
	c.isClosed = true
	c.cancelAllStreams()
	for _, timer := range []*time.Timer{c.transferTimer, c.probeTimer, c.closeTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	c.socket.Close()
}

func (c *connection) cancelAllStreams() {
	for len(c.streams) > 0 {
		c.cancelStream(c.streams[len(c.streams)-1].streamID)
	}
}
