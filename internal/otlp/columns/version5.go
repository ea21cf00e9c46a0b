package columns

import (
	"encoding/binary"
	"math/bits"

	"github.com/klauspost/compress/s2"
)

// A record of format version 5 has the IDs of its entries in its groups and rows, and sizes in place of literal counts.
//
//	record: generation (4) | size of each column but the last (varint) | columns
//	row:    template (2) | distances of the trace, span and parent ID (1 each) | time flags (1) | packed size (1)
const (
	version5TraceIDColumn = rowColumn + 1 + iota
	version5SpanIDColumn
	version5TimeColumn
)

const (
	version5RowSize = 7
	// sameResource repeats the resource of the previous group.
	sameResource = 1
	// The time flags have the sizes minus one of the start's difference and of the duration, and then literalFlag.
	sizeBits    = 3
	sizeMask    = 1<<sizeBits - 1
	literalFlag = 1 << (2 * sizeBits)
)

// Version5MaxFieldSize replaces template.MaxFieldSize in such a record.
const Version5MaxFieldSize = 127

func isVersion5(record []byte) bool {
	return len(record) >= generationSize && binary.LittleEndian.Uint32(record)&version6Flag == 0
}

// EncodeVersion5Record is EncodeRecord for format version 5.
func (w *Writer) EncodeVersion5Record(output []byte, generation uint32) []byte {
	encoder := version5Encoder{Record: &w.Record, columns: [columnCount][]byte{
		groupColumn: w.groupBuffer[:0], rowColumn: w.rowBuffer[:0], version5TimeColumn: w.valueBuffer[:0],
		version5TraceIDColumn: viewBytes(w.TraceIDs), version5SpanIDColumn: viewBytes(w.spanIDs),
		packedColumn: w.packed, literalColumn: w.packedBlock[:0],
	}}
	for _, group := range w.Groups {
		encoder.addGroup(group)
	}
	columns := &encoder.columns
	w.groupBuffer, w.rowBuffer, w.valueBuffer = columns[groupColumn], columns[rowColumn], columns[version5TimeColumn]
	if w.packedBlock = columns[literalColumn]; len(w.packedBlock) > 0 {
		w.literalBlock = s2.Encode(w.literalBlock[:cap(w.literalBlock)], w.packedBlock)
		columns[literalColumn] = w.literalBlock
	}
	if generationSize+measureColumns(columns) > cap(output) {
		return nil
	}
	return appendColumns(binary.LittleEndian.AppendUint32(output[:0], generation), columns)
}

type version5Encoder struct {
	*Record
	columns             [columnCount][]byte
	traceCount, idCount uint32
	previousStart       uint64
}

func (e *version5Encoder) addGroup(group Group) {
	if group.HasNewResource {
		e.addContext(group.Resource)
	} else {
		e.addVarint(groupColumn, sameResource)
	}
	e.addContext(group.Scope)
	e.addVarint(groupColumn, int(group.End-group.Start))
	for index := group.Start; index < group.End; index++ {
		e.addSpan(&e.Spans[index])
	}
}

func (e *version5Encoder) addVarint(column, value int) {
	e.columns[column] = binary.AppendUvarint(e.columns[column], uint64(value))
}

func (e *version5Encoder) addContext(context Reference) {
	if e.addVarint(groupColumn, int(e.GetID(context))); e.GetID(context) == Inline {
		e.addLiterals(groupColumn, context)
	}
}

func (e *version5Encoder) addLiterals(sizeColumn int, reference Reference) {
	e.addVarint(sizeColumn, len(e.GetLiterals(reference)))
	e.columns[literalColumn] = append(e.columns[literalColumn], e.GetLiterals(reference)...)
}

func (e *version5Encoder) addSpan(span *Span) {
	flags := e.addTime(encodeZigzag(span.startTime - e.previousStart))
	flags |= e.addTime(span.endTime-span.startTime) << sizeBits
	if span.literalEnd > span.literalStart {
		e.addLiterals(version5TimeColumn, span.Reference)
		flags |= literalFlag
	}
	idCount := max(e.idCount, span.spanIndex+1)
	e.columns[rowColumn] = append(binary.LittleEndian.AppendUint16(e.columns[rowColumn], uint16(e.GetID(span.Reference))),
		byte(e.traceCount-span.TraceIndex), byte(e.idCount-span.spanIndex), byte(idCount-span.parentIndex), flags,
		byte(span.packedEnd-span.packedStart))
	e.traceCount, e.idCount = max(e.traceCount, span.TraceIndex+1), max(idCount, span.parentIndex+1)
	e.previousStart = span.startTime
}

// addTime returns the size of value minus one.
func (e *version5Encoder) addTime(value uint64) byte {
	times, lastIndex := e.columns[version5TimeColumn], (bits.Len64(value|1)-1)/8
	e.columns[version5TimeColumn] = binary.LittleEndian.AppendUint64(times, value)[:len(times)+lastIndex+1]
	return byte(lastIndex)
}

// version5Decoder has the unread parts of the columns. It adds an element of Entries for each use.
type version5Decoder struct {
	*Record
	groups, rows, times                          []byte
	traceCount, idCount, packedSize, literalSize uint32
	previousStart                                uint64
	isCorrupt                                    bool
}

