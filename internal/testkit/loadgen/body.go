package loadgen

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// Values of Config.Compression. Except for compressionNone they are also the names of the encodings in OTLP.
const (
	compressionNone   = "none"
	compressionGzip   = "gzip"
	compressionZstd   = "zstd"
	compressionSnappy = "snappy"
)

// gzipLevel is the cheapest level whose output has about the size and the inflation cost of a real client's.
const gzipLevel = 2

type compressor interface {
	io.WriteCloser
	Reset(io.Writer)
}

// bodyBuffers holds the memory in which one request body is built.
type bodyBuffers struct {
	encoder    encoder
	compressed bytes.Buffer
}

// bodyBuilder encodes and compresses requests. It is safe for concurrent use.
type bodyBuilder struct {
	workload    *Workload
	buffers     sync.Pool // of *bodyBuffers
	compressors sync.Pool // of compressor
}

func (b *bodyBuilder) acquireBuffers() *bodyBuffers {
	if buffers, isPooled := b.buffers.Get().(*bodyBuffers); isPooled {
		return buffers
	}
	return &bodyBuffers{encoder: encoder{workload: b.workload}}
}

// buildBody returns request in the configured encoding and compression. release lets another call reuse its memory.
func (b *bodyBuilder) buildBody(request *Request) (body []byte, release func(), err error) {
	buffers := b.acquireBuffers()
	body, err = b.encodeBody(request, buffers)
	if b.workload.config.Compression == compressionNone {
		return body, func() { b.buffers.Put(buffers) }, err
	}
	// The buffers are several times larger than a compressed body, and those of a failed request are not released.
	defer b.buffers.Put(buffers)
	return bytes.Clone(body), func() {}, err
}

// encodeBody is buildBody with a result that may point into buffers.
func (b *bodyBuilder) encodeBody(request *Request, buffers *bodyBuffers) ([]byte, error) {
	config := &b.workload.config
	body := buffers.encoder.encodeRequest(request)
	if config.Protocol == ProtocolJSON {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
		if err != nil {
			return nil, err
		}
		if body, err = new(ptrace.JSONMarshaler).MarshalTraces(traces); err != nil {
			return nil, err
		}
	}
	switch {
	case config.Compression == compressionNone:
		return body, nil
	case config.Compression == compressionSnappy && config.Protocol != ProtocolGRPC:
		// The encoding "snappy" is the block format in HTTP and the framed format in gRPC.
		return s2.EncodeSnappy(nil, body), nil
	default:
		buffers.compressed.Reset()
		err := b.compressBody(&buffers.compressed, body)
		return buffers.compressed.Bytes(), err
	}
}

func (b *bodyBuilder) compressBody(output io.Writer, body []byte) (err error) {
	writer, isPooled := b.compressors.Get().(compressor)
	if !isPooled {
		if writer, err = newCompressor(b.workload.config.Compression); err != nil {
			return err
		}
	}
	defer b.compressors.Put(writer)
	writer.Reset(output)
	if _, err := writer.Write(body); err != nil {
		return err
	}
	return writer.Close()
}

func newCompressor(compression string) (compressor, error) {
	switch compression {
	case compressionGzip:
		return gzip.NewWriterLevel(nil, gzipLevel)
	case compressionZstd:
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	case compressionSnappy:
		return s2.NewWriter(nil, s2.WriterSnappyCompat(), s2.WriterConcurrency(1)), nil
	default:
		return nil, fmt.Errorf("compression is %q, expected none, gzip, zstd or snappy", compression)
	}
}
