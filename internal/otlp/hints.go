package otlp

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/prefetch"
)

// lookaheadSpans is the number of spans whose templates are loaded into the CPU's cache together.
const lookaheadSpans = 16

// spanHints has the indexes in Dictionary.hints of the last two templates for a span's name and size, and of the last
// one for its name.
type spanHints [3]uint32

func locateHints(span []byte) spanHints {
	nameHash := xxh3.Hash(guessName(span))
	first := uint32((nameHash + uint64(len(span))) * goldenRatio >> (64 - hintBits))
	return spanHints{first, first ^ 1, uint32(nameHash >> (64 - hintBits))}
}

func (d *Dictionary) setHints(hints spanHints, matched *spanTemplate) {
	if replaced := d.hints[hints[0]].Swap(matched); replaced != nil && replaced != matched {
		d.hints[hints[1]].Store(replaced)
	}
	d.hints[hints[2]].Store(matched)
}

// hintReader reads the spans of a ScopeSpans ahead of the scan. A template is three dependent loads away from its span,
// and thousands are in use, so one span at a time would mostly wait for memory.
type hintReader struct {
	spans       fieldReader
	hints       [lookaheadSpans]spanHints
	next, count int
}

// readHints returns the hints of the next span.
func (r *hintReader) readHints(dictionary *Dictionary) spanHints {
	if r.next == r.count {
		r.prefetchTemplates(dictionary)
	}
	r.next++
	return r.hints[r.next-1]
}

func (r *hintReader) prefetchTemplates(dictionary *Dictionary) {
	for r.next, r.count = 0, 0; r.count < lookaheadSpans && r.spans.findField(tagContainerChild); r.count++ {
		r.hints[r.count] = locateHints(r.spans.getValue())
	}
	var templates [lookaheadSpans]*spanTemplate
	for index := range r.count {
		templates[index] = dictionary.hints[r.hints[index][0]].Load()
	}
	for _, hinted := range templates[:r.count] {
		if hinted != nil {
			prefetch.LoadBytes(unsafe.Slice(hinted, 1), int(unsafe.Offsetof(hinted.terms)+unsafe.Sizeof(hinted.terms[0])))
		}
	}
	for _, hinted := range templates[:r.count] {
		if hinted != nil {
			hinted.matcher.Prefetch()
		}
	}
}

// guessName returns the name of a span that has not been validated. A wrong result only misses a hint.
func guessName(span []byte) []byte {
	const idsSize = 2*minFieldOverhead + traceIDSize + spanIDSize
	reader := fieldReader{data: span}
	if len(span) > 2*idsSize && span[0] == tagTraceID {
		if reader.end = idsSize; span[idsSize] == tagParentID && span[idsSize+1] == spanIDSize {
			reader.end += minFieldOverhead + spanIDSize
		}
	} else if len(span) > 2*idsSize {
		if name := findTrailingName(span[:len(span)-idsSize]); name != nil {
			return name
		}
	}
	if !reader.findField(tagSpanName) {
		return nil
	}
	return reader.getValue()
}

// findTrailingName searches fields, a span of pdata without its trace and span IDs, from the end: there come the
// parent ID, the flags and the name.
func findTrailingName(fields []byte) []byte {
	const parentFieldSize, flagsFieldSize, lowBits = minFieldOverhead + spanIDSize, 6, 0x0101010101010101
	end := len(fields) - minFieldOverhead
	if binary.LittleEndian.Uint16(fields[len(fields)-parentFieldSize:]) == tagParentID|spanIDSize<<8 {
		end = len(fields) - parentFieldSize
	}
	if binary.LittleEndian.Uint16(fields[end-flagsFieldSize:]) == tagSpanFlags|0x80|tagSpanFlags>>7<<8 {
		end -= flagsFieldSize
	}
	// Each iteration looks for the tag, followed by the right length, at the positions of eight name sizes.
	for size := 0; size < 0x80 && end-size >= 9; size += 8 {
		window := (*[9]byte)(fields[end-size-9:])
		difference := (binary.BigEndian.Uint64(window[:]) ^ tagSpanName*lowBits) |
			(binary.BigEndian.Uint64(window[1:]) ^ (0x0706050403020100 + uint64(size)*lowBits))
		if isZero := (difference - lowBits) &^ difference & (0x80 * lowBits); isZero != 0 {
			return fields[end-size-bits.TrailingZeros64(isZero)/8 : end]
		}
	}
	return nil
}
