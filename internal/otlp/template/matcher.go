package template

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/platform/bufferpool"
)

// Padding is the capacity that a Matcher needs after a span, and after the bytes that it may write.
const Padding = 32

// A word is the unit of a Matcher's program. A template's slots divide it into segments. A location is an offset in the
// example and the number of slots before it. The bits of a mask select among the Padding bytes at its location.
//
//	program: slots | chunks | runs of digits | the location of each event's time
//	slot:    offset (2) | kind | tag | the distance back to the enclosing length | that length in the example
//	chunk:   location (3) | zero | mask of the constant bytes (4) | the example's bytes (Padding)
//	run:     location (3) | count | mask of the digits (4)
type word [wordSize]byte

const (
	wordSize   = 8
	chunkWords = 1 + Padding/wordSize

	// The indexes of a word's fields.
	segmentIndex, countIndex, maskIndex                = 2, 3, 4
	kindIndex, tagIndex, distanceIndex, emptySizeIndex = 2, 3, 4, 5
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
	slotCount, runCount, timeCount uint8
	// parentMask is -1 if the template has a ParentID. Otherwise it and that location are zero.
	parentMask int8
	locations  [EndTime + 1]location
}

// NewMatcher compiles a result of Builder.Finish.
func NewMatcher(definition Definition) Matcher {
	example := definition.GetExample()
	m := Matcher{size: uint16(len(example))}
	isVariable := make([]bool, len(example))
	var slots, runs, eventTimes []word
	var segmentEnds []int
	for part := range definition.IterateParts {
		for index := range part.getSize() {
			isVariable[part.Offset+index] = true
		}
		switch position := newLocation(part.Offset, len(slots)); part.Kind {
		case EventTime:
			eventTimes = append(eventTimes, position.addMask(0, 0))
		case Digits:
			runs = append(runs, position.addMask(part.Argument, 1<<part.Argument-1))
		case ValueSlot, LongValueSlot, FieldSlot:
			length := part.Offset - part.Argument
			if isVariable[length] = true; part.Kind == LongValueSlot {
				isVariable[length+1] = true
			}
			slots = append(slots, word{
				position[0], position[1], kindIndex: byte(part.Kind), tagIndex: example[length-1],
				distanceIndex: byte(part.Argument), emptySizeIndex: example[length] & 0x7f,
			})
			segmentEnds = append(segmentEnds, part.Offset)
		case ParentID:
			m.locations[ParentID], m.parentMask = position, -1
		default:
			m.locations[part.Kind] = position
		}
	}
	chunks := buildChunks(example, isVariable, append(segmentEnds, len(example)))
	m.program, m.chunkCount = slices.Concat(slots, chunks, runs, eventTimes), uint16(len(chunks)/chunkWords)
	m.slotCount, m.runCount, m.timeCount = uint8(len(slots)), uint8(len(runs)), uint8(len(eventTimes))
	return m
}

func buildChunks(example []byte, isVariable []bool, segmentEnds []int) (chunks []word) {
	start := 0
	for segment, segmentEnd := range segmentEnds {
		for start < segmentEnd {
			if isVariable[start] {
				start++
				continue
			}
			var image [Padding]byte
			var mask uint32
			size := copy(image[:], example[start:segmentEnd])
			for index := range size {
				if !isVariable[start+index] {
					mask |= 1 << index
				}
			}
			chunks = append(chunks, newLocation(start, segment).addMask(0, mask))
			for part := range slices.Chunk(image[:], wordSize) {
				chunks = append(chunks, word(part))
			}
			start += size
		}
	}
	return chunks
}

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
