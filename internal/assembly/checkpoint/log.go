package checkpoint

import (
	"encoding/binary"
	"sort"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

const (
	// A block ends once it has blockSize bytes. A lookup reads whole blocks.
	blockSize = 4000
	// maxReadBlocks is the number of blocks to which the reads of a long scan grow.
	maxReadBlocks = 64

	idSize = len(model.TraceID{})
	// shortHeaderSize is the usual size of a record without its payload, with varints of one byte.
	shortHeaderSize = idSize + 2
	// maxRecordHeaderSize covers a record's time, trace ID and payload length.
	maxRecordHeaderSize = idSize + 2*binary.MaxVarintLen64
)

// Log selects one of a segment's sequences of records. docs/formats/checkpoints.md describes their content.
type Log int

// The logs.
const (
	Windows Log = iota
	OutgoingLinks
	IncomingLinks
	LateArrivals
	logCount
)

// Record is an entry of a log. The records of a log are in time order.
type Record struct {
	Time    model.Time
	ID      *model.TraceID
	Payload []byte
}

// Visitor receives a record, which is valid during the call only, and returns whether to continue.
type Visitor func(Record) bool

// Continuation locates a record in a partition's log: Skip records after the first one at Time. The zero value is
// the start of the log. It stays valid when a partition's owner changes.
type Continuation struct {
	_    struct{} `cbor:",toarray"`
	Time model.Time
	Skip int
}

func (c Continuation) isBefore(other Continuation) bool {
	return c.Time < other.Time || c.Time == other.Time && c.Skip < other.Skip
}

// AdvanceTo returns the later of c and the first record at time.
func (c Continuation) AdvanceTo(time model.Time) Continuation {
	if c.Time < time {
		return Continuation{Time: time}
	}
	return c
}

// block is the index entry of consecutive records.
type block struct {
	_                   struct{} `cbor:",toarray"`
	FirstTime, LastTime model.Time
	// Offset is relative to the segment, or in a Builder to the log.
	Offset, Size, RecordCount int
	// Checksum is zero in a Builder.
	Checksum uint64
	// firstIndex is the number of records in the preceding blocks.
	firstIndex int
}

// blockList is the blocks of one log of a segment.
type blockList []block

// UnmarshalCBOR decodes the blocks and restores their firstIndex.
func (l *blockList) UnmarshalCBOR(data []byte) error {
	err, recordCount := codec.Decode(data, (*[]block)(l)), 0
	for index := range *l {
		(*l)[index].firstIndex, recordCount = recordCount, recordCount+(*l)[index].RecordCount
	}
	return err
}

// skipBlocks removes the first blocks while all their records are at start.Time and before start. next is the
// continuation of the first record of blocks, before and after the call.
func skipBlocks(blocks []block, next *Continuation, start Continuation) []block {
	if len(blocks) == 0 || blocks[0].FirstTime != start.Time || next.Skip >= start.Skip {
		return blocks
	}
	offset := next.Skip - blocks[0].firstIndex
	blocks = blocks[sort.Search(len(blocks), func(index int) bool {
		return blocks[index].LastTime > start.Time || offset+blocks[index].firstIndex+blocks[index].RecordCount > start.Skip
	}):]
	if len(blocks) > 0 {
		next.Skip = offset + blocks[0].firstIndex
	}
	return blocks
}

// blockReader returns the content of consecutive blocks, for which it may use buffer.
type blockReader func(blocks []block, buffer *[]byte) ([]byte, error)

// getExtent returns the bytes that consecutive blocks occupy.
func getExtent(blocks []block) (start, end int) {
	last := blocks[len(blocks)-1]
	return blocks[0].Offset, last.Offset + last.Size
}

// scanBlocks calls visit for each record from start on whose time is before end. If visit returns false, it returns
// the continuation of that record.
func scanBlocks(
	blocks []block, read blockReader, start Continuation, end model.Time, visit Visitor,
) (*Continuation, error) {
	blocks = blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].LastTime >= start.Time }):]
	blocks = blocks[:sort.Search(len(blocks), func(index int) bool { return blocks[index].FirstTime >= end })]
	next := Continuation{Time: start.Time}
	blocks = skipBlocks(blocks, &next, start)
	var buffer []byte
	defer func() { bufferpool.Put(buffer) }()
	for count := 1; len(blocks) > 0; {
		batch := blocks[:min(count, len(blocks))]
		content, err := read(batch, &buffer)
		if err != nil {
			return nil, err
		}
		for _, current := range batch {
			entry, data := Record{Time: current.FirstTime}, content[current.Offset-batch[0].Offset:][:current.Size]
			for data = entry.skipBefore(data, start.Time); len(data) > 0; next.Skip++ {
				if data = entry.decodeNext(data); entry.Time >= end {
					return nil, nil
				}
				if entry.Time != next.Time {
					next = Continuation{Time: entry.Time}
				}
				if !next.isBefore(start) && !visit(entry) {
					return new(next), nil
				}
			}
		}
		if start.isBefore(next) {
			count = min(2*count, maxReadBlocks)
		}
		blocks = skipBlocks(blocks[len(batch):], &next, start)
	}
	return nil, nil
}

// skipBefore is decodeNext for a prefix of the records before end, and sets only r.Time. A lookup skips half a block
// on average, so this handles the usual records, whose varints have one byte, without a call.
func (r *Record) skipBefore(data []byte, end model.Time) []byte {
	offset, time := 0, r.Time
	for offset+shortHeaderSize <= len(data) {
		delta, size := data[offset], data[offset+shortHeaderSize-1]
		if delta|size >= 0x80 || time+model.Time(delta) >= end {
			break
		}
		offset, time = offset+shortHeaderSize+int(size), time+model.Time(delta)
	}
	r.Time = time
	return data[offset:]
}

// decodeNext replaces r with its successor, which is at the start of data, and returns the rest.
func (r *Record) decodeNext(data []byte) []byte {
	if delta, size := data[0], int(data[shortHeaderSize-1]); int(delta)|size < 0x80 {
		r.Time, r.ID, r.Payload = r.Time+model.Time(delta), (*model.TraceID)(data[1:]), data[shortHeaderSize:][:size]
		return data[shortHeaderSize+size:]
	}
	r.Time += model.Time(ConsumeUvarint(&data))
	r.ID, data = (*model.TraceID)(data), data[idSize:]
	size := ConsumeUvarint(&data)
	r.Payload = data[:size]
	return data[size:]
}

// ConsumeUvarint removes a varint from the start of data. It returns zero if there is none.
func ConsumeUvarint(data *[]byte) uint64 {
	value, size := binary.Uvarint(*data)
	*data = (*data)[max(size, 0):]
	return value
}