func (r *Reader) decodeVersion5(record []byte) (err error) {
	r.Release()
	r.Generation, r.isVersion5 = binary.LittleEndian.Uint32(record), true
	r.columns, err = splitColumns(record[generationSize:])
	if err != nil {
		return err
	}
	r.setIDs(r.columns[version5TraceIDColumn], r.columns[version5SpanIDColumn])
	r.packed = r.columns[packedColumn]
	d := version5Decoder{
		Record: &r.Record, groups: r.columns[groupColumn], rows: r.columns[rowColumn], times: r.columns[version5TimeColumn],
	}
	for group := (Group{}); len(d.groups) > 0 && !d.isCorrupt; r.Groups = append(r.Groups, group) {
		resourceID := d.readVarint(&d.groups)
		if group.HasNewResource = resourceID != sameResource || group.End == 0; group.HasNewResource {
			group.Resource = d.readContext(resourceID)
		}
		group.Scope = d.readContext(d.readVarint(&d.groups))
		group.Start, group.End = group.End, group.End+d.readVarint(&d.groups)
		for len(r.Spans) < int(group.End) && !d.isCorrupt {
			d.readSpan()
		}
		d.isCorrupt = d.isCorrupt || group.Start == group.End
	}
	if d.isCorrupt || int(d.traceCount) > len(r.TraceIDs) || int(d.idCount) > len(r.spanIDs) ||
		int(d.packedSize) > len(r.packed) {
		return errCorrupt
	}
	return nil
}

func (d *version5Decoder) readVarint(column *[]byte) uint32 {
	var values [1]uint64
	*column = cutVarints(*column, values[:])
	d.isCorrupt = d.isCorrupt || *column == nil
	return uint32(values[0])
}

func (d *version5Decoder) readContext(id uint32) Reference {
	if EntryID(id) == Inline {
		return d.addReference(Inline, d.readVarint(&d.groups))
	}
	return d.addReference(EntryID(id), 0)
}

func (d *version5Decoder) addReference(id EntryID, literalSize uint32) Reference {
	d.Entries, d.literalSize = append(d.Entries, Entry{ID: id}), d.literalSize+literalSize
	d.isCorrupt = d.isCorrupt || d.literalSize > MaxRequestSize
	return Reference{uint32(len(d.Entries) - 1), d.literalSize - literalSize, d.literalSize}
}

func (d *version5Decoder) readSpan() {
	if len(d.rows) < version5RowSize {
		d.isCorrupt = true
		return
	}
	row, literalSize := (*[version5RowSize]byte)(d.rows), uint32(0)
	d.rows = d.rows[version5RowSize:]
	span := Span{packedStart: d.packedSize, packedEnd: d.packedSize + uint32(row[6])}
	span.TraceIndex = d.resolveDistance(&d.traceCount, row[2])
	span.spanIndex = d.resolveDistance(&d.idCount, row[3])
	span.parentIndex = d.resolveDistance(&d.idCount, row[4])
	span.startTime = d.previousStart + decodeZigzag(d.readTime(row[5]))
	span.endTime = span.startTime + d.readTime(row[5]>>sizeBits)
	if row[5]&literalFlag != 0 {
		literalSize = d.readVarint(&d.times)
	}
	span.Reference = d.addReference(EntryID(binary.LittleEndian.Uint16(row[:])), literalSize)
	d.Spans, d.packedSize, d.previousStart = append(d.Spans, span), span.packedEnd, span.startTime
}

func (d *version5Decoder) resolveDistance(count *uint32, distance byte) (index uint32) {
	index, d.isCorrupt = *count-uint32(distance), d.isCorrupt || uint32(distance) > *count
	*count = max(*count, index+1)
	return index
}

func (d *version5Decoder) readTime(flags byte) uint64 {
	var word [wordSize]byte
	size := copy(word[:flags&sizeMask+1], d.times)
	d.times, d.isCorrupt = d.times[size:], d.isCorrupt || size <= int(flags&sizeMask)
	return binary.LittleEndian.Uint64(word[:])
}

func (r *Reader) expandVersion5() (err error) {
	if len(r.columns[literalColumn]) > 0 {
		r.literals, err = decompressS2(&r.literalBuffer, r.columns[literalColumn], MaxRequestSize)
	}
	if err == nil && len(r.Spans) > 0 && int(r.Spans[len(r.Spans)-1].literalEnd) > len(r.literals) {
		return errCorrupt
	}
	return err
}

// appendMissingOfVersion5 is AppendMissing for such a record.
func (s *EntrySet) appendMissingOfVersion5(missing []EntryID, record []byte) []EntryID {
	columns, _ := splitColumns(record[generationSize:])
	for d := (version5Decoder{groups: columns[groupColumn]}); len(d.groups) > 0; d.readVarint(&d.groups) {
		for range 2 {
			id := EntryID(d.readVarint(&d.groups))
			if missing = s.addEntry(missing, id); id == Inline {
				d.readVarint(&d.groups)
			}
		}
	}
	for rows := columns[rowColumn]; len(rows) >= version5RowSize; rows = rows[version5RowSize:] {
		missing = s.addEntry(missing, EntryID(binary.LittleEndian.Uint16(rows)))
	}
	return missing
}
