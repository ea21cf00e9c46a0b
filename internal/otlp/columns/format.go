// Package columns encodes the spans of one request as references to a dictionary and columns of their other values.
// It also encodes that dictionary's entries for the log. docs/formats/templates.md has the format.
//
//	record: generation (4) | size of each column but the last (uvarint) | columns
//	row:    template (2) | references to the trace, span and parent ID (1 each) | time flags (1) | packed size (1)
package columns

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// EntryID identifies a template, a resource or a scope within one generation of a dictionary.
type EntryID uint16

// The IDs that name no entry.
const (
	// Inline means that the span, resource or scope is in the literal column.
	Inline EntryID = iota
	// sameResource repeats the resource of the previous group.
	sameResource
	// FirstEntryID is the lowest ID of an entry.
	FirstEntryID
)

const (
	groupColumn = iota
	rowColumn
	traceIDColumn
	spanIDColumn
	timeColumn
	packedColumn
	literalColumn
	columnCount
)

const (
	generationSize = 4
	rowSize        = 7
	traceIDSize    = 16
	spanIDSize     = 8

	// A reference is the distance back to an ID in its column, or zero for the column's next ID.
	maxDistance = 255

	// The time flags have the sizes minus one of the start's difference and of the duration, and then literalFlag.
	sizeBits    = 3
	sizeMask    = 1<<sizeBits - 1
	literalFlag = 1 << (2 * sizeBits)
	// maxTimesSize bounds a span's bytes in the time column, which end with the size of its literals, if it has any.
	maxTimesSize = 2*8 + binary.MaxVarintLen32

	// maxDecodedSize is above the size of any literal column or list of definitions.
	maxDecodedSize = 128 << 20
)

var errCorrupt = errors.New("malformed columns")

// splitColumns returns the parts of a record.
func splitColumns(record []byte) (generation uint32, columns [columnCount][]byte, err error) {
	if len(record) < generationSize {
		return 0, columns, errCorrupt
	}
	var sizes [literalColumn]uint64
	rest := record[generationSize:]
	for index := range sizes {
		var prefixSize int
		if sizes[index], prefixSize = binary.Uvarint(rest); prefixSize <= 0 {
			return 0, columns, errCorrupt
		}
		rest = rest[prefixSize:]
	}
	for index, size := range sizes {
		if size > uint64(len(rest)) {
			return 0, columns, errCorrupt
		}
		columns[index], rest = rest[:size], rest[size:]
	}
	columns[literalColumn] = rest
	return binary.LittleEndian.Uint32(record), columns, nil
}

// maskIfZero returns all ones for zero, and otherwise zero.
func maskIfZero(value uint64) uint64 {
	_, borrow := bits.Sub64(value, 1, 0)
	return -borrow
}
