package template

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/platform/bufferpool"
)

// Padding is the capacity that a Matcher needs after a span, and after the bytes that it may write.
const Padding = 32

// A word is the unit of a Matcher's program. Each slot ends two segments: one at the length of its field, and one at
// itself. A location is an offset in the example and a segment. The bits of a mask select among the Padding bytes at
// its location.
//
//	program: slots | chunks | runs of digits | the location of each event's time
//	slot:    offset of its field's length (2) | zero | tag | the distance from there | that length in the example
//	chunk:   location (3) | zero | mask of the constant bytes (4) | the example's bytes (Padding)
//	run:     location (3) | count | mask of the digits (4)
type word [wordSize]byte

const (
	wordSize   = 8
	chunkWords = 1 + Padding/wordSize

	// The indexes of a word's fields.
	segmentIndex, countIndex, maskIndex     = 2, 3, 4
	tagIndex, distanceIndex, emptySizeIndex = 3, 4, 5
)

type location [segmentIndex + 1]byte

func newLocation(offset, segment int) location {
	return location{byte(offset), byte(offset >> 8), byte(segment)}
}

func (l location) addMask(count int, mask uint32) word {
	result := word{l[0], l[1], l[2], byte(count)}
	binary.LittleEndian.PutUint32(result[maskIndex:], mask)
	return result
}

// Matcher is the immutable form of a template that the encoder uses. It fits in a cache line.
type Matcher struct {
	program []word
	// size is that of the example.
	size, chunkCount               uint16
	maxFieldSize                   uint16
	slotCount, runCount, timeCount uint8
	// parentMask is -1 if the template has a ParentID. Otherwise it and that location are zero.
	parentMask int8
	locations  [EndTime + 1]location
}

// NewMatcher compiles a result of Builder.Finish. maxFieldSize is MaxFieldSize, or lowers it.
func NewMatcher(definition Definition, maxFieldSize int) Matcher {
	example := definition.GetExample()
	m := Matcher{size: uint16(len(example)), maxFieldSize: uint16(maxFieldSize)}
	var slotArray [maxSlots]word
	var runArray [maxDigitRuns]word
	var timeArray [maxEventTimes]word
	slots, runs, eventTimes := slotArray[:0], runArray[:0], timeArray[:0]
	chunks := chunkBuilder{example: example, words: make([]word, 0, 256)}
	for part := range definition.IterateParts {
		position := newLocation(part.Offset, chunks.segment)
		switch part.Kind {
		case EventTime:
			eventTimes = append(eventTimes, position.addMask(0, 0))
		case Digits:
			runs = append(runs, position.addMask(part.Argument, 1<<part.Argument-1))
		case ValueSlot, FieldSlot:
			length := part.Offset - part.Argument
			slots = append(slots, word{
				byte(length), byte(length >> 8), tagIndex: example[length-1],
				distanceIndex: byte(part.Argument), emptySizeIndex: example[length],
			})
			chunks.endSegment(length)
			chunks.endSegment(part.Offset)
			continue
		case ParentID:
			m.locations[ParentID], m.parentMask = position, -1
		default:
			m.locations[part.Kind] = position
		}
		chunks.skipBytes(part.Offset, part.getSize())
	}
	chunks.endSegment(len(example))
	m.program, m.chunkCount = slices.Concat(slots, chunks.words, runs, eventTimes), uint16(len(chunks.words)/chunkWords)
	m.slotCount, m.runCount, m.timeCount = uint8(len(slots)), uint8(len(runs)), uint8(len(eventTimes))
	return m
}

// chunkBuilder covers the constant bytes of example with chunks.
type chunkBuilder struct {
	example []byte
	words   []word
	// The bytes up to offset are done. The last chunk of segment reaches to chunkEnd, which is zero if there is none.
	offset, segment, chunkEnd int
}

// skipBytes adds the constant bytes up to start, and omits size bytes from there on.
func (c *chunkBuilder) skipBytes(start, size int) {
	for c.offset < start {
		if c.offset >= c.chunkEnd {
			var image [Padding]byte
			copy(image[:], c.example[c.offset:])
			c.words = append(c.words, newLocation(c.offset, c.segment).addMask(0, 0),
				word(image[:]), word(image[wordSize:]), word(image[2*wordSize:]), word(image[3*wordSize:]))
			c.chunkEnd = c.offset + Padding
		}
		count, mask := min(start, c.chunkEnd)-c.offset, c.words[len(c.words)-chunkWords][maskIndex:]
		binary.LittleEndian.PutUint32(mask, binary.LittleEndian.Uint32(mask)|(1<<count-1)<<(c.offset+Padding-c.chunkEnd))
		c.offset += count
	}
	c.offset = start + size
}

// endSegment ends a segment with the length at offset.
func (c *chunkBuilder) endSegment(offset int) {
	c.skipBytes(offset, 1)
	c.segment, c.chunkEnd = c.segment+1, 0
}

// GetSlotCount returns the number of literals of a span.
func (m *Matcher) GetSlotCount() int { return int(m.slotCount) }

// GetMemorySize returns the bytes that m refers to.
func (m *Matcher) GetMemorySize() int { return cap(m.program) * wordSize }

// Arena keeps the programs of many matchers in huge pages. In small ones, most spans would miss the TLB.
type Arena struct{ free []word }

// AddMatcher moves the program of m, which is not in use yet.
func (a *Arena) AddMatcher(m *Matcher) {
	if len(a.free) < len(m.program) {
		a.free = bufferpool.AllocateHugePages[word](bufferpool.HugePageSize)
	}
	count := copy(a.free, m.program)
	m.program, a.free = a.free[:count:count], a.free[count:]
}
