package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

// errDamaged marks stored bytes that are wrong or absent, unlike an error that a later read may not have.
var errDamaged = errors.New("checkpoint data is damaged")

// Segment holds the records of one partition in a range of time. One with records lies within a checkpoint interval,
// and ends with it. Its exported fields are immutable.
type Segment struct {
	_         struct{} `cbor:",toarray"`
	Partition model.Partition
	Range     model.TimeRange
	Size      int
	Blocks    [logCount]blockList

	location atomic.Pointer[location]
	// isUnreadable is true from a failed read, which may be transient, until the next successful scrub.
	isUnreadable atomic.Bool
}

// location is where the bytes of a segment are: in data until pack is set.
type location struct {
	data   []byte
	pack   *pack
	offset int64
}

// readBytes returns the bytes [start, end) of s without verifying them. It may use buffer.
func (s *Segment) readBytes(start, end int, buffer *[]byte) ([]byte, error) {
	source := s.location.Load()
	if source.pack == nil {
		return source.data[start:end], nil
	}
	*buffer = bufferpool.Resize((*buffer)[:0], end-start)
	return *buffer, source.pack.readAt(*buffer, source.offset+int64(start))
}

// readBlocks is a blockReader that verifies the checksums.
func (s *Segment) readBlocks(blocks []block, buffer *[]byte) ([]byte, error) {
	start, end := getExtent(blocks)
	data, err := s.readBytes(start, end, buffer)
	if err == nil {
		err = s.verifyBlocks(blocks, data, start)
	}
	return data, err
}

// verifyBlocks checks blocks against data, which has the bytes of s from start on.
func (s *Segment) verifyBlocks(blocks []block, data []byte, start int) error {
	for _, current := range blocks {
		if xxh3.Hash(data[current.Offset-start:][:current.Size]) != current.Checksum {
			return fmt.Errorf("%w: checksum mismatch in partition %d at %s", errDamaged, s.Partition, current.FirstTime)
		}
	}
	return nil
}

// appendContent appends the verified bytes of s to output, which is from bufferpool.
func (s *Segment) appendContent(output []byte) ([]byte, error) {
	start, source := len(output), s.location.Load()
	output = bufferpool.Resize(output, start+s.Size)
	var err error
	if source.pack == nil {
		copy(output[start:], source.data)
	} else if s.Size > 0 {
		err = source.pack.readAt(output[start:], source.offset)
	}
	for _, blocks := range s.Blocks {
		if err == nil {
			err = s.verifyBlocks(blocks, output[start:], 0)
		}
	}
	if err != nil {
		return output[:start], err
	}
	return output, nil
}

// Builder collects the records of a segment. The zero value is empty.
type Builder struct {
	data   [logCount][]byte
	blocks [logCount]blockList
}

// AddRecord appends a record whose time is not before that of any earlier one in log.
func (b *Builder) AddRecord(log Log, time model.Time, id *model.TraceID, payload []byte) {
	data, blocks := b.data[log], b.blocks[log]
	start := len(data)
	if len(blocks) == 0 || blocks[len(blocks)-1].Size >= blockSize {
		added := block{FirstTime: time, LastTime: time, Offset: start}
		if count := len(blocks); count > 0 {
			added.firstIndex = blocks[count-1].firstIndex + blocks[count-1].RecordCount
		}
		blocks = append(blocks, added)
		b.blocks[log] = blocks
	}
	last := &blocks[len(blocks)-1]
	data = bufferpool.Resize(data, start+maxRecordHeaderSize+len(payload))[:start]
	data = binary.AppendUvarint(data, uint64(time-last.LastTime))
	data = binary.AppendUvarint(append(data, id[:]...), uint64(len(payload)))
	data = append(data, payload...)
	b.data[log], last.LastTime = data, time
	last.Size += len(data) - start
	last.RecordCount++
}

// ScanRecords is Store.ScanRecords for the records that have been added.
func (b *Builder) ScanRecords(log Log, start Continuation, end model.Time, visit Visitor) *Continuation {
	read := func(blocks []block, _ *[]byte) ([]byte, error) { return b.data[log][blocks[0].Offset:], nil }
	next, _ := scanBlocks(b.blocks[log], read, start, end, visit) // read cannot fail.
	return next
}

// BuildSegment returns the records as a segment, and empties b.
func (b *Builder) BuildSegment(partition model.Partition, timeRange model.TimeRange) *Segment {
	segment := &Segment{Partition: partition, Range: timeRange, Blocks: b.blocks}
	for _, data := range b.data {
		segment.Size += len(data)
	}
	content := make([]byte, 0, segment.Size)
	for log, data := range b.data {
		for index := range b.blocks[log] {
			current := &b.blocks[log][index]
			current.Checksum = xxh3.Hash(data[current.Offset:][:current.Size])
			current.Offset += len(content)
		}
		content = append(content, data...)
		bufferpool.Put(data)
	}
	segment.location.Store(&location{data: content})
	*b = Builder{}
	return segment
}

// GetMemorySize returns the bytes that b references.
func (b *Builder) GetMemorySize() (size int) {
	for log, data := range b.data {
		size += cap(data) + cap(b.blocks[log])*int(unsafe.Sizeof(block{}))
	}
	return size
}
