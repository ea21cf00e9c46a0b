package grpcserver

import "flowdedup/internal/platform/bufferpool"

const (
	// minReadSize is the buffer that an idle connection holds.
	minReadSize = 1 << 10
	maxReadSize = 128 << 10
	// maxReadGrowth bounds a buffer's size relative to the previous read, so that a stalled client holds little.
	maxReadGrowth = 128
)

// inputBuffer is a buffered reader whose buffer follows the amount of data that the peer has announced. Large
// messages take few system calls, and idle connections little memory.
type inputBuffer struct {
	readSocket func([]byte) (int, error)
	// expectedSize is the number of announced bytes that are not consumed yet. It is only a hint.
	expectedSize int
	buffer       []byte
	// buffer[start:end] is unread.
	start, end int
}

// readChunk returns between 1 and limit bytes, which are valid until the next read.
func (b *inputBuffer) readChunk(limit int) ([]byte, error) {
	for b.start == b.end {
		if err := b.fillBuffer(); err != nil {
			return nil, err
		}
	}
	chunk := b.buffer[b.start:min(b.start+limit, b.end)]
	b.start += len(chunk)
	b.expectedSize = max(b.expectedSize-len(chunk), 0)
	return chunk, nil
}

func (b *inputBuffer) fillBuffer() error {
	size := min(minReadSize+min(b.expectedSize, b.end*maxReadGrowth), maxReadSize)
	if size > cap(b.buffer) || size <= cap(b.buffer)/2 {
		bufferpool.Put(b.buffer)
		b.buffer = bufferpool.Get(size)
		b.buffer = b.buffer[:cap(b.buffer)]
	}
	count, err := b.readSocket(b.buffer)
	if b.start, b.end = 0, count; count > 0 {
		return nil // an error recurs on the next read
	}
	return err
}

// Read implements io.Reader.
func (b *inputBuffer) Read(output []byte) (int, error) {
	chunk, err := b.readChunk(len(output))
	return copy(output, chunk), err
}

func (b *inputBuffer) discardBytes(count int) error {
	b.expectedSize = max(b.expectedSize, count)
	for count > 0 {
		chunk, err := b.readChunk(count)
		if err != nil {
			return err
		}
		count -= len(chunk)
	}
	return nil
}
