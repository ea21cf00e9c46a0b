package registry

import (
	"cmp"
	"slices"
	"time"

	"flowdedup/internal/shape"
)

// A read that needs every record of a bucket, but returns few, is evaluated by each shard. Its page examines up to
// maxExaminedCount records. It decodes them in small batches into the same memory, and keeps only a few words of each.
// It then reads their shapes in the order of the packs, so that each block is decompressed about once.

const (
	maxExaminedCount = 1 << 15
	batchRecordCount = 1 << 10
	// shapeBatchBlockCount bounds the copies of shapes. Each batch reads the first block of the next.
	shapeBatchBlockCount = 32
)

// IsPastDeadline reports whether a page must end after its current batch.
func (s *rowSnapshot) IsPastDeadline() bool {
	return s.err != nil || !s.pageDeadline.IsZero() && time.Now().After(s.pageDeadline)
}

// recordBatch holds consecutive records of one bucket, with their counts and without their shapes.
type recordBatch struct{ records []*Record }

// readBatch replaces the records of b with the first ones in [lower, upper). It returns the key of the next record, or
// nil.
func (s *Snapshot) readBatch(b *recordBatch, lower, upper key) (next key) {
	if b.records == nil {
		b.records = make([]*Record, batchRecordCount)
	}
	all, count := b.records[:batchRecordCount], 0
	s.scanTable(lower, upper, func(rowKey, value *decoder) bool {
		if count == batchRecordCount {
			next = append(newKey(headerTable), rowKey.data...)
			return false
		}
		if all[count] == nil {
			all[count] = new(Record)
		}
		record := all[count]
		record.Key, record.Header = rowKey.readRecord(), value.readHeader()
		record.Counts = Counts{Durations: record.Counts.Durations[:0]}
		count++
		return true
	})
	b.records = all[:count]
	if count > 0 {
		s.scanCounts(b.records)
		s.overlayCounts(b.records...)
	}
	return next
}

// blockShapes has the indexes of the shapes that start in a block.
type blockShapes struct {
	id      blockID
	indexes []int32
}

// visitEncodedShapes passes the shape at each of locations to visit, in any order. It is valid during the call.
func (s *packSnapshot) visitEncodedShapes(locations []Location, visit func(index int, encoded []byte)) {
	var blocks []blockShapes
	positions := map[blockID]int{}
	for index := range locations {
		id := blockID{pack: locations[index].pack, index: locations[index].offset / blockSize}
		position, isListed := positions[id]
		if !isListed {
			position, blocks = len(blocks), append(blocks, blockShapes{id: id})
			positions[id] = position
		}
		blocks[position].indexes = append(blocks[position].indexes, int32(index))
	}
	slices.SortFunc(blocks, func(a, b blockShapes) int {
		return cmp.Or(cmp.Compare(a.id.pack.number, b.id.pack.number), a.id.index-b.id.index)
	})
	buffer := make([]byte, blockSize)
	for batch := range slices.Chunk(blocks, shapeBatchBlockCount) {
		s.visitBlockShapes(batch, locations, buffer, visit)
	}
}

// visitBlockShapes copies only the shapes that continue in a further block.
func (s *packSnapshot) visitBlockShapes(
	blocks []blockShapes, locations []Location, buffer []byte, visit func(index int, encoded []byte),
) {
	read := packRead{parts: map[blockID][]blockPart{}}
	for _, block := range blocks {
		read.ids, read.parts[block.id] = append(read.ids, block.id), []blockPart{}
	}
	var copiedIndexes []int
	var copies [][]byte
	for _, block := range blocks {
		for _, index := range block.indexes {
			if location := &locations[index]; location.offset%blockSize+location.size > blockSize {
				copiedIndexes, copies = append(copiedIndexes, int(index)), append(copies, make([]byte, location.size))
				read.addRange(location.pack, location.offset, copies[len(copies)-1])
			}
		}
	}
	s.visitBlocks(read.ids, buffer, func(position int, data []byte) {
		s.copyParts(read.parts[read.ids[position]], data)
		if position >= len(blocks) {
			return
		}
		for _, index := range blocks[position].indexes {
			start := locations[index].offset % blockSize
			if end := start + locations[index].size; end <= len(data) && s.err == nil {
				visit(int(index), data[start:end])
			} else if end <= blockSize {
				s.recordError(errMalformed)
			}
		}
	})
	for position := 0; position < len(copies) && s.err == nil; position++ {
		visit(copiedIndexes[position], copies[position])
	}
}

// decodeShape returns an empty shape after an error. The result refers to encoded, and is valid until the next call.
func (s *Snapshot) decodeShape(encoded []byte) *shape.Shape {
	decoded, err := s.shapes.DecodeInPlace(encoded)
	if err != nil {
		s.recordError(err)
		return new(shape.Shape)
	}
	return decoded
}
