package template

import (
	"encoding/binary"
	"math"
	"unsafe"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/prefetch"
)

// Padding is the capacity that a Matcher needs after a span, and after the MaxPackedSize bytes that it may write.
const Padding = 32

// A template's slots divide it into segments. A location is an offset in the example and the number of slots before it.
type location struct {
	offset  uint16
	segment uint8
	// count is the length of a run of digits.
	count uint8
}

// chunk has up to Padding bytes of one segment. Each bit of mask tells whether a byte is constant.
type chunk struct {
	image [Padding]byte
	mask  uint32
	location
}

type slot struct {
	offset uint16
	kind   Kind
	// distance and emptySize are the position and the example's value of the length that encloses a value slot.
	distance, emptySize uint8
	tag                 byte
}

// Matcher is the immutable form of a template that the encoder uses. The fields that every span needs come first.
type Matcher struct {
	chunks    []chunk
	locations [EndTime + 1]location
	// size is that of the example.
	size                                       uint16
	runCount, digitsSize, slotCount, timeCount uint8
	hasParent                                  bool
	runs                                       [maxDigitRuns]location
	slots                                      []slot
	eventTimes                                 []location
}

// Match is the result of Matcher.MatchSpan.
type Match struct {
	Values
	// shifts has the distance of each segment from its position in the example.
	shifts [maxSlots + 1]int32
}

// NewMatcher compiles a result of Builder.Finish.
func NewMatcher(definition Definition) Matcher {
	example := definition.GetExample()
	m := Matcher{size: uint16(len(example))}
	isVariable := make([]bool, len(example))
	var segmentEnds []int
	for part := range definition.IterateParts {
		for index := range part.getSize() {
			isVariable[part.Offset+index] = true
		}
		switch position := (location{offset: uint16(part.Offset), segment: m.slotCount}); part.Kind {
		case EventTime:
			m.eventTimes = append(m.eventTimes, position)
			m.timeCount++
		case Digits:
			position.count = uint8(part.Argument)
			m.runs[m.runCount], m.runCount, m.digitsSize = position, m.runCount+1, m.digitsSize+(position.count+1)/2
		case ValueSlot, LongValueSlot, FieldSlot:
			length := part.Offset - part.Argument
			if isVariable[length] = true; part.Kind == LongValueSlot {
				isVariable[length+1] = true
			}
			m.slots = append(m.slots,
				slot{position.offset, part.Kind, uint8(part.Argument), example[length] & 0x7f, example[length-1]})
			m.slotCount, segmentEnds = m.slotCount+1, append(segmentEnds, part.Offset)
		default:
			m.locations[part.Kind], m.hasParent = position, m.hasParent || part.Kind == ParentID
		}
	}
	m.chunks = buildChunks(example, isVariable, append(segmentEnds, len(example)))
	return m
}

func buildChunks(example []byte, isVariable []bool, segmentEnds []int) []chunk {
	chunks := make([]chunk, 0, len(example)/Padding+len(segmentEnds))
	start := 0
	for segment, segmentEnd := range segmentEnds {
		for start < segmentEnd {
			if isVariable[start] {
				start++
				continue
			}
			next := chunk{location: location{offset: uint16(start), segment: uint8(segment)}}
			size := copy(next.image[:], example[start:segmentEnd])
			for index := range size {
				if !isVariable[start+index] {
					next.mask |= 1 << index
				}
			}
			chunks, start = append(chunks, next), start+size
		}
	}
	return chunks
}

// GetMemorySize returns the bytes that m refers to.
func (m *Matcher) GetMemorySize() int {
	return cap(m.chunks)*int(unsafe.Sizeof(chunk{})) + cap(m.slots)*int(unsafe.Sizeof(slot{})) +
		cap(m.eventTimes)*int(unsafe.Sizeof(location{}))
}

// Arena keeps the constant bytes of many matchers in huge pages. In small ones, most spans would miss the TLB.
type Arena struct{ free []chunk }

