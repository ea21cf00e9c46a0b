package inflate

import (
	"encoding/binary"
	"io"
)

const (
	storedBlock = iota
	fixedBlock
	dynamicBlock
)

const fixedEndOfBlockBits = 7

// codeLengthOrder is the order in which a block header lists the code lengths of the code length alphabet.
const codeLengthOrder = "\x10\x11\x12\x00\x08\x07\x09\x06\x0a\x05\x0b\x04\x0c\x03\x0d\x02\x0e\x01\x0f"

// stream is the state of one DEFLATE stream.
//
// The bit buffer is refilled with 8-byte loads and no branch on its fill level. The loads never need to pass the
// end of input, because the 8-byte gzip trailer follows the last bit.
type stream struct {
	input, output []byte
	// inputOffset is the first byte that bitCount does not count.
	inputOffset, outputSize int
	// bitBuffer has the next bitCount input bits. Each bit above them is zero or the correct input bit.
	bitBuffer uint64
	bitCount  int
}

// refillBits tops the bit buffer up to at least 56 bits, except within the last 8 bytes of input. There, a truncated
// stream makes bitCount negative.
func refillBits(input []byte, offset int, buffer uint64, count int) (newOffset int, newBuffer uint64, newCount int) {
	if offset > len(input)-8 {
		return offset, buffer, count
	}
	return offset + (63-count)>>3, buffer | binary.LittleEndian.Uint64(input[offset:offset+8])<<(count&63), count | 56
}

func (s *stream) isTruncated() bool { return s.bitCount < 0 }

func (s *stream) peekBits(count int) int {
	s.inputOffset, s.bitBuffer, s.bitCount = refillBits(s.input, s.inputOffset, s.bitBuffer, s.bitCount)
	return int(s.bitBuffer & (1<<count - 1))
}

func (s *stream) skipBits(count int) {
	s.bitBuffer >>= count
	s.bitCount -= count
}

func (s *stream) readBits(count int) int {
	value := s.peekBits(count)
	s.skipBits(count)
	return value
}

// readBytes skips to the next byte boundary and returns count bytes.
func (s *stream) readBytes(count int) ([]byte, error) {
	start := s.inputOffset - s.bitCount/8
	if s.isTruncated() || start+count > len(s.input) {
		return nil, io.ErrUnexpectedEOF
	}
	s.inputOffset, s.bitBuffer, s.bitCount = start+count, 0, 0
	return s.input[start : start+count], nil
}

func (d *Decoder) decodeBlocks(s *stream) (err error) {
	for isLast := false; !isLast && err == nil && !s.isTruncated(); {
		isLast = s.readBits(1) == 1
		switch blockType := s.readBits(2); {
		case blockType == storedBlock:
			err = s.copyStoredBlock()
		case blockType == fixedBlock && s.peekBits(fixedEndOfBlockBits) == 0:
			// Some encoders end each stream with an empty block, which needs no tables.
			s.skipBits(fixedEndOfBlockBits)
		case blockType == fixedBlock && d.setFixedCodes():
			err = d.decodeSymbols(s)
		case blockType == dynamicBlock && d.readDynamicCodes(s):
			d.decodeInLanes(s)
			err = d.decodeSymbols(s)
		default:
			err = errCorrupt
		}
	}
	return err
}

func (s *stream) copyStoredBlock() error {
	header, err := s.readBytes(4)
	if err != nil {
		return err
	}
	size := binary.LittleEndian.Uint16(header)
	if size != ^binary.LittleEndian.Uint16(header[2:]) {
		return errCorrupt
	}
	data, err := s.readBytes(int(size))
	if len(data) > len(s.output)-s.outputSize {
		return io.ErrShortBuffer
	}
	s.outputSize += copy(s.output[s.outputSize:], data)
	return err
}

// setFixedCodes selects the codes of RFC 1951, section 3.2.6.
func (d *Decoder) setFixedCodes() bool {
	if d.hasFixedCodes {
		return true
	}
	var lengths [literalCodeCount + distanceCodeCount]uint8
	symbol := 0
	for _, group := range [...]struct{ end, length int }{{144, 8}, {256, 9}, {280, 7}, {288, 8}, {len(lengths), 5}} {
		for ; symbol < group.end; symbol++ {
			lengths[symbol] = uint8(group.length)
		}
	}
	d.hasFixedCodes = d.setCodes(lengths[:literalCodeCount], lengths[literalCodeCount:])
	return d.hasFixedCodes
}

func (d *Decoder) setCodes(literalLengths, distanceLengths []uint8) bool {
	return d.builder.buildTable(&d.literals, literalLengths, primaryBits, literalEntries) &&
		d.builder.buildTable(&d.distances, distanceLengths, primaryBits, distanceEntries)
}

// readDynamicCodes reads a block header (RFC 1951, section 3.2.7) and reports whether it is valid.
func (d *Decoder) readDynamicCodes(s *stream) bool {
	d.hasFixedCodes = false
	literalCount, distanceCount, codeLengthCount := 257+s.readBits(5), 1+s.readBits(5), 4+s.readBits(4)
	var headerLengths [len(codeLengthOrder)]uint8
	for index := range codeLengthCount {
		headerLengths[codeLengthOrder[index]] = uint8(s.readBits(3))
	}
	headerTable := &d.distances
	if literalCount > maxLengthSymbol+1 || distanceCount > maxDistanceSymbol+1 ||
		!d.builder.buildTable(headerTable, headerLengths[:], codeLengthBits, literalEntries) {
		return false
	}
	var storage [literalCodeCount + distanceCodeCount]uint8
	lengths := storage[:literalCount+distanceCount]
	return s.readCodeLengths(headerTable, lengths) && d.setCodes(lengths[:literalCount], lengths[literalCount:])
}

// readCodeLengths fills lengths, which is zero, and reports whether the input is valid.
func (s *stream) readCodeLengths(table *huffmanTable, lengths []uint8) bool {
	for index := 0; index < len(lengths); {
		decoded := table[s.peekBits(codeLengthBits)]
		buffer, count := s.bitBuffer>>decoded.getBitCount(), s.bitCount-int(decoded.getBitCount())
		// The fast path takes single lengths that are not the last.
		for ; decoded < 16<<valueShift && decoded.isLiteral() && count >= codeLengthBits && index+1 < len(lengths); index++ {
			lengths[index], decoded = decoded.getLiteral(), table[buffer%(1<<codeLengthBits)]
			buffer, count = buffer>>decoded.getBitCount(), count-int(decoded.getBitCount())
		}
		s.bitBuffer, s.bitCount = buffer, count
		length, repeatCount := decoded.getLiteral(), 1
		switch {
		case decoded.isInvalid(), length == 16 && index == 0:
			return false
		case length == 16:
			length, repeatCount = lengths[index-1], 3+s.readBits(2)
		case length == 17:
			length, repeatCount = 0, 3+s.readBits(3)
		case length == 18:
			length, repeatCount = 0, 11+s.readBits(7)
		}
		if index += repeatCount; index > len(lengths) {
			return false
		}
		for ; length != 0 && repeatCount > 0; repeatCount-- {
			lengths[index-repeatCount] = length
		}
	}
	return true
}
