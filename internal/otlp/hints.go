package otlp

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/wire"
)

// A dictionary has a bucket of hints and a counter of sightings for each of these numbers of bytes.
const bytesPerHintBucket, bytesPerSighting = 1 << 10, 2 << 10

// nameKeys are the keys in a hintTable of a span's name and kind, with and without its size.
type nameKeys struct{ withSize, withoutSize uint64 }

func computeNameKeys(span []byte) nameKeys {
	name, kind := guessNameAndKind(span)
	hash := xxh3.Hash(name) + uint64(kind)<<32
	return nameKeys{(hash + uint64(len(span))) * goldenRatio, hash * goldenRatio}
}

// hintTable is a cache of the template that spans with a hash have matched last. It is read without a lock. A lost
// update or a collision only costs time, because a span is always matched.
type hintTable struct {
	// A bucket has two hints, the newer one in its low half. A hint is an ID, and above it 16 bits of the key.
	buckets []atomic.Uint64
	// templates is indexed by ID, and has noTemplate for columns.Inline.
	templates []atomic.Pointer[spanTemplate]
}

// noTemplate stands for a missing hint. It is constant, and not complete.
var noTemplate = new(spanTemplate)

func newHintTable(dictionarySize int) hintTable {
	table := hintTable{
		buckets:   make([]atomic.Uint64, 1+dictionarySize/bytesPerHintBucket),
		templates: make([]atomic.Pointer[spanTemplate], min(dictionarySize/EntryOverhead+3, maxEntryID+1)),
	}
	table.templates[columns.Inline].Store(noTemplate)
	return table
}

// reduceHash returns an index below count, from the high bits of hash.
func reduceHash(hash uint64, count int) uint64 {
	index, _ := bits.Mul64(hash, uint64(count))
	return index
}

func getHintTag(key uint64) uint16 { return uint16(key >> 32) }

func (t *hintTable) getBucket(key uint64) *atomic.Uint64 {
	return &t.buckets[reduceHash(key, len(t.buckets))]
}

// findID returns the ID of the template of key, or else fallback.
func (t *hintTable) findID(key uint64, fallback columns.EntryID) columns.EntryID {
	return selectID(t.getBucket(key).Load(), key, fallback)
}

// selectID is findID within a bucket. It does not branch on the result.
func selectID(bucket, key uint64, fallback columns.EntryID) columns.EntryID {
	differences := bucket ^ uint64(getHintTag(key))*(1<<48|1<<16)
	fallback ^= (fallback ^ columns.EntryID(bucket>>32)) & columns.EntryID((differences>>48-1)>>16)
	return fallback ^ (fallback^columns.EntryID(bucket))&columns.EntryID((differences>>16&0xffff-1)>>16)
}

// findTemplate returns noTemplate if key has none.
func (t *hintTable) findTemplate(key uint64) *spanTemplate {
	return t.templates[t.findID(key, columns.Inline)].Load()
}

func (t *hintTable) addHint(key uint64, id columns.EntryID) {
	bucket := t.getBucket(key)
	kept := bucket.Load()
	if uint16(kept>>16) == getHintTag(key) {
		kept >>= 32
	}
	bucket.Store(kept<<32 | uint64(getHintTag(key))<<16 | uint64(id))
}

// guessID returns the template that a span with keys probably matches.
func (t *hintTable) guessID(keys nameKeys) columns.EntryID {
	return t.findID(keys.withSize, t.findID(keys.withoutSize, columns.Inline))
}

// correctGuess makes id the result of guessID. A size gets a hint only if it tells a name's templates apart, so values
// of variable length add none. A random sample of the corrections lets the most frequent template become the default.
func (t *hintTable) correctGuess(keys nameKeys, id columns.EntryID, random uint64) {
	if t.findID(keys.withoutSize, columns.Inline) == columns.Inline || t.guessID(keys) != id && random%16 == 0 {
		t.addHint(keys.withoutSize, id)
	}
	if t.guessID(keys) != id {
		t.addHint(keys.withSize, id)
	}
}

// sightingTable counts hashes that have no entry. An element is 24 bits of a hash, and a count in its low byte, which
// each other hash lowers. So only what is frequent in the current traffic reaches a threshold.
type sightingTable []atomic.Uint32

func newSightingTable(dictionarySize int) sightingTable {
	return make(sightingTable, 1+dictionarySize/bytesPerSighting)
}

// countSighting reports whether hash has reached threshold, and then starts again.
func (t sightingTable) countSighting(hash uint64, threshold uint8) bool {
	element, tag := &t[reduceHash(hash, len(t))], uint32(hash)<<8
	value := element.Load()
	switch count := uint8(value); {
	case value>>8<<8 == tag && count+1 >= threshold:
		element.Store(0)
		return true
	case value>>8<<8 == tag:
		element.Store(value + 1)
	case count > 1:
		element.Store(value - 1)
	default:
		element.Store(tag + 1)
	}
	return false
}

// guessNameAndKind reads a span that has not been validated. A wrong result only misses a hint.
func guessNameAndKind(span []byte) (name []byte, kind byte) {
	const idsSize, timesSize = 2*wire.MinFieldOverhead + wire.TraceIDSize + wire.SpanIDSize, 2 * (1 + 8)
	reader := wire.FieldReader{Data: span}
	if len(span) > 2*idsSize && span[0] == wire.TagTraceID {
		if reader.End = idsSize; span[idsSize] == wire.TagParentID && span[idsSize+1] == wire.SpanIDSize {
			reader.End += wire.MinFieldOverhead + wire.SpanIDSize
		}
	} else if len(span) > 2*idsSize {
		if name := findTrailingName(span[:len(span)-idsSize]); name != nil {
			return name, 0
		}
	}
	if !reader.FindField(wire.TagSpanName) {
		return nil, 0
	}
	rest := span[reader.End:]
	if len(rest) > timesSize && rest[0] == wire.TagStartTime {
		rest = rest[timesSize:]
	}
	if len(rest) > 1 && rest[0] == wire.TagSpanKind {
		kind = rest[1]
	}
	return reader.GetValue(), kind
}

// findTrailingName searches fields, a span of pdata without its trace and span IDs, from the end: there come the
// parent ID, the flags and the name. The result also has the name's prefix, and two bytes of the kind or the start time
// before that.
func findTrailingName(fields []byte) []byte {
	const parentFieldSize, flagsFieldSize, maxTrailingNameSize = wire.MinFieldOverhead + wire.SpanIDSize, 6, 64
	end := len(fields) - wire.MinFieldOverhead
	if binary.LittleEndian.Uint16(fields[len(fields)-parentFieldSize:]) == wire.TagParentID|wire.SpanIDSize<<8 {
		end = len(fields) - parentFieldSize
	}
	if binary.LittleEndian.Uint16(fields[end-flagsFieldSize:]) == wire.TagSpanFlags|0x80|wire.TagSpanFlags>>7<<8 {
		end -= flagsFieldSize
	}
	for rest := fields[max(end-maxTrailingNameSize, 0):end]; ; {
		index := bytes.IndexByte(rest, wire.TagSpanName)
		if rest = rest[index+1:]; index < 0 || len(rest) == 0 {
			return nil
		}
		if int(rest[0]) == len(rest)-1 {
			return fields[max(end-len(rest)-3, 0):end]
		}
	}
}
