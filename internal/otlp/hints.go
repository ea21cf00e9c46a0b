package otlp

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	hintSetBits = 13
	hintWays    = 7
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
type hintTable [1 << hintSetBits]hintSet

// hintSet fills a cache line. The newest template comes first.
type hintSet struct {
	// tags has the low byte of each template's key.
	tags      atomic.Uint64
	templates [hintWays]atomic.Pointer[spanTemplate]
}

func (k hintKey) getSetIndex() int { return int(k >> (32 - hintSetBits)) }

// findTemplate returns the first template of key from way on and the way after it, or nil.
func (t *hintTable) findTemplate(key hintKey, way int) (hinted *spanTemplate, nextWay int) {
	const lowBits = 0x0101010101010101
	set := &t[key.getSetIndex()]
	difference := (set.tags.Load() ^ uint64(byte(key))*lowBits) >> (8 * way)
	if way += bits.TrailingZeros64((difference-lowBits)&^difference&(0x80*lowBits)) / 8; way < hintWays {
		hinted = set.templates[way].Load()
	}
	return hinted, way + 1
}

func (t *hintTable) addHint(key hintKey, matched *spanTemplate) {
	set := &t[key.getSetIndex()]
	tags, movedMask := set.tags.Load(), uint64(0)
	for way, moved := 0, matched; way < hintWays; way++ {
		if moved, movedMask = set.templates[way].Swap(moved), movedMask<<8|0xff; moved == matched {
			break
		}
	}
	set.tags.Store(tags&^movedMask | tags<<8&movedMask | uint64(byte(key)))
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
	const parentFieldSize, flagsFieldSize, maxTrailingNameSize = minFieldOverhead + spanIDSize, 6, 64
	end := len(fields) - minFieldOverhead
	if binary.LittleEndian.Uint16(fields[len(fields)-parentFieldSize:]) == tagParentID|spanIDSize<<8 {
		end = len(fields) - parentFieldSize
	}
	if binary.LittleEndian.Uint16(fields[end-flagsFieldSize:]) == tagSpanFlags|0x80|tagSpanFlags>>7<<8 {
		end -= flagsFieldSize
	}
	for rest := fields[max(end-maxTrailingNameSize, 0):end]; ; {
		index := bytes.IndexByte(rest, tagSpanName)
		if rest = rest[index+1:]; index < 0 || len(rest) == 0 {
			return nil
		}
		if int(rest[0]) == len(rest)-1 {
			return fields[max(end-len(rest)-3, 0):end]
		}
	}
}
