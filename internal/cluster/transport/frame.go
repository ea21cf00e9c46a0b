package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/priority"
)

// A frame is a header, a body and an attachment. Integers are little-endian.
//
//	version (1) | status (1) | method ID (4) | call ID (8) | cluster ID (8) |
//	timeout in milliseconds, 0 for none (4) | body size (4) | attachment size (4)
const (
	protocolVersion = 4
	frameHeaderSize = 34
	readBufferSize  = 1024
	// bulkChunkSize is the most that a connection of BulkLane transfers without yielding to commits.
	bulkChunkSize = 512 << 10

	responseWriteTimeout = time.Minute
	// maxMessageSize bounds an encoded message together with its attachment.
	maxMessageSize = 1 << 30
)

const (
	statusOK    = 0
	statusError = 1 // the body is the text of the handler's error
	// statusAddressed marks a request whose call ID has frame.nodeHash in its upper half. Earlier releases ignore both.
	statusAddressed = 2
	nodeHashShift   = 32
)

type frame struct {
	// version is zero in a request until it is sent. A response has that of its request.
	version    byte
	status     byte
	method     uint32
	callID     uint64
	clusterID  uint64
	timeout    time.Duration
	body       []byte
	attachment Attachment
	// nodeHash names the node that a request is for, or is zero.
	nodeHash uint32
	// extraHoldTime, isCancellable and isAnonymous are those of the Method. They are not sent.
	extraHoldTime time.Duration
	isCancellable bool
	isAnonymous   bool
	// isBodyPooled is true if body comes from bufferpool.
	isBodyPooled bool
}

// setTimeout copies the remaining time of ctx to a request.
func (f *frame) setTimeout(ctx context.Context) {
	if deadline, ok := ctx.Deadline(); ok {
		f.timeout = max(time.Until(deadline), time.Millisecond)
	}
}

// getError returns the error that a response carries, or nil.
func (f *frame) getError() error {
	if f.status != statusOK {
		return errors.New(string(f.body))
	}
	return nil
}

func (f *frame) getAttachmentSize() int {
	size := 0
	for _, part := range f.attachment.Parts {
		size += len(part)
	}
	return size
}

func checkMessageSize(size int) error {
	if size > maxMessageSize {
		return fmt.Errorf("peer message of %d bytes exceeds the limit of %d", size, maxMessageSize)
	}
	return nil
}

// frameConn sends and receives frames. It supports one reader and concurrent writers.
type frameConn struct {
	conn   net.Conn
	reader *bufio.Reader
	fail   context.CancelCauseFunc
	// writeLock is a mutex that a writer can stop waiting for.
	writeLock chan struct{}
	// The holder of writeLock owns these fields. interruptWrite ends its write, and then sends to interruptions.
	header         [frameHeaderSize]byte
	inlineBuffers  [3][]byte
	writeDeadline  time.Time
	interruptWrite func()
	interruptions  chan struct{}
	// receivedBytes distinguishes a slow peer from an unreachable one.
	receivedBytes atomic.Int64
	// gate is nil except on BulkLane.
	gate atomic.Pointer[priority.Gate]
}

// newFrameConn closes conn when lifetime ends. fail must end lifetime.
func newFrameConn(lifetime context.Context, fail context.CancelCauseFunc, conn net.Conn) *frameConn {
	context.AfterFunc(lifetime, func() { _ = conn.Close() })
	c := &frameConn{conn: conn, fail: fail, writeLock: make(chan struct{}, 1), interruptions: make(chan struct{})}
	c.interruptWrite = func() {
		_ = conn.SetWriteDeadline(time.Unix(1, 0))
		c.interruptions <- struct{}{}
	}
	c.reader = bufio.NewReaderSize(c, readBufferSize)
	return c
}

func (c *frameConn) Read(buffer []byte) (int, error) {
	if gate := c.gate.Load(); gate != nil && len(buffer) > bulkChunkSize {
		gate.YieldToCommits()
		buffer = buffer[:bulkChunkSize]
	}
	count, err := c.conn.Read(buffer)
	c.receivedBytes.Add(int64(count))
	return count, err
}

