package columns

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"
)

// GetMaxRenumberedSize bounds the bytes that AppendRenumbered appends for the record of r.
func (r *Reader) GetMaxRenumberedSize() int {
	// A group has at least three bytes, and each of its two IDs grows by at most two.
	size := generationSize + columnCount*binary.MaxVarintLen32 + 2*len(r.columns[groupColumn])
	for _, column := range r.columns {
		size += len(column)
	}
	return size
}

// AppendRenumbered appends record with another generation, and with ids[ID] for the ID of each entry. ids must have
// Inline at index Inline, and an element for each entry of record, which must be well-formed.
func AppendRenumbered(output, record []byte, generation uint32, ids []EntryID) []byte {
	var reader Reader
	_ = reader.Reset(record)
	var buffer [512]byte
	groups := buffer[:0]
	for reader.ReadGroup() {
		if reader.HasNewResource {
			groups = appendContext(groups, reader.Resource, ids)
		} else {
			groups = append(groups, byte(sameResource))
		}
		groups = binary.AppendUvarint(appendContext(groups, reader.Scope, ids), uint64(reader.remainingSpans))
	}
	output = binary.AppendUvarint(binary.LittleEndian.AppendUint32(output, generation), uint64(len(groups)))
	for _, column := range reader.columns[rowColumn:literalColumn] {
		output = binary.AppendUvarint(output, uint64(len(column)))
	}
	output = append(output, groups...)
	rowStart := len(output)
	for _, column := range reader.columns[rowColumn:] {
		output = append(output, column...)
	}
	for rows := output[rowStart:][:len(reader.columns[rowColumn])]; len(rows) >= rowSize; rows = rows[rowSize:] {
		binary.LittleEndian.PutUint16(rows, uint16(ids[binary.LittleEndian.Uint16(rows)]))
	}
	return output
}

func appendContext(groups []byte, context Reference, ids []EntryID) []byte {
	groups = binary.AppendUvarint(groups, uint64(ids[context.ID]))
	if context.ID == Inline {
		groups = binary.AppendUvarint(groups, uint64(context.literalEnd-context.literalStart))
	}
	return groups
}

// GetLiteralSize returns the size that the literal column declares for its decompressed content.
func (r *Reader) GetLiteralSize() (int, error) {
	if len(r.columns[literalColumn]) == 0 {
		return 0, nil
	}
	size, err := s2.DecodedLen(r.columns[literalColumn])
	if err != nil || size == 0 {
		return 0, errCorrupt
	}
	return size, nil
}

// IsExhausted reports whether the groups and spans that were read have used every byte of the record.
func (r *Reader) IsExhausted() bool {
	for column := range literalColumn {
		if r.offsets[column] != len(r.columns[column]) {
			return false
		}
	}
	literalSize, err := r.GetLiteralSize()
	return err == nil && !r.isCorrupt && r.offsets[literalColumn] == literalSize
}

// IterateTemplateIDs yields the template of each span of the record.
func (r *Reader) IterateTemplateIDs(yield func(EntryID) bool) {
	for rows := r.columns[rowColumn]; len(rows) >= rowSize; rows = rows[rowSize:] {
		if !yield(EntryID(binary.LittleEndian.Uint16(rows))) {
			return
		}
	}
}
