package columns

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// minSpanSize is that of a span with only its IDs, in its container.
const minSpanSize = 2 + 2 + traceIDSize + 2 + spanIDSize

// Reader decodes one record at a time, and refers to its memory. Any bytes are safe to decode. The zero value is ready.
type Reader struct {
	Record
	Generation uint32

	columns        [columnCount][]byte
	maxRequestSize int
	// isVersion5 selects the format. expansionError is valid if isExpanded.
	isVersion5, isExpanded bool
	expansionError         error
	// The buffers hold decompressed columns.
	packedBuffer, literalBuffer []byte
}

// Release drops the references to the record.
func (r *Reader) Release() {
	r.reset()
	*r = Reader{
		Record:       Record{Entries: r.Entries, Groups: r.Groups, Spans: r.Spans},
		packedBuffer: emptyBuffer(r.packedBuffer), literalBuffer: emptyBuffer(r.literalBuffer),
	}
}

// DecodeRecord decodes a record from a log, except for what ExpandValues adds.
func (r *Reader) DecodeRecord(record []byte) error {
	if isVersion5(record) {
		return r.decodeVersion5(record)
	}
	listing, body, err := CutListing(record)
	if err != nil {
		return err
	}
	return r.DecodeBody(listing, body, MaxRequestSize)
}

// DecodeBody is DecodeRecord for the parts of a record whose request has at most maxRequestSize bytes. It and
// ExpandValues allocate in proportion to that.
func (r *Reader) DecodeBody(listing Listing, body []byte, maxRequestSize int) (err error) {
	r.Release()
	r.Generation, r.maxRequestSize = listing.GetGeneration(), maxRequestSize
	if len(body) < 2*listing.GetCount() {
		return errCorrupt
	}
	for index := range listing.GetCount() {
		r.Entries = append(r.Entries, Entry{listing.GetID(index), body[2*index], body[2*index+1]})
	}
	r.columns, err = splitColumns(body[2*len(r.Entries):])
	if err != nil {
		return err
	}
	r.setIDs(r.columns[traceIDColumn], r.columns[spanIDColumn])
	if err := r.decodeGroups(); err != nil {
		return err
	}
	if !r.decodeRows() || !r.decodeValues() || !r.usesEntriesInOrder() {
		return errCorrupt
	}
	return nil
}

func (r *Reader) setIDs(traceIDs, spanIDs []byte) {
	r.TraceIDs, r.spanIDs = viewIDs[[traceIDSize]byte](traceIDs), viewIDs[[spanIDSize]byte](spanIDs)
}

func splitColumns(data []byte) (columns [columnCount][]byte, err error) {
	var sizes [columnCount - 1]uint64
	if data = cutVarints(data, sizes[:]); data == nil {
		return columns, errCorrupt
	}
	for index, size := range sizes {
		if size > uint64(len(data)) {
			return columns, errCorrupt
		}
		columns[index], data = data[:size], data[size:]
	}
	columns[len(sizes)] = data
	return columns, nil
}

// cutVarints fills values, each up to MaxRequestSize, and returns the rest of data. It returns nil if it fails.
func cutVarints(data []byte, values []uint64) (rest []byte) {
	for index := range values {
		value, size := binary.Uvarint(data)
		if size <= 0 || value > MaxRequestSize {
			return nil
		}
		values[index], data = value, data[size:]
	}
	return data
}

// decodeGroups also sets the length of Spans.
func (r *Reader) decodeGroups() error {
	var group Group
	for data := r.columns[groupColumn]; len(data) > 0; r.Groups = append(r.Groups, group) {
		var fields [3]uint64
		data = cutVarints(data, fields[:])
		resource, scope, count := uint32(fields[0]), uint32(fields[1]), uint32(fields[2])
		group.HasNewResource = resource != 0
		if group.HasNewResource {
			group.Resource.EntryIndex = resource - 1
		}
		group.Scope.EntryIndex, group.Start, group.End = scope, group.End, group.End+count
		if data == nil || count == 0 || group.Start == 0 && resource == 0 ||
			int(group.End) > len(r.columns[rowColumn])*8/minRowBits {
			return errCorrupt
		}
		if int(group.End) > r.maxRequestSize/minSpanSize {
			return fmt.Errorf("%w: %d spans exceed their request's %d bytes", errCorrupt, group.End, r.maxRequestSize)
		}
	}
	r.Spans = slices.Grow(r.Spans, int(group.End))[:group.End]
	return nil
}

// extendColumn returns the column for readWord. The trace IDs follow it, of which there is at least one.
func (r *Reader) extendColumn(index int) []byte {
	return r.columns[index][:len(r.columns[index])+min(wordSize, len(r.columns[traceIDColumn]))]
}

