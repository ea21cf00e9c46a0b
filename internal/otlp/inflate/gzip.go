// Package inflate decompresses gzip data (RFC 1951 and RFC 1952) from one buffer into another.
//
// Inflation is a node's most costly step for gzip clients. With the whole input and output in memory, a decoder needs
// no sliding window, no reader interface and no resumable state, which makes it several times faster than the
// streaming libraries (journal/gzip-decoder.md). Both its portable and its amd64 path are fuzzed against compress/gzip.
package inflate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

const (
	gzipMagic   = "\x1f\x8b\x08"
	headerSize  = 10
	trailerSize = 8

	headerChecksumFlag = 1 << 1
	extraFlag          = 1 << 2
	nameFlag           = 1 << 3
	commentFlag        = 1 << 4
)

var (
	errHeader   = errors.New("invalid gzip header")
	errChecksum = errors.New("invalid gzip checksum")
	errCorrupt  = errors.New("corrupt DEFLATE data")
)

// Decoder holds the decoding tables. The zero value is ready. It is not safe for concurrent use.
type Decoder struct {
	literals, distances huffmanTable
	builder             tableBuilder
	lanes               laneState
	// hasFixedCodes is true if the tables hold the fixed codes.
	hasFixedCodes bool
}

// DecodeGzip decompresses all members of input into output and returns the size. It may overwrite all of output. If
// that is too short, it returns io.ErrShortBuffer.
func (d *Decoder) DecodeGzip(output, input []byte) (size int, err error) {
	for {
		var member stream
		if member.input, err = skipHeader(input); err != nil {
			return 0, err
		}
		member.output = output[size:]
		if err := d.decodeBlocks(&member); member.isTruncated() {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		trailer, err := member.readBytes(trailerSize)
		if err != nil {
			return 0, err
		}
		if binary.LittleEndian.Uint32(trailer) != crc32.ChecksumIEEE(member.output[:member.outputSize]) ||
			binary.LittleEndian.Uint32(trailer[4:]) != uint32(member.outputSize) {
			return 0, errChecksum
		}
		size += member.outputSize
		if input = member.input[member.inputOffset:]; len(input) == 0 {
			return size, nil
		}
	}
}

// skipHeader returns what follows the header of a member.
func skipHeader(member []byte) ([]byte, error) {
	if len(member) < headerSize || !bytes.HasPrefix(member, []byte(gzipMagic)) {
		return nil, errHeader
	}
	flags, rest := member[len(gzipMagic)], member[headerSize:]
	if flags&extraFlag != 0 {
		if len(rest) < 2 || len(rest) < 2+int(binary.LittleEndian.Uint16(rest)) {
			return nil, errHeader
		}
		rest = rest[2+int(binary.LittleEndian.Uint16(rest)):]
	}
	for _, stringFlag := range []byte{nameFlag, commentFlag} {
		if flags&stringFlag != 0 {
			_, rest, _ = bytes.Cut(rest, []byte{0})
		}
	}
	if flags&headerChecksumFlag == 0 {
		return rest, nil
	}
	if len(rest) < 2 || binary.LittleEndian.Uint16(rest) != uint16(crc32.ChecksumIEEE(member[:len(member)-len(rest)])) {
		return nil, errHeader
	}
	return rest[2:], nil
}
