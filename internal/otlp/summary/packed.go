package summary

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"flowdedup/internal/platform/bufferpool"
)

// Consecutive sections cross the network in a packed form, which omits what an earlier run has. Distances count
// unpacked bytes.
//
//	packed:  Layout (1) | runs
//	run:     control (2) | counts (1) | request and flags (5, with fullHeader) | trace ID (16), or the distance back to
//	         an equal one (2) | the bytes after the header, with a distance (3) in place of a repeated template
//	control: ordinal increase<<9 + arrival offset increase<<3 + sharedBit + repeatedTemplateBit + repeatedTraceBit
const (
	repeatedTraceBit    = 1
	repeatedTemplateBit = 2
	// sharedBit is the run's sharedTemplateFlag. Its other flags are those of the previous run.
	sharedBit = 4

	increaseShift       = 3
	arrivalIncreaseBits = 6
	ordinalIncreaseBits = 7
	// fullHeader is the value of both increases if the run has its own request and flags.
	fullHeader = 1<<(ordinalIncreaseBits+arrivalIncreaseBits) - 1

	controlSize          = 2
	templateDistanceSize = 3
	maxTemplateDistance  = 1<<(8*templateDistanceSize) - 1
	traceIDSize          = requestOffset
	// minPackedRunSize is what Unpack reads without further checks. Every run has more.
	minPackedRunSize = controlSize + headerSize - traceIDSize + distanceSize

	traceTableBits           = 10
	maxRepeatedTemplateBits  = 15
	bytesPerRepeatedTemplate = 64
)

var errInvalidPacking = errors.New("packed runs are invalid")

// packer has direct-mapped tables from a hash to the location of its last trace ID or template.
type packer struct {
	sections [][]byte
	// starts has the unpacked offset of each section up to the current one, which is the last.
	starts []int
	// traces has offsets in the current section.
	traces [1 << traceTableBits]uint32
	// templates has 1<<templateBits entries in use.
	templates    [1 << maxRepeatedTemplateBits]templateLocation
	templateBits int
}

// templateLocation has a part of the template's hash as its tag, which spares most reads of distant memory.
type templateLocation struct {
	offset       uint32
	section, tag uint16
}

var packers bufferpool.Objects[packer]

// AppendPacked appends the packed form of the concatenation of up to 65,536 sections to output, which comes from
// bufferpool. It calls yield to share the processor.
func AppendPacked(output []byte, sections [][]byte, layout Layout, yield func()) []byte {
	size := 0
	for _, runs := range sections {
		size += len(runs)
	}
	maxSize := 1 + size + size/linkSize*controlSize
	output = bufferpool.Resize(output, len(output)+maxSize)[:len(output)]
	output = append(output, byte(layout))
	p := packers.Get()
	defer packers.Put(p)
	p.sections, p.starts = sections, p.starts[:0]
	p.templateBits = min(bits.Len(uint(size/bytesPerRepeatedTemplate)), maxRepeatedTemplateBits)
	clear(p.templates[:1<<p.templateBits])
	previous, start := Run(make([]byte, headerSize)), 0
	for _, runs := range sections {
		yield()
		p.starts, start = append(p.starts, start), start+len(runs)
		clear(p.traces[:])
		for offset, run := range (Section{runs, layout}).IterateRuns() {
			output, previous = p.appendRun(output, offset, run, previous), run
		}
	}
	p.sections = nil
	return output
}

func (p *packer) appendRun(output []byte, offset int, run, previous Run) []byte {
	start, increases := len(output), getIncreases(run, previous)
	control := increases<<increaseShift | uint16(run.getSharedMask()&sharedBit)
	output = append(output, 0, 0, run[countsOffset])
	if increases == fullHeader {
		output = append(binary.LittleEndian.AppendUint32(output, run.getRequest()), run[flagsOffset])
	}
	if distance := p.findTraceID(offset, run); distance > 0 {
		control |= repeatedTraceBit
		output = binary.LittleEndian.AppendUint16(output, uint16(distance))
	} else {
		output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, getWord(run, 0)), getWord(run, 1))
	}
	var distance, templateOffset int
	if run.GetSpanCount() > 0 && run.getSharedMask() == 0 {
		templateOffset = run.getTemplateOffset()
		distance = p.findTemplate(offset+templateOffset, run[templateOffset:])
	}
	if distance > 0 {
		control |= repeatedTemplateBit
		output = append(output, run[headerSize:templateOffset]...)
		output = append(output, byte(distance), byte(distance>>8), byte(distance>>16))
	} else {
		output = append(output, run[headerSize:]...)
	}
	binary.LittleEndian.PutUint16(output[start:], control)
	return output
}

func (r Run) getRequest() uint32 { return binary.LittleEndian.Uint32(r[requestOffset:]) }

// getIncreases returns that part of the control word.
func getIncreases(run, previous Run) uint16 {
	difference := run.getRequest() - previous.getRequest()
	ordinal, arrival := difference>>arrivalBits, difference&(1<<arrivalBits-1)
	hasOtherFlags := (run[flagsOffset]^previous[flagsOffset])&^sharedTemplateFlag != 0
	if hasOtherFlags || ordinal>>ordinalIncreaseBits|arrival>>arrivalIncreaseBits != 0 {
		return fullHeader
	}
	return uint16(ordinal<<arrivalIncreaseBits | arrival)
}