func (c *frameConn) readFrame() (*frame, error) {
	header, err := c.reader.Peek(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	if header[0] < earlierProtocolVersion || header[0] > protocolVersion {
		return nil, fmt.Errorf("%w %d: this build supports versions %d to %d",
			errProtocolVersion, header[0], earlierProtocolVersion, protocolVersion)
	}
	incoming := &frame{
		version:   header[0],
		status:    header[1],
		method:    binary.LittleEndian.Uint32(header[2:]),
		callID:    binary.LittleEndian.Uint64(header[6:]),
		clusterID: binary.LittleEndian.Uint64(header[14:]),
		timeout:   time.Duration(binary.LittleEndian.Uint32(header[22:])) * time.Millisecond,
	}
	if incoming.status == statusAddressed {
		incoming.nodeHash = uint32(incoming.callID >> nodeHashShift)
	}
	bodySize := int(binary.LittleEndian.Uint32(header[26:]))
	attachmentSize := int(binary.LittleEndian.Uint32(header[30:]))
	if err := checkMessageSize(bodySize + attachmentSize); err != nil {
		return nil, err
	}
	_, _ = c.reader.Discard(frameHeaderSize) // Peek has buffered these bytes.
	incoming.isBodyPooled = true
	if incoming.body, err = c.readBytes(bodySize); err != nil {
		return nil, err
	}
	incoming.attachment.Data, err = c.readBytes(attachmentSize)
	return incoming, err
}

func (c *frameConn) readBytes(size int) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	data := bufferpool.Get(size)
	_, err := io.ReadFull(c.reader, data)
	return data, err
}

// writeFrame does not reference outgoing after it returns. It closes the connection if the write
// fails or ctx interrupts it, because the peer cannot resynchronize after a partial frame.
func (c *frameConn) writeFrame(ctx context.Context, outgoing *frame) error {
	if err := checkMessageSize(len(outgoing.body) + outgoing.getAttachmentSize()); err != nil {
		return err
	}
	select {
	case c.writeLock <- struct{}{}:
		defer func() { <-c.writeLock }()
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, c.interruptWrite)
	err := c.writeLocked(outgoing)
	if !stop() {
		<-c.interruptions
		_ = c.conn.SetWriteDeadline(time.Time{})
	}
	return err
}

// writeResponse is writeFrame for the accepting side. No caller waits for it, so only responseWriteTimeout and the end
// of the connection interrupt it.
func (c *frameConn) writeResponse(outgoing *frame) error {
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	if now := time.Now(); c.writeDeadline.Sub(now) < responseWriteTimeout {
		c.writeDeadline = now.Add(responseWriteTimeout + time.Second) // So the timer changes at most once a second.
		_ = c.conn.SetWriteDeadline(c.writeDeadline)
	}
	return c.writeLocked(outgoing)
}

func (c *frameConn) writeLocked(outgoing *frame) error {
	header := append(c.header[:0], outgoing.version, outgoing.status)
	header = binary.LittleEndian.AppendUint32(header, outgoing.method)
	header = binary.LittleEndian.AppendUint64(header, outgoing.callID)
	header = binary.LittleEndian.AppendUint64(header, outgoing.clusterID)
	header = binary.LittleEndian.AppendUint32(header, uint32(outgoing.timeout.Milliseconds()))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(outgoing.body)))
	header = binary.LittleEndian.AppendUint32(header, uint32(outgoing.getAttachmentSize()))
	defer clear(c.inlineBuffers[:])
	err := c.writeInChunks(append(append(c.inlineBuffers[:0], header, outgoing.body), outgoing.attachment.Parts...))
	if err != nil {
		c.fail(err)
	}
	return err
}

// writeInChunks modifies the elements of buffers, but not their bytes.
func (c *frameConn) writeInChunks(buffers net.Buffers) error {
	gate, start, chunkSize := c.gate.Load(), 0, 0
	for index, buffer := range buffers {
		for gate != nil && chunkSize+len(buffer) > bulkChunkSize {
			buffers[index], buffer = buffer[:bulkChunkSize-chunkSize], buffer[bulkChunkSize-chunkSize:]
			if err := writeBuffers(c.conn, buffers[start:index+1]); err != nil {
				return err
			}
			buffers[index], start, chunkSize = buffer, index, 0
			gate.YieldToCommits()
		}
		chunkSize += len(buffer)
	}
	return writeBuffers(c.conn, buffers[start:])
}

// writeBuffers prefers a WriteBuffers method of conn, because net.Buffers gathers only on a plain socket.
func writeBuffers(conn net.Conn, buffers net.Buffers) error {
	if writer, ok := conn.(interface{ WriteBuffers(net.Buffers) error }); ok {
		return writer.WriteBuffers(buffers)
	}
	_, err := buffers.WriteTo(conn)
	return err
}
