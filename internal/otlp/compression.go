package otlp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"flowdedup/internal/otlp/inflate"
	"flowdedup/internal/platform/bufferpool"
)

// Compression identifies the compression of a payload. The values are stored in stream logs.
type Compression uint8

// The supported compressions. Snappy is both the framed format and the block format.
const (
	None Compression = iota
	Gzip
	Zstd
	Snappy
	// FieldLZ is what a node of format version 3 applied to an uncompressed request. Clients cannot send it.
	FieldLZ
	// Deflate is the zlib format. It is never logged.
	Deflate
	// Columns is a result of Scanner.ScanAndEncode, and Definitions one of Dictionary.EncodeDefinitions. Neither can be
	// decompressed into a request.
	Columns
	Definitions
)

// Payload is a request as it is logged.
type Payload struct {
	Compression Compression
	Data        []byte
	// Dictionary has the entries that Columns refer to.
	Dictionary *Dictionary
}

const (
	zstdMaxBlockSize = 128 << 10
	// typicalRatio sizes the first output buffer for a payload that declares no plausible size.
	typicalRatio = 8
	// maxPlausibleRatio bounds the memory that a payload obtains by merely declaring a size.
	maxPlausibleRatio = 64
	growthFactor      = 4
)

// Pools of decoders, which carry no state from one payload to the next.
var gzipDecoders, zstdDecoders sync.Pool

// String returns the name that the Content-Encoding and grpc-encoding headers use.
func (c Compression) String() string {
	if c > Deflate {
		return fmt.Sprintf("compression %d", uint8(c))
	}
	return [...]string{
		None: "identity", Gzip: "gzip", Zstd: "zstd", Snappy: "snappy", FieldLZ: "fieldlz", Deflate: "deflate",
	}[c]
}

// Allocator provides output buffers, and may refuse to in order to bound memory.
type Allocator interface {
	// Allocate returns a buffer of size bytes with arbitrary content. Its whole capacity is usable.
	Allocate(size int) ([]byte, error)
	// Free takes back a buffer from Allocate, with any length.
	Free(buffer []byte)
}

// PoolAllocator is the Allocator that never refuses.
type PoolAllocator struct{}

// Allocate implements Allocator.
func (PoolAllocator) Allocate(size int) ([]byte, error) { return bufferpool.Get(size), nil }

// Free implements Allocator.
func (PoolAllocator) Free(buffer []byte) { bufferpool.Put(buffer) }

// Decompress returns the request in payload, which is valid until release is called. With None it returns payload.
func Decompress(compression Compression, payload []byte) (request []byte, release func(), err error) {
	if compression == None {
		return payload, func() {}, nil
	}
	output, err := DecompressWithAllocator(compression, payload, PoolAllocator{})
	return output, func() { bufferpool.Put(output) }, err
}

// DecompressWithAllocator decompresses payload into a buffer from allocator, which the caller frees. compression is
// not None. It holds one buffer at a time, and returns ErrTooLarge rather than exceed MaxRequestSize.
func DecompressWithAllocator(compression Compression, payload []byte, allocator Allocator) ([]byte, error) {
	size := getDeclaredSize(compression, payload)
	if size <= 0 || size > maxPlausibleRatio*len(payload) {
		size = typicalRatio * len(payload)
	}
	for {
		buffer, err := allocator.Allocate(min(size, MaxRequestSize))
		if err != nil {
			return nil, err
		}
		size = min(cap(buffer), MaxRequestSize)
		outputSize, err := decodePayload(compression, buffer[:size:size], payload)
		if err == nil {
			return buffer[:outputSize], nil
		}
		allocator.Free(buffer)
		if !errors.Is(err, io.ErrShortBuffer) {
			return nil, fmt.Errorf("cannot decompress %s payload: %w", compression, err)
		}
		if size == MaxRequestSize {
			return nil, ErrTooLarge
		}
		size = max(size, 1) * growthFactor
	}
}

