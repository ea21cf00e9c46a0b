package columns

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The columns of a record's body.
//
//	body: packed size and literal count of each entry (1 each) | size of each column but the last (varint) | columns
const (
	groupColumn = iota
	rowColumn
	valueColumn
	traceIDColumn
	spanIDColumn
	packedColumn
	literalColumn
	columnCount
)

// EncodeRecord returns the record in the capacity of output, or nil if it does not fit. It compresses with S2.
func (w *Writer) EncodeRecord(output []byte, generation uint32) []byte {
	columns := w.encodeColumns(S2)
	if listingHeaderSize+2*idSize*len(w.Entries)+measureColumns(&columns) > cap(output) {
		return nil
	}
	output = AppendRecordListing(output[:0], generation, nil)
	binary.LittleEndian.PutUint16(output[generationSize:], uint16(len(w.Entries)))
	for _, entry := range w.Entries {
		output = binary.LittleEndian.AppendUint16(output, uint16(entry.ID))
	}
	return w.appendBody(output, &columns)
}

// EncodeBody returns the part of the record that follows its Listing, in new memory.
func (w *Writer) EncodeBody(literalCompression Compression) []byte {
	columns := w.encodeColumns(literalCompression)
	return w.appendBody(make([]byte, 0, idSize*len(w.Entries)+measureColumns(&columns)), &columns)
}

func (w *Writer) appendBody(output []byte, columns *[columnCount][]byte) []byte {
	for _, entry := range w.Entries {
		output = append(output, entry.packedSize, entry.literalCount)
	}
	return appendColumns(output, columns)
}

// measureColumns bounds the bytes that appendColumns appends.
func measureColumns(columns *[columnCount][]byte) (size int) {
	for _, column := range columns {
		size += binary.MaxVarintLen32 + len(column)
	}
	return size
}

func appendColumns(output []byte, columns *[columnCount][]byte) []byte {
	for _, column := range columns[:columnCount-1] {
		output = binary.AppendUvarint(output, uint64(len(column)))
	}
	for _, column := range columns {
		output = append(output, column...)
	}
	return output
}

func (w *Writer) encodeColumns(literalCompression Compression) [columnCount][]byte {
	w.encodeGroups()
	w.encodeRows()
	w.packedBlock = appendBlock(w.packedBlock[:0], w.packed, S2)
	w.literalBlock = appendBlock(w.literalBlock[:0], w.literals, literalCompression)
	return [...][]byte{
		w.groupBuffer, w.rowBuffer, w.valueBuffer, viewBytes(w.TraceIDs), viewBytes(w.spanIDs), w.packedBlock,
		w.literalBlock,
	}
}

func (w *Writer) encodeGroups() {
	output := w.groupBuffer[:0]
	for _, group := range w.Groups {
		resource := uint64(0)
		if group.HasNewResource {
			resource = 1 + uint64(group.Resource.EntryIndex)
		}
		output = binary.AppendUvarint(binary.AppendUvarint(output, resource), uint64(group.Scope.EntryIndex))
		output = binary.AppendUvarint(output, uint64(group.End-group.Start))
	}
	w.groupBuffer = output
}

// getIndexBits returns the bits of an index in Entries.
func (r *Record) getIndexBits() uint { return uint(bits.Len(uint(max(len(r.Entries), 1) - 1))) }

func (w *Writer) encodeRows() {
	w.rowBuffer = slices.Grow(w.rowBuffer[:0], len(w.Spans)*maxRowSize+wordSize)
	w.valueBuffer = slices.Grow(w.valueBuffer[:0], len(w.Spans)*maxValuesSize+wordSize)
	rows, values := w.rowBuffer[:cap(w.rowBuffer)], w.valueBuffer[:cap(w.valueBuffer)]
	spans, indexBits := w.Spans, w.getIndexBits()
	var rowCursor, valueCursor bitCursor
	var traceCount, idCount uint32
	var previousStart uint64
	for index := range spans {
		span := &spans[index]
		valueCursor = valueCursor.writeField(values, uint64(span.EntryIndex), indexBits)
		if w.Entries[span.EntryIndex].packedSize == variableSize {
			valueCursor = valueCursor.writeField(values, uint64(span.packedEnd-span.packedStart), 8)
		}
		difference, duration := encodeZigzag(span.startTime-previousStart), span.endTime-span.startTime
		startClass, durationClass := classesByLength[bits.Len64(difference)], classesByLength[bits.Len64(duration)]
		if startClass != fullClass && durationClass != fullClass {
			valueCursor = valueCursor.writeShortNumber(values, difference, startClass)
			valueCursor = valueCursor.writeShortNumber(values, duration, durationClass)
		} else {
			valueCursor = valueCursor.writeNumber(values, difference, startClass).writeNumber(values, duration, durationClass)
		}
		classes := uint64(startClass) | uint64(durationClass)<<classBits
		trace, own := distanceCodes[uint8(traceCount-span.TraceIndex)], distanceCodes[uint8(idCount-span.spanIndex)]
		idCount = countIndex(idCount, span.spanIndex)
		parent := distanceCodes[uint8(idCount-span.parentIndex)]
		codes := uint64(trace.code) | (uint64(own.code)|uint64(parent.code)<<(own.count%64))<<(trace.count%64)
		rowCursor = rowCursor.writeField(rows, classes|codes<<(2*classBits),
			uint(2*classBits+trace.count+own.count+parent.count))
		traceCount, idCount = countIndex(traceCount, span.TraceIndex), countIndex(idCount, span.parentIndex)
		previousStart = span.startTime
	}
	w.rowBuffer, w.valueBuffer = rows[:rowCursor.getSize()], values[:valueCursor.getSize()]
}
