package security

import (
	"cmp"
	"io"
	"net"
	"sync"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// recordSize is the largest plaintext of a TLS record.
	recordSize = 16 << 10
	// batchSize bounds the ciphertext of one system call. journal/security.md compares other sizes.
	batchSize = 64 << 10
)

// WriteBuffers sends parts in full TLS records and few system calls. crypto/tls alone starts a record for each part,
// and makes a system call for each record.
func (c *peerConn) WriteBuffers(parts net.Buffers) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size <= recordSize {
		return writeRecords(c.Conn, parts)
	}
	c.socket.beginBatch()
	return cmp.Or(writeRecords(c.Conn, parts), c.socket.endBatch())
}

// writeRecords writes parts in multiples of recordSize, except for the last write. It copies only the bytes of
// records that no single part fills.
func writeRecords(writer io.Writer, parts net.Buffers) (err error) {
	record := bufferpool.Get(recordSize)
	defer bufferpool.Put(record)
	filledSize := 0
	for _, part := range parts {
		for len(part) > 0 && err == nil {
			if wholeSize := len(part) - len(part)%recordSize; filledSize == 0 && wholeSize > 0 {
				_, err = writer.Write(part[:wholeSize])
				part = part[wholeSize:]
				continue
			}
			count := copy(record[filledSize:], part)
			if part, filledSize = part[count:], (filledSize+count)%recordSize; filledSize == 0 {
				_, err = writer.Write(record)
			}
		}
	}
	if err == nil && filledSize > 0 {
		_, err = writer.Write(record[:filledSize])
	}
	return err
}

// recordBatcher is the socket below a TLS connection. It combines the writes between beginBatch and endBatch, and
// holds no buffer otherwise.
type recordBatcher struct {
	net.Conn
	// mutex is needed because crypto/tls also writes from Read: alerts and key updates.
	mutex sync.Mutex
	batch []byte
}

func (b *recordBatcher) beginBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batch = bufferpool.Get(batchSize)[:0]
}

func (b *recordBatcher) endBatch() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err := b.flushBatch()
	bufferpool.Put(b.batch)
	b.batch = nil
	return err
}

func (b *recordBatcher) Write(record []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.batch == nil {
		return b.Conn.Write(record)
	}
	if len(b.batch)+len(record) > cap(b.batch) {
		if err := b.flushBatch(); err != nil {
			return 0, err
		}
	}
	b.batch = append(b.batch, record...)
	return len(record), nil
}

func (b *recordBatcher) flushBatch() error {
	_, err := b.Conn.Write(b.batch)
	b.batch = b.batch[:0]
	return err
}