// getDeclaredSize returns the decompressed size that payload declares or implies, or zero. It is only a hint.
func getDeclaredSize(compression Compression, payload []byte) int {
	var header zstd.Header
	switch {
	case compression == Gzip && len(payload) >= 4:
		return int(binary.LittleEndian.Uint32(payload[len(payload)-4:]))
	case compression == Zstd && header.Decode(payload) == nil:
		if header.HasFCS {
			return int(header.FrameContentSize)
		}
		return min(countZstdBlocks(payload[header.HeaderSize:])*zstdMaxBlockSize, maxPlausibleRatio*len(payload))
	case compression == FieldLZ:
		return getFieldLZSize(payload)
	}
	return 0
}

// countZstdBlocks takes the blocks of a frame (RFC 8878, section 3.1.1.2). A streaming encoder declares no size.
func countZstdBlocks(blocks []byte) (count int) {
	const headerSize, runLengthType = 3, 1
	for isLast := false; !isLast && len(blocks) > headerSize; count++ {
		header := binary.LittleEndian.Uint32(blocks) % (1 << 24)
		size := int(header >> 3)
		if header>>1&3 == runLengthType {
			size = 1
		}
		isLast, blocks = header&1 != 0, blocks[min(headerSize+size, len(blocks)):]
	}
	return count
}

// decodePayload returns the decompressed size, or io.ErrShortBuffer if that exceeds len(output).
func decodePayload(compression Compression, output, payload []byte) (int, error) {
	switch {
	case compression == Gzip:
		return decodeGzip(output, payload)
	case compression == Deflate:
		return decodeZlib(output, payload)
	case compression == Zstd:
		return decodeZstd(output, payload)
	case compression == Snappy && bytes.HasPrefix(payload, []byte(snappyStreamHeader)):
		return decodeSnappyStream(output, payload)
	case compression == Snappy:
		return decodeSnappyBlock(output, payload)
	case compression == FieldLZ:
		return decodeFieldLZ(output, payload)
	}
	return 0, errors.ErrUnsupported
}

func decodeGzip(output, payload []byte) (int, error) {
	decoder, ok := gzipDecoders.Get().(*inflate.Decoder)
	if !ok {
		decoder = new(inflate.Decoder)
	}
	defer gzipDecoders.Put(decoder)
	return decoder.DecodeGzip(output, payload)
}

func decodeZlib(output, payload []byte) (int, error) {
	source := bytes.NewReader(payload)
	decoder, err := zlib.NewReader(source)
	if err != nil {
		return 0, err
	}
	size, err := readToEnd(output, decoder)
	if err == nil && source.Len() > 0 {
		return 0, fmt.Errorf("%d bytes follow the zlib stream", source.Len())
	}
	return size, err
}

func decodeZstd(output, payload []byte) (size int, err error) {
	decoder, ok := zstdDecoders.Get().(*zstd.Decoder)
	if !ok {
		decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		if err != nil {
			return 0, err
		}
	}
	defer zstdDecoders.Put(decoder)
	decoded, err := decoder.DecodeAll(payload, output[:0])
	// A block that does not fit in output can be reported as corrupt.
	isNearlyFull := len(decoded)+zstdMaxBlockSize > len(output)
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || err != nil && isNearlyFull || len(decoded) > len(output) {
		return 0, io.ErrShortBuffer
	}
	// DecodeAll may move its result to a new array. Otherwise source and destination are equal, and copy is free.
	return copy(output, decoded), err
}

func decodeSnappyBlock(output, payload []byte) (int, error) {
	if size, err := snappy.DecodedLen(payload); err == nil && size > len(output) {
		// No snappy element expands by more than 64/3.
		if size > maxPlausibleRatio*len(payload) {
			return 0, snappy.ErrCorrupt
		}
		return 0, io.ErrShortBuffer
	}
	decoded, err := snappy.Decode(output, payload)
	return len(decoded), err
}

// readToEnd reads all of source into output, or returns io.ErrShortBuffer.
func readToEnd(output []byte, source io.Reader) (size int, err error) {
	for err == nil {
		var count int
		if size < len(output) {
			count, err = source.Read(output[size:])
		} else if count, err = source.Read(make([]byte, 1)); count > 0 {
			return 0, io.ErrShortBuffer
		}
		size += count
	}
	if errors.Is(err, io.EOF) {
		return size, nil
	}
	return 0, err
}
