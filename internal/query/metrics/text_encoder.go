package metrics

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// The limits and the symbols of DEFLATE (RFC 1951).
const (
	minMatchLength    = 3
	maxMatchLength    = 257
	maxMatchDistance  = 32 << 10
	endOfBlockSymbol  = 256
	firstLengthSymbol = 257
	// finalFixedBlock is the header, of 3 bits, of the last block if that has the fixed Huffman codes.
	finalFixedBlock = 0b011
	gzipHeader      = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
)

// bitCode is the lowest size bits of value, the first one lowest.
type bitCode struct{ value, size uint32 }

// symbolCodes has the fixed code of each literal and length symbol, and lengthCodes that of each length with its extra
// bits.
var symbolCodes, lengthCodes = buildFixedCodes()

func buildFixedCodes() (symbols [288]bitCode, lengths [maxMatchLength + 1]bitCode) {
	for _, group := range [...]struct{ from, to, firstCode, size uint32 }{
		{0, 144, 0b0011_0000, 8}, {144, 256, 0b1_1001_0000, 9}, {256, 280, 0, 7}, {280, 288, 0b1100_0000, 8},
	} {
		for symbol := group.from; symbol < group.to; symbol++ {
			symbols[symbol] = bitCode{bits.Reverse32(group.firstCode+symbol-group.from) >> (32 - group.size), group.size}
		}
	}
	for offset := range uint32(len(lengths) - minMatchLength) {
		extraSize := uint32(max(bits.Len32(offset)-3, 0))
		code := symbols[firstLengthSymbol+4*extraSize+offset>>extraSize]
		lengths[minMatchLength+offset] = bitCode{code.value | offset%(1<<extraSize)<<code.size, code.size + extraSize}
	}
	return symbols, lengths
}

// phrase is text that recurs. end is the number of bytes in the stream up to its last occurrence, or zero.
type phrase struct {
	text []byte
	end  int
}

func newPhrase(text string) *phrase { return &phrase{text: []byte(text)} }

// textEncoder produces text, or a gzip stream of it. A line of a scrape is two phrases and a number, so its writer
// knows the repetitions. Searching for them would double the CPU time of a scrape (journal/traffic-numbers.md).
type textEncoder struct {
	isCompressed bool
	// text and compressed are the output since the last takeOutput, before which the text had takenSize bytes.
	text, compressed []byte
	takenSize        int
	checksum         uint32
	// pending has the pendingSize bits, fewer than 32, that follow compressed.
	pending     uint64
	pendingSize uint32
}

func newTextEncoder(isCompressed bool) textEncoder {
	return textEncoder{
		isCompressed: isCompressed, compressed: []byte(gzipHeader), pending: finalFixedBlock, pendingSize: 3,
	}
}

func (e *textEncoder) getSize() int { return e.takenSize + len(e.text) }

// appendCode takes up to 32 bits.
func (e *textEncoder) appendCode(code bitCode) {
	e.pending, e.pendingSize = e.pending|uint64(code.value)<<(e.pendingSize&31), e.pendingSize+code.size
	if e.pendingSize >= 32 {
		e.compressed = binary.LittleEndian.AppendUint32(e.compressed, uint32(e.pending))
		e.pending, e.pendingSize = e.pending>>32, e.pendingSize-32
	}
}

// encodeLiterals encodes e.text from the index start on, which the caller has appended.
func (e *textEncoder) encodeLiterals(start int) {
	if e.isCompressed {
		for _, literal := range e.text[start:] {
			e.appendCode(symbolCodes[literal])
		}
	}
}

func (e *textEncoder) appendText(text string) {
	start := len(e.text)
	e.text = append(e.text, text...)
	e.encodeLiterals(start)
}

func (e *textEncoder) appendPhrase(p *phrase) {
	start, previousEnd := len(e.text), p.end
	e.text = append(e.text, p.text...)
	p.end = e.getSize()
	if distance := p.end - previousEnd; e.isCompressed && previousEnd != 0 && distance <= maxMatchDistance {
		offset := uint32(distance - 1)
		extraSize := uint32(max(bits.Len32(offset)-2, 0))
		distanceCode := uint32(bits.Reverse8(uint8(2*extraSize+offset>>extraSize)))>>3 | offset%(1<<extraSize)<<5
		for len(e.text)-start >= minMatchLength {
			length := min(len(e.text)-start, maxMatchLength)
			code := lengthCodes[length]
			e.appendCode(bitCode{code.value | distanceCode<<code.size, code.size + 5 + extraSize})
			start += length
		}
	}
	e.encodeLiterals(start)
}

// capturePhrase sets p to e.text from the index start on.
func (e *textEncoder) capturePhrase(p *phrase, start int) {
	p.text, p.end = append(p.text[:0], e.text[start:]...), e.getSize()
}

// takeOutput moves the output so far to the end of output. isLast ends the stream.
func (e *textEncoder) takeOutput(output []byte, isLast bool) []byte {
	text := e.text
	e.takenSize, e.text = e.getSize(), e.text[:0]
	if !e.isCompressed {
		return append(output, text...)
	}
	e.checksum = crc32.Update(e.checksum, crc32.IEEETable, text)
	if isLast {
		e.appendCode(symbolCodes[endOfBlockSymbol])
		e.appendCode(bitCode{size: -e.pendingSize % 8})
		e.appendCode(bitCode{e.checksum, 32})
		e.appendCode(bitCode{uint32(e.takenSize), 32})
		e.compressed = append(e.compressed, binary.LittleEndian.AppendUint64(nil, e.pending)[:e.pendingSize/8]...)
	}
	output, e.compressed = append(output, e.compressed...), e.compressed[:0]
	return output
}