// decodeRows reports whether the rows are valid, and use their column and those of the IDs exactly. It leaves the
// classes of each span's numbers in its packedStart.
func (r *Reader) decodeRows() bool {
	if len(r.Spans) > 0 && len(r.TraceIDs) == 0 {
		return false
	}
	rows, spans := r.extendColumn(rowColumn), r.Spans
	var position uint
	var traceCount, idCount, signs uint32
	for index := range spans {
		span, row := &spans[index], readWord(rows, position)
		span.packedStart, row = uint32(row), row>>(2*classBits)
		distance, count := decodeDistance(row)
		span.TraceIndex, signs = traceCount-distance, signs|(traceCount-distance)|(maxDistance-distance)
		traceCount, position, row = traceCount+(distance-1)>>31, position+count+2*classBits, row>>(count%64)
		distance, count = decodeDistance(row)
		span.spanIndex, signs = idCount-distance, signs|(idCount-distance)|(maxDistance-distance)
		idCount, position, row = idCount+(distance-1)>>31, position+count, row>>(count%64)
		distance, count = decodeDistance(row)
		span.parentIndex, signs = idCount-distance, signs|(idCount-distance)|(maxDistance-distance)
		idCount, position = idCount+(distance-1)>>31, position+count
	}
	return int32(signs) >= 0 && int(position+7)/8 == len(r.columns[rowColumn]) &&
		int(traceCount)*traceIDSize == len(r.columns[traceIDColumn]) &&
		int(idCount)*spanIDSize == len(r.columns[spanIDColumn])
}

// decodeValues follows decodeRows, and reports whether the spans are valid and use the column exactly.
func (r *Reader) decodeValues() bool {
	values, spans, indexBits := r.extendColumn(valueColumn), r.Spans, r.getIndexBits()%32
	var position uint
	var packedSize uint32
	var start uint64
	for index := range spans {
		span, head := &spans[index], readWord(values, position)
		span.Reference = Reference{EntryIndex: uint32(head) & (1<<indexBits - 1)}
		if int(span.EntryIndex) >= len(r.Entries) {
			return false
		}
		classes, size := span.packedStart, r.Entries[span.EntryIndex].packedSize
		if position += indexBits; size == variableSize {
			size, position = uint8(head>>indexBits), position+8
		}
		span.packedStart, span.packedEnd, packedSize = packedSize, packedSize+uint32(size), packedSize+uint32(size)
		var difference, duration uint64
		difference, position = readNumber(values, position, classes%(1<<classBits))
		duration, position = readNumber(values, position, classes>>classBits%(1<<classBits))
		start += decodeZigzag(difference)
		span.startTime, span.endTime = start, start+duration
	}
	return int(position+7)/8 == len(r.columns[valueColumn])
}

// usesEntriesInOrder also requires that each entry is used, so that a log defines no more than the request has.
func (r *Reader) usesEntriesInOrder() bool {
	var usedCount, signs uint32
	useEntry := func(index uint32) { signs, usedCount = signs|(usedCount-index), max(usedCount, index+1) }
	for _, group := range r.Groups {
		useEntry(group.Resource.EntryIndex)
		useEntry(group.Scope.EntryIndex)
		spans := r.Spans[group.Start:group.End]
		for index := range spans {
			useEntry(spans[index].EntryIndex)
		}
	}
	return int32(signs) >= 0 && int(usedCount) == len(r.Entries)
}

// ExpandValues decompresses the packed values and the literals of a decoded record, once.
func (r *Reader) ExpandValues() error {
	if !r.isExpanded {
		r.isExpanded, r.expansionError = true, r.expandValues()
	}
	return r.expansionError
}

func (r *Reader) expandValues() (err error) {
	if r.isVersion5 {
		return r.expandVersion5()
	}
	r.packed, err = expandBlock(&r.packedBuffer, r.columns[packedColumn], r.maxRequestSize)
	if err != nil {
		return err
	}
	r.literals, err = expandBlock(&r.literalBuffer, r.columns[literalColumn], r.maxRequestSize)
	if err != nil {
		return err
	}
	if len(r.Spans) > 0 && int(r.Spans[len(r.Spans)-1].packedEnd) != len(r.packed) ||
		r.locateAllLiterals() != len(r.literals) {
		return errCorrupt
	}
	return nil
}

// locateAllLiterals returns the end of the last literal, which exceeds the column if that is malformed.
func (r *Reader) locateAllLiterals() (offset int) {
	for index := range r.Groups {
		group := &r.Groups[index]
		if group.HasNewResource {
			offset = r.locateLiterals(&group.Resource, offset)
		} else {
			group.Resource = r.Groups[index-1].Resource
		}
		offset = r.locateLiterals(&group.Scope, offset)
		spans := r.Spans[group.Start:group.End]
		for index := range spans {
			if entry := r.Entries[spans[index].EntryIndex]; entry.literalCount > 0 || entry.ID == Inline {
				offset = r.locateLiterals(&spans[index].Reference, offset)
			}
		}
	}
	return offset
}

// locateLiterals sets the range of reference, whose literals are at start, and returns its end.
func (r *Reader) locateLiterals(reference *Reference, start int) (end int) {
	entry, end := r.Entries[reference.EntryIndex], start
	if entry.ID == Inline {
		start, end = r.skipLiteral(start)
	} else {
		for range entry.literalCount {
			_, end = r.skipLiteral(end)
		}
	}
	reference.literalStart, reference.literalEnd = uint32(start), uint32(end)
	return end
}

// skipLiteral returns the range of the content whose length is at offset.
func (r *Reader) skipLiteral(offset int) (start, end int) {
	if offset < len(r.literals) && r.literals[offset] < 0x80 {
		return offset + 1, offset + 1 + int(r.literals[offset])
	}
	size, prefixSize := binary.Uvarint(r.literals[min(offset, len(r.literals)):])
	if prefixSize <= 0 || size > MaxRequestSize {
		return 0, len(r.literals) + 1
	}
	return offset + prefixSize, offset + prefixSize + int(size)
}
