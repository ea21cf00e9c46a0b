package host

import (
	"cmp"
	"errors"
	"os"

	"flowdedup/internal/platform/bufferpool"
)

// maxRecordSize is the largest plaintext of a TLS record.
const maxRecordSize = 16 << 10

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

// readInput is the task of a worker. It makes one system call, so that the connections take turns.
func (c *polledConn) readInput() {
	buffer := bufferpool.Get(MaxReadSize)
	defer bufferpool.Put(buffer)
	input, plaintext := buffer[maxRecordSize:], buffer[:maxRecordSize]
	input = input[:min(len(input), int(c.owner.readLimit.Load()))]
	count, readError := c.tryRead(input)
	isIncomplete, err := c.passPlaintext(input[:count], plaintext)
	err = cmp.Or(err, readError)
	if err != nil {
		c.result <- err
	}
	c.socket.endRead(readResult{count, count > 0 && count == len(input), isIncomplete, err != nil})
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
