package inflate

import (
	"io"
	"slices"
)

// chunkSize is the unit in which matches are copied. A copy may write up to two chunks past the match.
const chunkSize = 16

// decodeSymbols decodes the literals and matches of one block.
func (d *Decoder) decodeSymbols(s *stream) error {
	for !s.isTruncated() {
		d.decodeCommonSymbols(s)
		decoded, length := s.readSymbol(&d.literals)
		switch {
		case decoded.isInvalid():
			return errCorrupt
		case decoded&exceptionFlag != 0:
			return nil
		case s.outputSize == len(s.output):
			return io.ErrShortBuffer
		case decoded.isLiteral():
			s.output[s.outputSize] = decoded.getLiteral()
			s.outputSize++
			continue
		}
		decoded, distance := s.readSymbol(&d.distances)
		source, end := s.outputSize-1-distance, s.outputSize+minMatchLength+length
		if decoded.isInvalid() || source < 0 {
			return errCorrupt
		}
		if end > len(s.output) {
			return io.ErrShortBuffer
		}
		for s.outputSize < end {
			s.outputSize += copy(s.output[s.outputSize:end], s.output[source:s.outputSize])
		}
	}
	return io.ErrUnexpectedEOF
}

func (s *stream) readSymbol(table *huffmanTable) (decoded entry, value int) {
	if decoded = table[s.peekBits(primaryBits)]; decoded&subtableFlag != 0 {
		decoded = table.getSubtable(decoded)[s.bitBuffer>>primaryBits%(1<<subtableBits)]
	}
	value = decoded.decodeValue(s.bitBuffer)
	s.skipBits(int(decoded.getBitCount()))
	return decoded, value
}

// decodeCommonSymbols is the fast path of decodeSymbols. It stops before a symbol that is near the end of either
// buffer, has a long code, is invalid, ends the block, or is a match at a distance below chunkSize. It makes no calls,
// so that its state stays in registers.
func (d *Decoder) decodeCommonSymbols(s *stream) {
	output, size := slices.Clip(s.output), s.outputSize
	decoded := d.literals[s.peekBits(primaryBits)]
	buffer, count := s.bitBuffer, s.bitCount
	for s.inputOffset <= len(s.input)-8 && size < len(output)-maxMatchLength-2*chunkSize {
		// A refill leaves 64 correct bits. An iteration consumes at most 44, so the next lookup need not wait for
		// the next refill.
		s.inputOffset, buffer, count = refillBits(s.input, s.inputOffset, buffer, count)
		if decoded.isLiteral() {
			literals := (*[4]byte)(output[size : size+4])
			literals[0], size = decoded.getLiteral(), size+1
			if decoded, buffer, count = d.skipSymbol(decoded, buffer, count); !decoded.isLiteral() {
				continue
			}
			literals[1], size = decoded.getLiteral(), size+1
			if decoded, buffer, count = d.skipSymbol(decoded, buffer, count); !decoded.isLiteral() {
				continue
			}
			literals[2], size = decoded.getLiteral(), size+1
			if decoded, buffer, count = d.skipSymbol(decoded, buffer, count); !decoded.isLiteral() {
				continue
			}
			literals[3], size = decoded.getLiteral(), size+1
			decoded, buffer, count = d.skipSymbol(decoded, buffer, count)
			continue
		}
		end, distanceBits := size+minMatchLength+decoded.decodeValue(buffer), buffer>>decoded.getBitCount()
		distanceEntry := d.distances[distanceBits%(1<<primaryBits)]
		distance := 1 + distanceEntry.decodeValue(distanceBits)
		if (decoded|distanceEntry)&exceptionFlag != 0 || distance < chunkSize || distance > size {
			break
		}
		decoded, buffer, count = d.skipSymbol(distanceEntry, distanceBits, count-int(decoded.getBitCount()))
		for ; size < end; size += 2 * chunkSize {
			source := (*[2 * chunkSize]byte)(output[size-distance : size-distance+2*chunkSize])
			target := (*[2 * chunkSize]byte)(output[size : size+2*chunkSize])
			*(*[chunkSize]byte)(target[:]) = [chunkSize]byte(source[:])
			*(*[chunkSize]byte)(target[chunkSize:]) = [chunkSize]byte(source[chunkSize:])
		}
		size = end
	}
	s.outputSize, s.bitBuffer, s.bitCount = size, buffer, count
}

// skipSymbol consumes the bits of decoded and looks up the next literal or length.
func (d *Decoder) skipSymbol(decoded entry, buffer uint64, count int) (next entry, newBuffer uint64, newCount int) {
	buffer >>= decoded.getBitCount()
	return d.literals[buffer%(1<<primaryBits)], buffer, count - int(decoded.getBitCount())
}
