package fieldlz

import (
	"encoding/binary"
	"math"
)

const (
	// EncodeFields waits for minPendingBoundaries, whose fields still fit in the first-level cache.
	minPendingBoundaries = 256
	maxPendingBoundaries = 4096
)

// Boundaries collects the starts of fields, in ascending order. Wrong or missing ones only enlarge the output.
type Boundaries struct {
	// offsets is a ring, so a parser that does not call EncodeFields in time loses boundaries.
	offsets       [maxPendingBoundaries]int32
	count         uint
	inputCapacity int
}

// AddBoundary reports a field at data[offset]. data is a slice of the input, with all the remaining capacity.
func (b *Boundaries) AddBoundary(data []byte, offset int) {
	b.offsets[b.count%maxPendingBoundaries] = int32(b.inputCapacity - cap(data) + offset)
	b.count++
}

// Encoder compresses one input at a time. The zero value ignores boundaries until Reset.
type Encoder struct {
	Boundaries
	input, output []byte
	// inputOffset is the size of the input that output[:outputSize] encodes.
	inputOffset, outputSize int
	slots                   slotTable
}

// Reset starts to compress input, which is smaller than 2 GiB, into the capacity of output.
func (e *Encoder) Reset(output, input []byte) {
	e.input, e.inputCapacity, e.output = input, cap(input), output[:cap(output)]
	e.count, e.inputOffset, e.outputSize = 0, 0, headerSize
	if len(e.output) > 0 {
		clear(e.slots[:])
	}
}

// EncodeFields may compress the fields that were reported so far. A parser calls it often.
func (e *Encoder) EncodeFields() {
	if e.count >= minPendingBoundaries {
		e.encodePending()
	}
}

// encodePending encodes the input up to the last boundary.
func (e *Encoder) encodePending() {
	count := min(e.count, maxPendingBoundaries-1)
	e.offsets[count], e.count = math.MaxInt32, 0
	if len(e.output) > headerSize+tokenSize+chunkSize {
		encodeTokens(e, min(int(e.offsets[count-1]), len(e.input)-windowSize))
	}
}

// Finish returns the compressed input, or nil if that does not fit in the output or is not smaller.
func (e *Encoder) Finish() []byte {
	e.count = min(e.count, maxPendingBoundaries-2)
	e.AddBoundary(e.input, len(e.input))
	e.encodePending()
	input, output, rest := e.input, e.output, e.input[e.inputOffset:]
	e.input, e.output, e.inputOffset = nil, nil, 0
	if e.outputSize+len(rest)+(len(rest)/maxLiteralSize+1)*tokenSize >= min(len(input), len(output)) {
		return nil
	}
	output = binary.LittleEndian.AppendUint32(output[:0], uint32(len(input)))[:e.outputSize]
	for len(rest) > 0 {
		size := min(len(rest), maxLiteralSize)
		output, rest = append(append(output, 0, 0, byte(size<<(8-literalBits))), rest[:size]...), rest[size:]
	}
	return output
}