// findTraceID returns the distance from the run at offset back to one with its trace ID, or zero.
func (p *packer) findTraceID(offset int, run Run) int {
	entry := &p.traces[(getWord(run, 0)+getWord(run, 1))*hashMultiplier>>(64-traceTableBits)]
	earlier := int(*entry)
	*entry = uint32(offset)
	if offset-earlier > math.MaxUint16 || *Run(p.sections[len(p.starts)-1][earlier:]).GetTraceID() != *run.GetTraceID() {
		return 0
	}
	return offset - earlier
}

// findTemplate returns the distance from template, at offset in the current section, back to an equal one, or zero.
func (p *packer) findTemplate(offset int, template []byte) int {
	hash, section := hashTemplate(template), len(p.starts)-1
	entry := &p.templates[hash>>(64-p.templateBits)]
	earlier := *entry
	*entry = templateLocation{offset: uint32(offset), section: uint16(section), tag: uint16(hash >> 32)}
	if earlier.tag != entry.tag {
		return 0
	}
	distance := p.starts[section] + offset - p.starts[earlier.section] - int(earlier.offset)
	if distance < len(template) || distance > maxTemplateDistance ||
		!bytes.HasPrefix(p.sections[earlier.section][earlier.offset:], template) {
		return 0
	}
	return distance
}

// Unpack fills runs from the result of AppendPacked at the start of packed, and returns the rest of packed.
func Unpack(runs, packed []byte) (rest []byte, err error) {
	if len(packed) == 0 {
		return nil, errInvalidPacking
	}
	layout, previous := Layout(packed[0]), Run(make([]byte, headerSize))
	packed = packed[1:]
	for offset := 0; offset < len(runs); offset += len(previous) {
		if len(runs)-offset < headerSize || len(packed) < minPackedRunSize {
			return nil, errInvalidPacking
		}
		control, run := binary.LittleEndian.Uint16(packed), Run(runs[offset:])
		packed = unpackRequest(run, previous, control, packed[controlSize:])
		size := run.getSize(layout)
		if size < headerSize || size > len(run) {
			return nil, errInvalidPacking
		}
		previous = run[:size]
		var isValid bool
		packed, isValid = unpackContent(runs[:offset+size], offset, control, packed)
		if !isValid {
			return nil, errInvalidPacking
		}
	}
	return packed, nil
}

// unpackRequest sets the header of run after its trace ID, and returns the rest of packed.
func unpackRequest(run, previous Run, control uint16, packed []byte) []byte {
	run[countsOffset] = packed[0]
	increases := uint32(control >> increaseShift)
	if increases == fullHeader {
		binary.LittleEndian.PutUint32(run[requestOffset:], binary.LittleEndian.Uint32(packed[1:]))
		run[flagsOffset] = packed[5]
		return packed[6:]
	}
	difference := increases>>arrivalIncreaseBits<<arrivalBits | increases&(1<<arrivalIncreaseBits-1)
	binary.LittleEndian.PutUint32(run[requestOffset:], previous.getRequest()+difference)
	run[flagsOffset] = previous[flagsOffset]&^sharedTemplateFlag | byte(control&sharedBit)*(sharedTemplateFlag/sharedBit)
	return packed[1:]
}

// unpackContent completes the last run of runs, which starts at offset, and returns the rest of packed.
func unpackContent(runs []byte, offset int, control uint16, packed []byte) (rest []byte, isValid bool) {
	run, traceID := Run(runs[offset:]), packed
	if control&repeatedTraceBit == 0 {
		packed = packed[min(traceIDSize, len(packed)):]
	} else {
		traceID, packed = findRepeated(runs[:offset], int(binary.LittleEndian.Uint16(packed))), packed[distanceSize:]
	}
	literalEnd := len(run)
	if control&repeatedTemplateBit != 0 {
		literalEnd = run.getTemplateOffset()
	}
	if len(traceID) < traceIDSize || literalEnd < headerSize || literalEnd > min(len(run), headerSize+len(packed)) {
		return nil, false
	}
	*run.GetTraceID() = *Run(traceID).GetTraceID()
	packed = packed[copy(run[headerSize:literalEnd], packed):]
	if control&repeatedTemplateBit == 0 {
		return packed, true
	} else if len(packed) < templateDistanceSize {
		return nil, false
	}
	template := findRepeated(runs[:offset+literalEnd], int(packed[0])|int(packed[1])<<8|int(packed[2])<<16)
	return packed[templateDistanceSize:], copy(run[literalEnd:], template) == len(run)-literalEnd
}

// findRepeated returns the last distance bytes of earlier, or nil if it has fewer.
func findRepeated(earlier []byte, distance int) []byte {
	if distance > len(earlier) {
		return nil
	}
	return earlier[len(earlier)-distance:]
}
