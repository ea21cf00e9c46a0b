package host

import (
	"cmp"
	"errors"
	"os"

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
	result     chan error
}

func (c *polledConn) Read(buffer []byte) (int, error) {
	if c.handler == nil {
		return c.tcpConn.Read(buffer)
	}
	if len(c.ciphertext) == 0 {
		return 0, os.ErrDeadlineExceeded // crypto/tls resumes a record after a timeout.
	}
	count := copy(buffer, c.ciphertext)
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
		input = input[:min(len(input), int(c.owner.readLimit.Load()))]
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
