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
	shapeBatchSize   = 256 << 10
)

// IsPastDeadline reports whether a page must end after its current batch.
func (s *Snapshot) IsPastDeadline() bool {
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

// visitEncodedShapes passes the shape at each of locations to visit, in any order.
func (s *Snapshot) visitEncodedShapes(locations []Location, visit func(index int, encoded []byte)) {
	order := make([]int32, len(locations))
	for index := range order {
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(left, right int32) int {
		a, b := &locations[left], &locations[right]
		if a.pack != b.pack {
			return cmp.Or(cmp.Compare(a.pack.time, b.pack.time), cmp.Compare(a.pack.number, b.pack.number))
		}
		return a.offset - b.offset
	})
	var batch []Location
	for ; len(order) > 0 && s.err == nil; order = order[len(batch):] {
		batch = batch[:0]
		for size := 0; len(batch) < len(order) && size < shapeBatchSize; size += batch[len(batch)-1].size {
			batch = append(batch, locations[order[len(batch)]])
		}
		shapes := s.readDataList(batch)
		for position := 0; position < len(shapes) && s.err == nil; position++ {
			visit(int(order[position]), shapes[position])
		}
	}
}

// decodeShape returns an empty shape after an error. The result is valid until the next call.
func (s *Snapshot) decodeShape(encoded []byte) *shape.Shape {
	decoded, err := s.cache.shapes.Decode(encoded)
	if err != nil {
		s.recordError(err)
		return new(shape.Shape)
	}
	return decoded
}
