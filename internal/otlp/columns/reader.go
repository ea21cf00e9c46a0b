package columns

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"

	"flowdedup/internal/otlp/template"
)

// Reference locates a span, a resource or a scope: an entry of the dictionary, and a part of the literal column.
type Reference struct {
	ID                       EntryID
	literalStart, literalEnd int
}

// Reader visits the groups of a record, and the spans of each. It refers to the record's memory.
type Reader struct {
	Generation uint32
	// Resource, Scope and HasNewResource describe the current group.
	Resource, Scope Reference
	HasNewResource  bool
	// Span and Values describe the current span.
	Span   Reference
	Values template.Values

	columns [columnCount][]byte
	offsets [columnCount]int
	// remainingSpans counts the unread spans of the current group.
	remainingSpans int
	isCorrupt      bool
	// literals is the decompressed literal column, or empty until it is needed.
	literals []byte
}

// Reset starts to read record.
func (r *Reader) Reset(record []byte) (err error) {
	if cap(r.literals) > maxRetainedSize {
		r.literals = nil
	}
	*r = Reader{literals: r.literals[:0]}
	r.Generation, r.columns, err = splitColumns(record)
	return err
}

// GetError returns the error that has ended the iteration, if any.
func (r *Reader) GetError() error {
	if r.isCorrupt {
		return errCorrupt
	}
	return nil
}

// ReadGroup advances to the next group. A caller that reads any span must read all earlier ones.
func (r *Reader) ReadGroup() bool {
	if r.isCorrupt || r.offsets[groupColumn] == len(r.columns[groupColumn]) {
		return false
	}
	resource := r.readContext()
	if r.HasNewResource = resource.ID != sameResource; r.HasNewResource {
		r.Resource = resource
	}
	r.Scope = r.readContext()
	r.remainingSpans = r.readSize(groupColumn)
	return !r.isCorrupt
}

func (r *Reader) readContext() Reference {
	id, size := EntryID(r.readSize(groupColumn)), 0
	if id == Inline {
		size = r.readSize(groupColumn)
	}
	return r.takeLiterals(id, size)
}

func (r *Reader) takeLiterals(id EntryID, size int) Reference {
	r.offsets[literalColumn] += size
	return Reference{ID: id, literalStart: r.offsets[literalColumn] - size, literalEnd: r.offsets[literalColumn]}
}

func (r *Reader) readSize(column int) int {
	size, prefixSize := binary.Uvarint(r.columns[column][r.offsets[column]:])
	if prefixSize <= 0 || size > maxDecodedSize {
		r.isCorrupt = true
		return 0
	}
	r.offsets[column] += prefixSize
	return int(size)
}

// ReadSpan advances to the next span of the current group.
func (r *Reader) ReadSpan() bool {
	if r.remainingSpans == 0 {
		return false
	}
	r.remainingSpans--
	offsets, columns := &r.offsets, &r.columns
	if offsets[rowColumn]+rowSize > len(columns[rowColumn]) {
		r.isCorrupt = true
		return false
	}
	row := (*[rowSize]byte)(columns[rowColumn][offsets[rowColumn]:])
	traceID, spanID := r.resolveID(traceIDColumn, traceIDSize, row[2]), r.resolveID(spanIDColumn, spanIDSize, row[3])
	parentID, times, packed := r.resolveID(spanIDColumn, spanIDSize, row[4]), offsets[timeColumn], offsets[packedColumn]
	startSize, durationSize := int(row[5]&sizeMask+1), int(row[5]>>sizeBits&sizeMask+1)
	offsets[rowColumn] += rowSize
	offsets[timeColumn] += startSize + durationSize
	offsets[packedColumn] += int(row[6])
	if traceID|spanID|parentID < 0 || offsets[traceIDColumn] > len(columns[traceIDColumn]) ||
		offsets[spanIDColumn] > len(columns[spanIDColumn]) || offsets[timeColumn] > len(columns[timeColumn]) ||
		offsets[packedColumn] > len(columns[packedColumn]) {
		r.isCorrupt, r.remainingSpans = true, 0
		return false
	}
	values := &r.Values
	values.TraceID = (*[traceIDSize]byte)(columns[traceIDColumn][traceID:])
	values.SpanID = binary.BigEndian.Uint64(columns[spanIDColumn][spanID:])
	values.ParentID = binary.BigEndian.Uint64(columns[spanIDColumn][parentID:])
	values.StartTime += decodeZigzag(readInteger(columns[timeColumn][times:], startSize))
	values.EndTime = values.StartTime + readInteger(columns[timeColumn][times+startSize:], durationSize)
	values.Packed = columns[packedColumn][packed:offsets[packedColumn]]
	literalSize := 0
	if row[5]&literalFlag != 0 {
		literalSize = r.readSize(timeColumn)
	}
	r.Span = r.takeLiterals(EntryID(binary.LittleEndian.Uint16(row[:])), literalSize)
	return !r.isCorrupt
}

// resolveID returns the offset of an ID in its column.
func (r *Reader) resolveID(column, size int, distance byte) int {
	offset := r.offsets[column]
	r.offsets[column] += size & int(maskIfZero(uint64(distance)))
	return offset - size*int(distance)
}

// readInteger returns the little-endian integer in data[:size].
func readInteger(data []byte, size int) uint64 {
	if cap(data) < 8 {
		data = append(make([]byte, 0, 8), data...)
	}
	return binary.LittleEndian.Uint64(data[:8]) << (uint(-8*size) % 64) >> (uint(-8*size) % 64)
}

func decodeZigzag(value uint64) uint64 { return value>>1 ^ -(value & 1) }

// GetLiterals returns the literals of reference, which are valid until Reset.
func (r *Reader) GetLiterals(reference Reference) (literals []byte, err error) {
	if reference.literalStart == reference.literalEnd {
		return nil, nil
	}
	if len(r.literals) == 0 {
		if r.literals, err = decompress(r.literals, r.columns[literalColumn]); err != nil {
			return nil, err
		}
	}
	if reference.literalEnd > len(r.literals) {
		return nil, errCorrupt
	}
	return r.literals[reference.literalStart:reference.literalEnd], nil
}

func decompress(buffer, compressed []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(compressed); err != nil || size > maxDecodedSize {
		return nil, errCorrupt
	}
	decoded, err := s2.Decode(buffer[:cap(buffer)], compressed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return decoded, nil
}