// AddMatcher moves the constant bytes of m, which is not in use yet.
func (a *Arena) AddMatcher(m *Matcher) {
	const slabSize = 2 << 20
	if len(a.free) < len(m.chunks) {
		// A chunk has no pointers, and the slab never returns to the pool.
		a.free = unsafe.Slice((*chunk)(unsafe.Pointer(&bufferpool.Get(slabSize)[0])), slabSize/unsafe.Sizeof(chunk{}))
	}
	count := copy(a.free, m.chunks)
	m.chunks, a.free = a.free[:count:count], a.free[count:]
}

// Prefetch starts to load what MatchSpan reads through m.
func (m *Matcher) Prefetch() {
	if m.slotCount > 0 {
		prefetch.LoadBytes(m.slots, 1)
	}
	prefetch.LoadBytes(m.chunks, len(m.chunks)*int(unsafe.Sizeof(chunk{})))
}

// MatchSpan reports whether span has the template's constant bytes, and if so fills match. It builds match.Packed in
// packed, which is empty and has a capacity of MaxPackedSize + Padding. span has Padding bytes of spare capacity.
func (m *Matcher) MatchSpan(span, packed []byte, match *Match) bool {
	shift := 0
	if m.slotCount > 0 {
		shift = m.locateSlots(span, match)
	}
	if int(m.size)+shift != len(span) ||
		!matchChunks(m, span[:len(span)+Padding], &match.shifts, (*[maxDigitsSize + Padding]byte)(packed[:cap(packed)])) {
		return false
	}
	match.TraceID = (*[16]byte)(span[match.getOffset(m.locations[TraceID]):])
	match.SpanID = binary.BigEndian.Uint64(span[match.getOffset(m.locations[SpanID]):])
	// Without a parent, the location is the start of the span.
	parentID := binary.BigEndian.Uint64(span[match.getOffset(m.locations[ParentID]):])
	if !m.hasParent {
		parentID = 0
	}
	match.ParentID = parentID
	match.StartTime = binary.LittleEndian.Uint64(span[match.getOffset(m.locations[StartTime]):])
	match.EndTime = binary.LittleEndian.Uint64(span[match.getOffset(m.locations[EndTime]):])
	packed = packed[:m.digitsSize]
	for index := range m.timeCount {
		eventTime := binary.LittleEndian.Uint64(span[match.getOffset(m.eventTimes[index]):])
		packed = binary.AppendVarint(packed, int64(eventTime-match.StartTime))
	}
	match.Packed = packed
	return true
}

// locateSlots sets match.shifts, and returns the total size of the slots' contents or a negative number.
func (m *Matcher) locateSlots(span []byte, match *Match) (shift int) {
	for index, slot := range m.slots {
		start := int(slot.offset) + shift
		if start >= len(span) {
			return math.MinInt32
		}
		size := int(span[start])
		if size >= 0x80 {
			size = measureSlot(span[start:]) - 1
		}
		length, fieldSize := span[start-int(slot.distance):], size+int(slot.emptySize)
		if size < 0 || slot.kind == ValueSlot && (fieldSize >= 0x80 || int(length[0]) != fieldSize) ||
			slot.kind == LongValueSlot && int(binary.LittleEndian.Uint16(length)) != encodeLongLength(fieldSize) {
			return math.MinInt32
		}
		shift += size
		match.shifts[(index+1)&maxSlots] = int32(shift)
	}
	return shift
}

func (m *Match) getOffset(position location) int {
	return int(position.offset) + int(m.shifts[position.segment&maxSlots])
}

// GetSlotCount returns the number of slots.
func (m *Matcher) GetSlotCount() int { return int(m.slotCount) }

// GetSlot returns the length and the content of a slot of a span that has matched. fieldTag is the tag of a FieldSlot,
// and zero for a value slot.
func (m *Matcher) GetSlot(span []byte, match *Match, index int) (literal []byte, fieldTag byte) {
	slot := m.slots[index]
	if slot.kind == FieldSlot {
		fieldTag = slot.tag
	}
	offset := int32(slot.offset)
	return span[offset+match.shifts[index&maxSlots] : offset+1+match.shifts[(index+1)&maxSlots]], fieldTag
}
