package host

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"sync"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// maxRecordSize is the largest plaintext of a TLS record.
	maxRecordSize = 16 << 10
	// After maxTurnSize bytes, a connection waits behind the other ready ones. A usual request is read in one turn.
	maxTurnSize = 1 << 20
)

// polledConn is a connection of a ReadBatcher. After serveInput, the batcher's workers read it.
type polledConn struct {
	tcpConn
	socket polledSocket

	owner   *EventConn
	handler InputHandler
	// ciphertext is what Read returns to the TLS connection above this one.
	ciphertext []byte
	records    recordTracker
	result     chan error
	// blockingRead protects records until serveInput.
	blockingRead sync.Mutex
}

// recordTracker follows the boundaries of TLS records. A wrong one only changes the size of reads.
type recordTracker struct {
	// header is the content type (1), the version (2) and the size of the body (2).
	header [5]byte
	// offset is the number of consumed bytes of the current record.
	offset int
}

// consumeRecord returns the number of bytes of data that belong to the current record, and moves past them.
func (t *recordTracker) consumeRecord(data []byte) int {
	if t.offset < len(t.header) {
		copy(t.header[t.offset:], data)
	}
	// With an incomplete header, size is wrong but exceeds the end of data.
	size := len(t.header) + int(binary.BigEndian.Uint16(t.header[3:]))
	count := min(len(data), size-t.offset)
	t.offset = (t.offset + count) % size
	return count
}

func (c *polledConn) Read(buffer []byte) (int, error) {
	if c.handler == nil {
		c.blockingRead.Lock()
		defer c.blockingRead.Unlock()
		count, err := c.tcpConn.Read(buffer)
		for data := buffer[:count]; len(data) > 0; {
			data = data[c.records.consumeRecord(data):]
		}
		return count, err
	}
	if len(c.ciphertext) == 0 {
		return 0, os.ErrDeadlineExceeded // crypto/tls resumes a record after a timeout.
	}
	// If a read went past the end of a record, the buffer that crypto/tls keeps would grow from 18 to 56 KiB.
	count := c.records.consumeRecord(c.ciphertext[:min(len(buffer), len(c.ciphertext))])
	copy(buffer, c.ciphertext[:count])
	c.ciphertext = c.ciphertext[count:]
	return count, nil
}

func (c *polledConn) serveInput(owner *EventConn, handler InputHandler) error {
	c.owner, c.handler, c.result = owner, handler, make(chan error, 1)
	c.socket.startServing(c)
	return <-c.result
}

func (c *polledConn) resumeInput() {
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	c.socket.queueRead()
}

// readInput is the task of a worker.
func (c *polledConn) readInput() {
	buffer := bufferpool.Get(MaxReadSize)
	defer bufferpool.Put(buffer)
	var result readResult
	var err error
	for hasMore := true; hasMore; hasMore = result.isFull && result.size < maxTurnSize && err == nil {
		input, plaintext := buffer[maxRecordSize:], buffer[:maxRecordSize]
		input = input[:min(len(input), int(c.owner.getReadLimit()))]
		count, readError := c.tryRead(input)
		result.size, result.isFull = result.size+count, count > 0 && count == len(input)
		result.isIncomplete, err = c.passPlaintext(input[:count], plaintext)
		err = cmp.Or(err, readError)
	}
	result.hasFailed = err != nil
	if result.hasFailed {
		c.result <- err
	}
	c.socket.endRead(result)
	c.socket.poller.batcher.AfterRead(result.size)
}

// passPlaintext also passes the records that the TLS handshake has read ahead.
func (c *polledConn) passPlaintext(input, buffer []byte) (isIncomplete bool, err error) {
	if c.owner.conn == c.owner.socket {
		return c.handler.HandleInput(input)
	}
	c.ciphertext = input
	for err == nil {
		count, readError := c.owner.conn.Read(buffer)
		if count > 0 {
			isIncomplete, err = c.handler.HandleInput(buffer[:count])
		}
		err = cmp.Or(err, readError)
	}
	c.ciphertext = nil
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return isIncomplete, nil
	}
	return false, err
}
