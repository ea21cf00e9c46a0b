package host

import (
	"errors"
	"net"
	"os"

	"flowdedup/internal/platform/bufferpool"
)

// maxRecordSize is the largest plaintext of a TLS record.
const maxRecordSize = 16 << 10

// polledConn is a connection of a ReadBatcher. After serveInput, the batcher's workers read it.
type polledConn struct {
	tcpConn
	socket polledSocket

	handler InputHandler
	// decrypter is the TLS connection above this one, or nil. Its calls of Read get ciphertext.
	decrypter  net.Conn
	ciphertext []byte
	result     chan error
}

func (c *polledConn) Read(buffer []byte) (int, error) {
	if c.handler == nil {
		count, err := c.tcpConn.Read(buffer)
		c.socket.countRead(count)
		return count, err
	}
	if len(c.ciphertext) == 0 {
		return 0, os.ErrDeadlineExceeded // crypto/tls resumes a record after a timeout.
	}
	count := copy(buffer, c.ciphertext)
	c.ciphertext = c.ciphertext[count:]
	return count, nil
}

// serveInput implements EventConn.ServeInput. top is c, or a TLS connection above it.
func (c *polledConn) serveInput(top net.Conn, handler InputHandler) error {
	c.handler, c.result = handler, make(chan error, 1)
	if top != net.Conn(c) {
		c.decrypter = top
	}
	c.socket.startServing(c)
	return <-c.result
}

// readInput is the task of a worker. It makes one system call, so that the connections take turns.
func (c *polledConn) readInput() {
	buffer := bufferpool.Get(maxReadSize)
	defer bufferpool.Put(buffer)
	input, plaintext := buffer[maxRecordSize:], buffer[:maxRecordSize]
	count, readError := c.tryRead(input)
	c.socket.countRead(count)
	err := c.passPlaintext(input[:count], plaintext)
	if err == nil {
		err = readError
	}
	if err != nil {
		c.result <- err
	}
	c.socket.endRead(count, count == len(input), err != nil)
}

// passPlaintext also passes the records that the TLS handshake has read ahead.
func (c *polledConn) passPlaintext(input, buffer []byte) (err error) {
	if c.decrypter == nil {
		return c.handler.HandleInput(input)
	}
	c.ciphertext = input
	for err == nil {
		_, err = passInput(c.decrypter, buffer, c.handler)
	}
	c.ciphertext = nil
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}
