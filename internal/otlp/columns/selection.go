package columns

import (
	"encoding/binary"
)

// Cursor locates one span of a record, so that a Reader can read it out of order.
type Cursor struct {
	// Selection is the element of SelectSpans' selections for the span's trace ID.
	Selection uint32
	// These are offsets in the columns.
	row, traceID, spanID, times, packed, literals uint32
	previousStart                                 uint64
}

// GetTraceIDs returns the trace ID column, which can repeat an ID.
func (r *Reader) GetTraceIDs() []byte { return r.columns[traceIDColumn] }

// SelectSpans skips the spans of the current group, and appends a cursor for those whose element of selections is not
// zero. selections has an element for each ID of GetTraceIDs. It decodes only what later spans depend on.
func (r *Reader) SelectSpans(cursors []Cursor, selections []uint32) []Cursor {
	rows, times, offsets := r.columns[rowColumn], r.columns[timeColumn], &r.offsets
	row, end := offsets[rowColumn], offsets[rowColumn]+r.remainingSpans*rowSize
	traceCount, spanID := offsets[traceIDColumn]/traceIDSize, offsets[spanIDColumn]
	time, packed, literal, start := offsets[timeColumn], offsets[packedColumn], offsets[literalColumn], r.Values.StartTime
	for ; row < end && row+rowSize <= len(rows); row += rowSize {
		fields := (*[rowSize]byte)(rows[row:])
		trace, flags := traceCount-int(fields[2]), fields[5]
		startSize := int(flags&sizeMask + 1)
		timeEnd := time + startSize + int(flags>>sizeBits&sizeMask+1)
		if uint(trace) >= uint(len(selections)) || timeEnd > len(times) {
			break
		}
		if selection := selections[trace]; selection != 0 {
			cursors = append(cursors, Cursor{
				selection, uint32(row), uint32(traceCount * traceIDSize), uint32(spanID), uint32(time), uint32(packed),
				uint32(literal), start,
			})
		}
		start += decodeZigzag(readInteger(times[time:], startSize))
		traceCount -= int(maskIfZero(uint64(fields[2])))
		spanID -= spanIDSize * int(maskIfZero(uint64(fields[3]))+maskIfZero(uint64(fields[4])))
		time, packed = timeEnd, packed+int(fields[6])
		if flags&literalFlag != 0 {
			size, prefixSize := binary.Uvarint(times[time:])
			if prefixSize <= 0 || size > maxDecodedSize {
				break
			}
			time, literal = time+prefixSize, literal+int(size)
		}
	}
	offsets[rowColumn], offsets[traceIDColumn], offsets[spanIDColumn] = row, traceCount*traceIDSize, spanID
	offsets[timeColumn], offsets[packedColumn], offsets[literalColumn], r.Values.StartTime = time, packed, literal, start
	r.isCorrupt, r.remainingSpans = r.isCorrupt || row < end, 0
	return cursors
}

// GetTemplateID returns the entry that the span at cursor refers to.
func (r *Reader) GetTemplateID(cursor *Cursor) EntryID {
	return EntryID(binary.LittleEndian.Uint16(r.columns[rowColumn][cursor.row:]))
}

// ReadSpanAt makes the span at cursor the current one. ReadGroup must not be called afterwards.
func (r *Reader) ReadSpanAt(cursor *Cursor) error {
	offsets := &r.offsets
	offsets[rowColumn], offsets[traceIDColumn] = int(cursor.row), int(cursor.traceID)
	offsets[spanIDColumn], offsets[timeColumn] = int(cursor.spanID), int(cursor.times)
	offsets[packedColumn], offsets[literalColumn] = int(cursor.packed), int(cursor.literals)
	r.Values.StartTime, r.remainingSpans = cursor.previousStart, 1
	r.ReadSpan()
	return r.GetError()
}
