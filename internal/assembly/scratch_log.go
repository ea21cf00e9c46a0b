package assembly

import (
	"encoding/binary"
	"fmt"
	"sort"
	"unsafe"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	defaultBlockSize = 4000
	// blocksPerWrite makes a write of default-sized blocks fit in a 32 KiB buffer.
	blocksPerWrite = 8
	// maxRecordHeaderSize covers a record's time, trace ID and payload length.
	maxRecordHeaderSize = len(model.TraceID{}) + 2*binary.MaxVarintLen64
)

// block is the index entry of consecutive records.
type block struct {
	firstTime, lastTime model.Time
	offset              int64
	size, recordCount   int
	// checksum is set when the block is written.
	checksum uint64
}

// record is an entry of a scratchLog.
type record struct {
	time    model.Time
	id      *model.TraceID
	payload []byte
}

// scratchLog stores records in time order. The newest blocks and the index of all blocks are in
// memory. So are blocks that cannot be written, because a full disk must not stop the work that
// releases stream data.
type scratchLog struct {
	file   segmentedFile
	blocks []block
	// tail holds the last tailBlockCount blocks, which follow the end of file.
	tail           []byte
	tailBlockCount int
	// retrySize is added to the length at which the tail is written. It is zero unless a write failed.
	retrySize int
}

func newScratchLog(config scratchConfig, name string) scratchLog {
	config.prefix += "-" + name
	return scratchLog{file: segmentedFile{config: config}}
}

// addRecord appends a record whose time is not before that of any earlier one.
func (l *scratchLog) addRecord(time model.Time, id *model.TraceID, payload []byte) {
	if l.tailBlockCount == 0 || l.blocks[len(l.blocks)-1].size >= l.file.config.blockSize {
		if len(l.tail) >= l.retrySize+blocksPerWrite*l.file.config.blockSize {
			l.writeTail()
		}
		l.blocks = append(l.blocks, block{firstTime: time, lastTime: time, offset: l.file.end + int64(len(l.tail))})
		l.tailBlockCount++
	}
	last, start := &l.blocks[len(l.blocks)-1], len(l.tail)
	l.tail = bufferpool.Resize(l.tail, start+maxRecordHeaderSize+len(payload))[:start]
	l.tail = binary.AppendUvarint(l.tail, uint64(time-last.lastTime))
	l.tail = binary.AppendUvarint(append(l.tail, id[:]...), uint64(len(payload)))
	l.tail = append(l.tail, payload...)
	last.lastTime = time
	last.size += len(l.tail) - start
	last.recordCount++
}

func (l *scratchLog) writeTail() {
	for index := len(l.blocks) - l.tailBlockCount; index < len(l.blocks); index++ {
		l.blocks[index].checksum = xxh3.Hash(l.getTailData(l.blocks[index]))
	}
	if err := l.file.appendBytes(l.tail); err != nil {
		l.file.config.reportError(err)
		l.retrySize = len(l.tail) + len(l.tail)/8
		return
	}
	l.replaceTail(nil, 0)
}

// replaceTail makes the tail a copy of data, which holds blockCount blocks.
func (l *scratchLog) replaceTail(data []byte, blockCount int) {
	defer bufferpool.Put(l.tail)
	l.tail, l.tailBlockCount, l.retrySize = bufferpool.Append(nil, data), blockCount, 0
}

func (l *scratchLog) getTailData(b block) []byte { return l.tail[b.offset-l.file.end:][:b.size] }

// scanRecords calls visit for each record from start on whose time is before end. A record is valid during
// the call only. If visit returns false, scan returns the continuation of that record.
func (l *scratchLog) scanRecords(start Continuation, end model.Time, visit func(record) bool) (*Continuation, error) {
	var buffer []byte
	defer func() { bufferpool.Put(buffer) }()
	next := Continuation{Time: start.Time}
	for index := l.findBlock(start.Time); index < len(l.blocks) && l.blocks[index].firstTime < end; index++ {
		current := l.blocks[index]
		if current.firstTime == start.Time && current.lastTime == start.Time && next.Skip+current.recordCount <= start.Skip {
			next.Skip += current.recordCount
			continue
		}
		data, err := l.readBlock(current, &buffer)
		if err != nil {
			return nil, err
		}
		entry := record{time: current.firstTime}
		for data = entry.skipBefore(data, start.Time); len(data) > 0; next.Skip++ {
			if data = entry.decodeNext(data); entry.time >= end {
				return nil, nil
			}
			if entry.time != next.Time {
				next = Continuation{Time: entry.time}
			}
			if !next.isBefore(start) && !visit(entry) {
				return new(next), nil
			}
		}
	}
	return nil, nil
}

// readBlock returns the content of b, in the tail or in buffer.
func (l *scratchLog) readBlock(b block, buffer *[]byte) ([]byte, error) {
	if b.offset >= l.file.end {
		return l.getTailData(b), nil
	}
	*buffer = bufferpool.Resize((*buffer)[:0], b.size)
	if err := l.file.readAt(*buffer, b.offset); err != nil {
		return nil, err
	}
	if xxh3.Hash(*buffer) != b.checksum {
		return nil, fmt.Errorf("checksum mismatch in %s at offset %d", l.file.config.prefix, b.offset)
	}
	return *buffer, nil
}

// findBlock returns the index of the first block that has a record at or after time.
func (l *scratchLog) findBlock(time model.Time) int {
	return sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].lastTime >= time })
}

// releaseBefore frees the memory and the segments that hold only records before the given time.
func (l *scratchLog) releaseBefore(before model.Time) {
	l.blocks = l.blocks[l.findBlock(before):]
	offset := l.file.end + int64(len(l.tail))
	if len(l.blocks) > 0 {
		offset = l.blocks[0].offset
	} else {
		l.blocks = nil
	}
	l.file.deleteBefore(offset)
	if len(l.blocks) < l.tailBlockCount {
		l.replaceTail(l.tail[offset-l.file.end:], len(l.blocks))
		l.file.end = offset
	}
}

func (l *scratchLog) getMemorySize() int {
	return cap(l.tail) + cap(l.blocks)*int(unsafe.Sizeof(block{}))
}

// skipBefore is decodeNext for a prefix of the records before end, and sets only r.time. A lookup skips half a block
// on average, so this handles the usual records, whose varints have one byte, without a call.
func (r *record) skipBefore(data []byte, end model.Time) []byte {
	const headerSize = 1 + idSize + 1
	offset, time := 0, r.time
	for offset+headerSize <= len(data) {
		delta, size := data[offset], data[offset+headerSize-1]
		if delta|size >= 0x80 || time+model.Time(delta) >= end {
			break
		}
		offset, time = offset+headerSize+int(size), time+model.Time(delta)
	}
	r.time = time
	return data[offset:]
}

// decodeNext replaces r with its successor, which is at the start of data, and returns the rest.
func (r *record) decodeNext(data []byte) []byte {
	r.time += model.Time(consumeUvarint(&data))
	r.id, data = (*model.TraceID)(data), data[len(r.id):]
	size := consumeUvarint(&data)
	r.payload = data[:size]
	return data[size:]
}

// consumeUvarint removes a varint from the start of data. It returns zero if there is none.
func consumeUvarint(data *[]byte) uint64 {
	value, size := binary.Uvarint(*data)
	*data = (*data)[max(size, 0):]
	return value
}
