package columns

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Compression is that of a block, which is empty or has that byte, the content's size as a varint, and the data.
type Compression byte

// S2 takes a quarter of Zstd's time to compress literals, and leaves 1.5 times as many bytes.
const (
	uncompressed Compression = iota
	S2
	Zstd
)

const (
	// Below minZstdSize, building and reading its tables takes longer than all other work on a record.
	minZstdSize    = 1 << 10
	zstdWindowSize = 128 << 10
	// zstdPadding lets the decoder copy whole words.
	zstdPadding = 64
)

// Only an option can make the constructors fail.
var (
	// zstdEncoders pools *zstdEncoder.
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(zstdWindowSize), zstd.WithLowerEncoderMem(true),
			zstd.WithAllLitEntropyCompression(true))
		return &zstdEncoder{Encoder: encoder}
	}}
	zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true),
		zstd.WithDecoderMaxWindow(zstdWindowSize))
)

// zstdEncoder is used as a stream. EncodeAll creates a channel, which a pool must not move between synctest bubbles.
type zstdEncoder struct {
	*zstd.Encoder
	output bytes.Buffer
}

func appendZstd(output, content []byte) []byte {
	encoder := zstdEncoders.Get().(*zstdEncoder)
	defer zstdEncoders.Put(encoder)
	encoder.output = *bytes.NewBuffer(output)
	encoder.Reset(&encoder.output)
	_, _ = encoder.Write(content) // A bytes.Buffer does not fail.
	_ = encoder.Close()
	output, encoder.output = encoder.output.Bytes(), bytes.Buffer{}
	return output
}

// appendBlock compresses content, unless that would not make it smaller.
func appendBlock(output, content []byte, compression Compression) []byte {
	if len(content) == 0 {
		return output
	}
	if len(content) < minZstdSize {
		compression = S2
	}
	start := len(output)
	output = binary.AppendUvarint(append(output, byte(compression)), uint64(len(content)))
	dataStart := len(output)
	if compression == Zstd {
		output = appendZstd(output, content)
	} else {
		output = slices.Grow(output, s2.MaxEncodedLen(len(content)))
		output = output[:dataStart+len(s2.Encode(output[dataStart:cap(output)], content))]
	}
	if len(output)-dataStart >= len(content) {
		output = append(output[:dataStart], content...)
		output[start] = byte(uncompressed)
	}
	return output
}

// expandBlock returns the content of block, which is part of either block or buffer.
func expandBlock(buffer *[]byte, block []byte, maxSize int) (content []byte, err error) {
	if len(block) == 0 {
		return nil, nil
	}
	size, prefixSize := binary.Uvarint(block[1:])
	if prefixSize <= 0 {
		return nil, errCorrupt
	}
	if size > uint64(maxSize) {
		return nil, fmt.Errorf("%w: a block has %d bytes, more than its request's %d", errCorrupt, size, maxSize)
	}
	content = block[1+prefixSize:]
	if len(content) > int(size) {
		return nil, errCorrupt
	}
	switch Compression(block[0]) {
	case uncompressed:
	case S2:
		content, err = decompressS2(buffer, content, int(size))
	case Zstd:
		content, err = decompressZstd(buffer, content, int(size))
	default:
		return nil, errCorrupt
	}
	if err == nil && len(content) != int(size) {
		return nil, errCorrupt
	}
	return content, err
}

func decompressS2(buffer *[]byte, compressed []byte, maxSize int) ([]byte, error) {
	size, err := s2.DecodedLen(compressed)
	if err != nil || size > maxSize {
		return nil, errCorrupt
	}
	*buffer = slices.Grow((*buffer)[:0], size)
	content, err := s2.Decode((*buffer)[:size], compressed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return content, nil
}

// decompressZstd always offers the decoder the same capacity, so that its result depends only on compressed and size.
func decompressZstd(buffer *[]byte, compressed []byte, size int) ([]byte, error) {
	*buffer = slices.Grow((*buffer)[:0], size+zstdPadding)
	content, err := zstdDecoder.DecodeAll(compressed, (*buffer)[:0:size+zstdPadding])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return content, nil
}
