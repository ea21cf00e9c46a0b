package otlp

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	hintSetBits = 14
	hintWays    = 4
)

// hintKey is a hash of a span's name and kind, and perhaps of its size.
type hintKey uint32

// spanHints has a span's key with its size, and the one without.
type spanHints [2]hintKey

func computeHints(span []byte) (withSize, withoutSize hintKey) {
	name, kind := guessNameAndKind(span)
	hash := xxh3.Hash(name) + uint64(kind)<<16
	return hintKey((hash + uint64(len(span))) * goldenRatio >> 32), hintKey(hash * goldenRatio >> 32)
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
		if entry := set[way].Load(); entry>>16 == uint32(uint16(key)) && entry != 0 {
			return t.templates[uint16(entry)].Load(), way + 1
		}
	}
	return nil, way
}

// findFirstID returns the ID of the first template of key, or columns.Inline. It has no branch that waits for the set.
func (t *hintTable) findFirstID(key hintKey) (id uint32) {
	set, tag := &t.sets[key>>(32-hintSetBits)], uint32(key)<<16
	for way := hintWays - 1; way >= 0; way-- {
		if entry := set[way].Load() ^ tag; entry <= maxEntryID {
			id = entry
		}
	}
	return id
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

// guessNameAndKind reads a span that has not been validated. A wrong result only misses a hint.
func guessNameAndKind(span []byte) (name []byte, kind byte) {
	const idsSize, timesSize = 2*minFieldOverhead + traceIDSize + spanIDSize, 2 * (1 + 8)
	reader := fieldReader{data: span}
	if len(span) > 2*idsSize && span[0] == tagTraceID {
		if reader.end = idsSize; span[idsSize] == tagParentID && span[idsSize+1] == spanIDSize {
			reader.end += minFieldOverhead + spanIDSize
		}
	} else if len(span) > 2*idsSize {
		if name := findTrailingName(span[:len(span)-idsSize]); name != nil {
			return name, 0
		}
	}
	if !reader.findField(tagSpanName) {
		return nil, 0
	}
	rest := span[reader.end:]
	if len(rest) > timesSize && rest[0] == tagStartTime {
		rest = rest[timesSize:]
	}
	if len(rest) > 1 && rest[0] == tagSpanKind {
		kind = rest[1]
	}
	return reader.getValue(), kind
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
