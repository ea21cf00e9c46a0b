package host

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount is IOV_MAX.
const maxVectorCount = 1024

// socket is the part of a TCP connection that transfers no data.
type socket interface {
	io.Closer
	CloseWrite() error
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// readinessWaiter calls a function whenever the socket may be ready, until it returns true. See syscall.RawConn.
type readinessWaiter interface {
	Control(action func(descriptor uintptr)) error
	Read(tryRead func(descriptor uintptr) bool) error
	Write(tryWrite func(descriptor uintptr) bool) error
}

// tcpConn is a net.Conn that makes its system calls without telling the scheduler. They cannot block, and each
// would otherwise wake the runtime's monitor thread (journal/read-batching.md).
type tcpConn struct {
	socket
	waiter         readinessWaiter
	reader, writer transfer
	// queue, unless nil, takes the writes.
	queue *writeQueue
}

// transfer is the state of a connection's current read or write. Keeping it there avoids allocations.
type transfer struct {
	mutex sync.Mutex
	// vectors are the remaining buffers. None is empty.
	vectors      []unix.Iovec
	inlineVector [1]unix.Iovec
	byteCount    int
	errno        syscall.Errno
	// mayWait is false if the transfer ends once the socket is not ready.
	mayWait     bool
	tryTransfer func(descriptor uintptr) bool
}

func wrapConnection(conn *net.TCPConn) net.Conn {
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	wrapped := new(tcpConn)
	wrapped.initialize(conn, raw)
	return wrapped
}

func (c *tcpConn) initialize(socket socket, waiter readinessWaiter) {
	c.socket, c.waiter = socket, waiter
	c.reader.tryTransfer, c.writer.tryTransfer = c.reader.tryRead, c.writer.tryWrite
}

// SetLinger is that of net.TCPConn. A connection of a ReadBatcher does not support it.
func (c *tcpConn) SetLinger(seconds int) error {
	if conn, isRuntimeConn := c.socket.(*net.TCPConn); isRuntimeConn {
		return conn.SetLinger(seconds)
	}
	return errors.ErrUnsupported
}

func (c *tcpConn) Read(buffer []byte) (int, error) { return c.readSocket(buffer, true) }

// tryRead returns 0 and nil if there is no input.
func (c *tcpConn) tryRead(buffer []byte) (int, error) { return c.readSocket(buffer, false) }

func (c *tcpConn) readSocket(buffer []byte, mayWait bool) (int, error) {
	count, err := c.reader.transferBuffers(c.waiter.Read, mayWait, buffer)
	return count, c.wrapError("read", err)
}

func (c *tcpConn) Write(data []byte) (int, error) {
	if c.queue != nil {
		return c.queue.Write(data)
	}
	return c.writeSocket(data, true)
}

func (c *tcpConn) writeSocket(data []byte, mayWait bool) (int, error) {
	count, err := c.writer.transferBuffers(c.waiter.Write, mayWait, data)
	return count, c.wrapError("write", err)
}

// attachQueue makes all later calls of Write return at once, including those that crypto/tls makes during a read.
func (c *tcpConn) attachQueue(queue *writeQueue) {
	c.queue = queue
	queue.tryWrite = func(data []byte) (int, error) { return c.writeSocket(data, false) }
	queue.writeAll = func(data []byte) (int, error) { return c.writeSocket(data, true) }
}

// WriteBuffers writes the concatenation of buffers without copying them.
func (c *tcpConn) WriteBuffers(buffers net.Buffers) error {
	_, err := c.writer.transferBuffers(c.waiter.Write, true, buffers...)
	return c.wrapError("write", err)
}

func (c *tcpConn) wrapError(operation string, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	if wrapped, ok := errors.AsType[*net.OpError](err); ok {
		err = wrapped.Err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (t *transfer) transferBuffers(
	repeatUntilDone func(func(uintptr) bool) error, mayWait bool, buffers ...[]byte,
) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.vectors, t.byteCount, t.errno, t.mayWait = t.inlineVector[:0], 0, 0, mayWait
	for _, buffer := range buffers {
		if len(buffer) > 0 {
			t.vectors = append(t.vectors, makeVector(buffer))
		}
	}
	if len(t.vectors) == 0 {
		return 0, nil
	}
	err := repeatUntilDone(t.tryTransfer)
	t.vectors, t.inlineVector[0].Base = nil, nil // An idle connection must not keep buffers alive.
	switch {
	case err != nil, t.errno == unix.EAGAIN:
	case t.errno != 0:
		err = t.errno
	case t.byteCount == 0: // Only a read can succeed without a byte.
		err = io.EOF
	}
	return t.byteCount, err
}

func makeVector(buffer []byte) unix.Iovec {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	return vector
}

func (t *transfer) tryRead(descriptor uintptr) bool {
	t.runSystemCall(unix.SYS_RECVMSG, descriptor, unix.MSG_DONTWAIT)
	return t.errno != unix.EAGAIN || !t.mayWait
}

func (t *transfer) tryWrite(descriptor uintptr) bool {
	for len(t.vectors) > 0 {
		count := t.runSystemCall(unix.SYS_SENDMSG, descriptor, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if t.errno != 0 {
			return t.errno != unix.EAGAIN || !t.mayWait
		}
		for len(t.vectors) > 0 && count >= int(t.vectors[0].Len) {
			count, t.vectors = count-int(t.vectors[0].Len), t.vectors[1:]
		}
		if count > 0 {
			t.vectors[0] = makeVector(unsafe.Slice(t.vectors[0].Base, t.vectors[0].Len)[count:])
		}
	}
	return true
}

// runSystemCall returns the number of bytes transferred, and sets errno.
func (t *transfer) runSystemCall(trap, descriptor, flags uintptr) int {
	message := unix.Msghdr{Iov: &t.vectors[0]}
	message.SetIovlen(min(len(t.vectors), maxVectorCount))
	for {
		count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&message)), flags)
		if t.errno = errno; errno == 0 {
			t.byteCount += int(count)
			return int(count)
		} else if errno != unix.EINTR {
			return 0
		}
	}
}
