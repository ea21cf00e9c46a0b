package upstream

import (
	"io"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

const snappyName = "snappy"

// gRPC has only a process-wide registry, which must not change after initialization.
func init() { encoding.RegisterCompressor(new(snappyCompressor)) }

// snappyCompressor implements encoding.Compressor with snappy's framed format.
type snappyCompressor struct{ writers sync.Pool }

// snappyWriter returns to its pool when it is closed.
type snappyWriter struct {
	*s2.Writer
	pool *sync.Pool
}

func (c *snappyCompressor) Name() string { return snappyName }

func (c *snappyCompressor) Compress(output io.Writer) (io.WriteCloser, error) {
	writer, isPooled := c.writers.Get().(*snappyWriter)
	if !isPooled {
		writer = &snappyWriter{s2.NewWriter(nil, s2.WriterSnappyCompat(), s2.WriterConcurrency(1)), &c.writers}
	}
	writer.Reset(output)
	return writer, nil
}

func (c *snappyCompressor) Decompress(input io.Reader) (io.Reader, error) {
	return s2.NewReader(input, s2.ReaderMaxBlockSize(64<<10)), nil
}

func (w *snappyWriter) Close() error {
	defer w.pool.Put(w)
	return w.Writer.Close()
}

// bytesCodec passes encoded messages through: a request is a mem.BufferSlice, and a response a *[]byte.
type bytesCodec struct{}

func (bytesCodec) Marshal(request any) (mem.BufferSlice, error) {
	return request.(mem.BufferSlice), nil
}

func (bytesCodec) Unmarshal(buffers mem.BufferSlice, response any) error {
	*response.(*[]byte) = buffers.Materialize()
	return nil
}

// Name is the subtype of the content-type header.
func (bytesCodec) Name() string { return "proto" }
