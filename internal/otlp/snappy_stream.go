package otlp

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/klauspost/compress/s2"
)

// A chunk of snappy's framed format is its type (1), its size (3) and its content. The content of a data chunk starts
// with the masked checksum of its decoded bytes.
const (
	snappyStreamHeader = "\xff\x06\x00\x00sNaPpY"
	// s2StreamHeader starts a stream of snappy's superset S2, which logged payloads may have after their first stream.
	s2StreamHeader = "\xff\x06\x00\x00S2sTwO"

	snappyCompressedChunk     = 0x00
	snappyUncompressedChunk   = 0x01
	snappyFirstSkippableChunk = 0x80
	snappyHeaderChunk         = 0xff

	snappyChunkHeaderSize = 4
	snappyChecksumSize    = 4
	snappyChecksumOffset  = 0xa282ead8
	maxSnappyBlockSize    = 64 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// decodeSnappyStream decodes each chunk from payload directly into output. The library's reader copies the bytes before
// and after decoding them (journal/template-log.md).
func decodeSnappyStream(output, payload []byte) (size int, err error) {
	for len(payload) > 0 {
		if len(payload) < snappyChunkHeaderSize {
			return 0, s2.ErrCorrupt
		}
		end := snappyChunkHeaderSize + int(binary.LittleEndian.Uint32(payload)>>8)
		if end > len(payload) {
			return 0, s2.ErrCorrupt
		}
		switch chunk := payload[:end]; {
		case chunk[0] == snappyCompressedChunk, chunk[0] == snappyUncompressedChunk:
			count, err := decodeSnappyChunk(output[size:], chunk)
			if err != nil {
				return 0, err
			}
			size += count
		case chunk[0] < snappyFirstSkippableChunk:
			return 0, s2.ErrUnsupported
		case chunk[0] == snappyHeaderChunk && string(chunk) != snappyStreamHeader && string(chunk) != s2StreamHeader:
			return 0, s2.ErrCorrupt
		}
		payload = payload[end:]
	}
	return size, nil
}

// decodeSnappyChunk returns the decoded size of a data chunk, or io.ErrShortBuffer if that exceeds len(output).
func decodeSnappyChunk(output, chunk []byte) (size int, err error) {
	if len(chunk) < snappyChunkHeaderSize+snappyChecksumSize {
		return 0, s2.ErrCorrupt
	}
	data, isCompressed := chunk[snappyChunkHeaderSize+snappyChecksumSize:], chunk[0] == snappyCompressedChunk
	if size = len(data); isCompressed {
		size, err = s2.DecodedLen(data)
	}
	switch {
	case err != nil || size > maxSnappyBlockSize || len(data) > s2.MaxEncodedLen(maxSnappyBlockSize):
		return 0, s2.ErrCorrupt
	case size > len(output):
		return 0, io.ErrShortBuffer
	case isCompressed:
		if _, err := s2.Decode(output[:size:size], data); err != nil {
			return 0, err
		}
	default:
		copy(output, data)
	}
	checksum := bits.RotateLeft32(crc32.Checksum(output[:size], castagnoliTable), -15) + snappyChecksumOffset
	if checksum != binary.LittleEndian.Uint32(chunk[snappyChunkHeaderSize:]) {
		return 0, s2.ErrCRC
	}
	return size, nil
}
