package host

import (
	"crypto/tls"
	"io"
	"net"
	"time"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// idleReadSize is the buffer of a goroutine that waits for input.
	idleReadSize = 1 << 10
	maxReadSize  = 128 << 10
)

// InputHandler consumes the input of one EventConn.
type InputHandler interface {
	// HandleInput must neither block nor keep data. Its calls never overlap. An error ends EventConn.ServeInput.
	HandleInput(data []byte) error
}

// EventConn is a connection for which no goroutine has to wait, so that one can read or write many in a loop.
type EventConn struct {
	// output is conn if queue is below it, and otherwise queue.
	output io.Writer
	// socket is conn without its TLS.
	conn, socket net.Conn
	queue        writeQueue
}

// NewEventConn takes conn over, after its TLS handshake. It closes conn if a write takes longer than writeTimeout.
func NewEventConn(conn net.Conn, writeTimeout time.Duration) *EventConn {
	c := &EventConn{output: conn, conn: conn, socket: getSocket(conn)}
	c.queue.socket, c.queue.timeout = c.socket, writeTimeout
	if socket, canQueue := c.socket.(interface{ attachQueue(*writeQueue) }); canQueue {
		socket.attachQueue(&c.queue)
	} else {
		c.output, c.queue.writeAll = &c.queue, conn.Write
	}
	return c
}

// getSocket returns the connection that carries conn's TLS, or conn.
func getSocket(conn net.Conn) net.Conn {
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
func (c *EventConn) Close() { _ = c.socket.Close() }

// ServeInput passes the input to handler, until a read or handler fails. For a connection of a ReadBatcher, the calls
// come from the batcher's workers.
func (c *EventConn) ServeInput(handler InputHandler) error {
	if socket, isPolled := c.socket.(interface {
		serveInput(net.Conn, InputHandler) error
	}); isPolled {
		return socket.serveInput(c.conn, handler)
	}
	idleBuffer := make([]byte, idleReadSize)
	for {
		isFull, err := passInput(c.conn, idleBuffer, handler)
		for isFull && err == nil {
			buffer := bufferpool.Get(maxReadSize)
			isFull, err = passInput(c.conn, buffer, handler)
			bufferpool.Put(buffer)
		}
		if err != nil {
			return err
		}
	}
}

// passInput reads once, and reports whether that has filled buffer.
func passInput(reader io.Reader, buffer []byte, handler InputHandler) (isFull bool, err error) {
	count, readError := reader.Read(buffer)
	if count > 0 {
		err = handler.HandleInput(buffer[:count])
	}
	if err == nil {
		err = readError
	}
	return count == len(buffer), err
}
