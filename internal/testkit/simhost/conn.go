package simhost

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// bufferSize bounds the unread bytes of one direction of a connection.
const bufferSize = 256 << 10

// segment is the data of one write, or the error that ends the stream.
type segment struct {
	data []byte
	err  error
	due  time.Time
}

// conn is one end of a connection.
type conn struct {
	machine *Machine
	address address
	peer    *conn
	// changed wakes this end's readers and the other end's writers.
	changed       signal
	inbound       []segment
	inboundBytes  int
	isClosed      bool
	isReset       bool
	readDeadline  time.Time
	writeDeadline time.Time
	// sentAt is when the link finishes sending this end's writes.
	sentAt time.Time
}

func newConn(machine *Machine, port string) *conn {
	c := &conn{machine: machine, address: address(net.JoinHostPort(machine.name, port))}
	c.changed.L = &machine.world.mutex
	machine.world.conns = append(machine.world.conns, c)
	return c
}

func (c *conn) Read(buffer []byte) (int, error) {
	world := c.machine.world
	world.mutex.Lock()
	defer world.mutex.Unlock()
	for {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case hasExpired(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(c.inbound) == 0 || !c.canReceive():
			c.changed.waitUntil(c.readDeadline)
		case !hasExpired(c.inbound[0].due):
			c.changed.waitUntil(c.readDeadline, c.inbound[0].due)
		case c.inbound[0].err != nil:
			return 0, c.inbound[0].err
		default:
			return c.dequeue(buffer), nil
		}
	}
}

func (c *conn) Write(data []byte) (int, error) {
	world := c.machine.world
	world.mutex.Lock()
	defer world.mutex.Unlock()
	for written := 0; ; {
		switch {
		case c.isClosed:
			return written, net.ErrClosed
		case hasExpired(c.writeDeadline):
			return written, os.ErrDeadlineExceeded
		case c.isReset && c.canReceive() && hasExpired(c.inbound[0].due):
			return written, syscall.ECONNRESET
		case c.isReset || written == len(data):
			// As in TCP, writes fail no earlier than reads. gRPC's client busy-loops in between.
			return len(data), nil
		case c.peer.isClosed && !c.peer.machine.isPoweredOff && !world.blocked[route{c.machine, c.peer.machine}]:
			c.reset()
			return len(data), nil
		case c.machine.isPaused || c.peer.inboundBytes == bufferSize:
			c.peer.changed.waitUntil(c.writeDeadline)
		default:
			end := min(len(data), written+bufferSize-c.peer.inboundBytes)
			c.peer.enqueue(segment{data: bytes.Clone(data[written:end]), due: c.drawDueTime().Add(c.reserveLink(end - written))})
			written = end
		}
	}
}

func (c *conn) canReceive() bool {
	return !c.machine.isPaused && !c.machine.world.blocked[route{c.peer.machine, c.machine}]
}

func (c *conn) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.closeLocked()
	return nil
}

func (c *conn) closeLocked() {
	if !c.isClosed {
		c.isClosed = true
		c.changed.Broadcast()
		c.peer.enqueue(segment{err: io.EOF, due: c.drawDueTime()})
	}
}

// reset discards the unread data, and fails this end's reads and writes.
func (c *conn) reset() {
	c.inbound, c.inboundBytes, c.isReset = nil, 0, true
	c.enqueue(segment{err: syscall.ECONNRESET, due: c.drawDueTime()})
}

func (c *conn) enqueue(incoming segment) {
	c.inbound = append(c.inbound, incoming)
	c.inboundBytes += len(incoming.data)
	c.changed.Broadcast()
}

func (c *conn) dequeue(buffer []byte) int {
	first := &c.inbound[0]
	count := copy(buffer, first.data)
	if first.data = first.data[count:]; len(first.data) == 0 {
		c.inbound = c.inbound[1:]
	}
	c.inboundBytes -= count
	c.changed.Broadcast()
	return count
}

func (c *conn) drawDueTime() time.Time {
	return time.Now().Add(c.machine.world.drawDelay(c.machine.world.latency) + c.machine.link.Delay)
}

// reserveLink returns the time until byteCount further bytes are sent.
func (c *conn) reserveLink(byteCount int) time.Duration {
	rate, destinations := c.machine.link.BytesPerSecond, c.machine.link.Destinations
	if rate == 0 || destinations != nil && !slices.Contains(destinations, c.peer.machine) {
		return 0
	}
	delay := max(time.Until(c.sentAt), 0) + time.Duration(byteCount)*time.Second/time.Duration(rate)
	c.sentAt = time.Now().Add(delay)
	return delay
}

func (c *conn) LocalAddr() net.Addr { return c.address }

func (c *conn) RemoteAddr() net.Addr { return c.peer.address }

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.readDeadline = deadline
	c.changed.Broadcast()
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.writeDeadline = deadline
	c.peer.changed.Broadcast()
	return nil
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }
