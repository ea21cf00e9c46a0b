package otlp

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/prefetch"
)

const (
	hintSetBits = 14
	hintWays    = 4
	// lookaheadSpans is the number of spans whose hints are read together.
	lookaheadSpans = 64
	// prefetchDistance is the number of spans by which each load of a template's memory precedes the next.
	prefetchDistance = 2
)

// hintKey is a hash of a span's name and kind, and perhaps of its size.
type hintKey uint32

// spanHints has a span's key with its size, and the one without.
type spanHints [2]hintKey

func computeHints(span []byte) spanHints {
	nameHash := xxh3.Hash(guessNameAndKind(span))
	return spanHints{hintKey((nameHash + uint64(len(span))) * goldenRatio >> 32), hintKey(nameHash)}
}

// hintTable remembers the templates that spans with a key have matched. A lost update only loses a hint.
type hintTable struct {
	// An entry has the low half of a key above the ID of a template. The newest comes first in its set.
	sets      [1 << hintSetBits][hintWays]atomic.Uint32
	templates [maxEntryID + 1]atomic.Pointer[spanTemplate]
}

// findTemplate returns the first template of key from way on and the way after it, or nil.
func (t *hintTable) findTemplate(key hintKey, way int) (hinted *spanTemplate, nextWay int) {
	for set := &t.sets[key>>(32-hintSetBits)]; way < hintWays; way++ {
		if entry := set[way].Load(); entry>>16 == uint32(uint16(key)) {
			return t.templates[uint16(entry)].Load(), way + 1
		}
	}
	return nil, way
}

func (t *hintTable) addHint(key hintKey, matched *spanTemplate) {
	set, added := &t.sets[key>>(32-hintSetBits)], uint32(key)<<16|uint32(matched.id)
	t.templates[matched.id].Store(matched)
	for way, entry := 0, added; way < hintWays; way++ {
		if entry = set[way].Swap(entry); entry == added {
			return
		}
	}
}

// hintReader reads the spans of a ScopeSpans ahead of the scan. A template is three dependent loads away from its span,
// and thousands are in use, so one span at a time would mostly wait for memory.
type hintReader struct {
	spans fieldReader
	hints [lookaheadSpans]spanHints
	// templates has the first hinted template of each span, and is nil from count on.
	templates   [lookaheadSpans + 2*prefetchDistance]*spanTemplate
	next, count int
}

// readHints returns the hints of the next span. It spreads the prefetches over the spans, because a burst of them
// fills the processor's miss buffers and then overlaps with no work.
func (r *hintReader) readHints(table *hintTable) spanHints {
	if r.next == r.count {
		r.readSpans(table)
	}
	r.templates[r.next+2*prefetchDistance].prefetchFields()
	r.templates[r.next+prefetchDistance].prefetchMatcher()
	r.next++
	return r.hints[r.next-1]
}

func (r *hintReader) readSpans(table *hintTable) {
	for r.next, r.count = 0, 0; r.count < lookaheadSpans && r.spans.findField(tagContainerChild); r.count++ {
		r.hints[r.count] = computeHints(r.spans.getValue())
		prefetch.LoadBytes(table.sets[r.hints[r.count][0]>>(32-hintSetBits):], 1)
	}
	for index := range r.count {
		r.templates[index], _ = table.findTemplate(r.hints[index][0], 0)
	}
	clear(r.templates[r.count:][:2*prefetchDistance])
	for _, hinted := range r.templates[:2*prefetchDistance] {
		hinted.prefetchFields()
	}
	for _, hinted := range r.templates[:prefetchDistance] {
		hinted.prefetchMatcher()
	}
}

func (t *spanTemplate) prefetchFields() {
	if t != nil {
		prefetch.LoadBytes(unsafe.Slice(t, 1), int(unsafe.Offsetof(t.terms)+unsafe.Sizeof(t.terms[0])))
	}
}

func (t *spanTemplate) prefetchMatcher() {
	if t != nil {
		t.matcher.Prefetch()
	}
}

// guessNameAndKind returns bytes of a span that has not been validated: its name, and its kind if that is adjacent.
// A wrong result only misses a hint.
func guessNameAndKind(span []byte) []byte {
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
	if reader.end+2 <= len(span) && span[reader.end] == tagSpanKind {
		reader.end += 2
	}
	return reader.getValue()
}

// findTrailingName searches fields, a span of pdata without its trace and span IDs, from the end: there come the
// parent ID, the flags and the name. The result also has the name's prefix, and two bytes of the kind or the start time
// before that.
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
			return fields[max(end-size-bits.TrailingZeros64(isZero)/8-4, 0):end]
		}
	}
	return nil
}
