package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/notify"
)

const (
	// idleReadSize is the buffer of a goroutine that waits for input.
	idleReadSize = 1 << 10
	// MaxReadSize is the default of EventConn.SetReadLimit.
	MaxReadSize = 128 << 10
)

// InputHandler consumes the input of one EventConn.
type InputHandler interface {
	// HandleInput must neither block nor keep data. Its calls never overlap. An error ends EventConn.ServeInput.
	// isIncomplete is true if data ends within a request.
	HandleInput(data []byte) (isIncomplete bool, err error)
}

// EventConn is a connection for which no goroutine has to wait, so that one can read or write many in a loop.
type EventConn struct {
	// output is conn if queue is below it, and otherwise queue.
	output io.Writer
	// socket is conn without its TLS.
	conn, socket net.Conn
	queue        writeQueue
	readLimit    atomic.Int32
	// polled is nil unless socket belongs to a ReadBatcher.
	polled  polledReader
	resumed notify.Signal
}

// polledReader is a socket that the workers of a ReadBatcher can read.
type polledReader interface {
	serveInput(*EventConn, InputHandler) error
	resumeInput()
}

// RunHandshake returns the state after the TLS handshake of conn, or nil without TLS.
func RunHandshake(ctx context.Context, conn net.Conn, timeout time.Duration) (*tls.ConnectionState, error) {
	encrypted, isEncrypted := conn.(*tls.Conn)
	if !isEncrypted {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := encrypted.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return new(encrypted.ConnectionState()), nil
}

// NewEventConn takes conn over, after its TLS handshake. It closes conn if a write takes longer than writeTimeout.
func NewEventConn(conn net.Conn, writeTimeout time.Duration) *EventConn {
	c := &EventConn{output: conn, conn: conn, socket: GetSocket(conn), resumed: notify.NewSignal()}
	c.polled, _ = c.socket.(polledReader)
	c.readLimit.Store(MaxReadSize)
	c.queue.socket, c.queue.timeout, c.queue.onEmptied = c.socket, writeTimeout, c.resumeInput
	if socket, canQueue := c.socket.(interface{ attachQueue(*writeQueue) }); canQueue {
		socket.attachQueue(&c.queue)
	} else {
		c.output, c.queue.writeAll = &c.queue, conn.Write
	}
	return c
}

// GetSocket returns the connection that carries conn's TLS, or conn.
func GetSocket(conn net.Conn) net.Conn {
	if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
		return encrypted.NetConn()
	}
	return conn
}

// Send does not block. It closes the connection if the write fails, or if the peer leaves too much unread.
func (c *EventConn) Send(data []byte) {
	if _, err := c.output.Write(data); err != nil {
		c.Close()
	}
}

// WaitForOutput waits until the data of all calls of Send is in the socket, or has been discarded.
func (c *EventConn) WaitForOutput() { c.queue.waitUntilEmpty() }

// Close does not block. It discards the queued output, and omits the TLS close_notify alert.
func (c *EventConn) Close() {
	_ = c.socket.Close()
	c.SetReadLimit(MaxReadSize) // The next read fails, which ends ServeInput.
}

// CloseAfterOutput waits for the output, and sends the TLS close_notify alert.
func (c *EventConn) CloseAfterOutput() {
	c.WaitForOutput()
	_ = c.conn.Close()
	c.Close()
}

// SetReadLimit bounds the size of the next reads. Zero leaves the input in the socket, apart from what is already read.
func (c *EventConn) SetReadLimit(size int32) {
	wasPaused := c.readLimit.Swap(size) == 0
	if wasPaused && size != 0 {
		c.resumeInput()
	}
}

// getReadLimit is zero while output is queued, so that a peer which does not read cannot make the queue grow.
func (c *EventConn) getReadLimit() int32 {
	if c.queue.isBlocked.Load() {
		return 0
	}
	return c.readLimit.Load()
}

func (c *EventConn) resumeInput() {
	if c.polled != nil {
		c.polled.resumeInput()
	} else {
		c.resumed.NotifyOne()
	}
}

// ServeInput passes the input to handler, until a read or handler fails. For a connection of a ReadBatcher, the calls
// come from the batcher's workers.
func (c *EventConn) ServeInput(handler InputHandler) error {
	if c.polled != nil {
		return c.polled.serveInput(c, handler)
	}
	idleBuffer := make([]byte, idleReadSize)
	for {
		isFull, err := c.passInput(idleBuffer, handler)
		for isFull && err == nil {
			buffer := bufferpool.Get(MaxReadSize)
			isFull, err = c.passInput(buffer, handler)
			bufferpool.Put(buffer)
		}
		if err != nil {
			return err
		}
	}
}

// passInput reads once, and reports whether more input is likely.
func (c *EventConn) passInput(buffer []byte, handler InputHandler) (isFull bool, err error) {
	limit := c.getReadLimit()
	for ; limit == 0; limit = c.getReadLimit() {
		<-c.resumed
	}
	buffer = buffer[:min(len(buffer), int(limit))]
	count, readError := c.conn.Read(buffer)
	if count > 0 {
		_, err = handler.HandleInput(buffer[:count])
	}
	return count == len(buffer), cmp.Or(err, readError)
}
