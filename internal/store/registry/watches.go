package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// watchFromFlag is added to the encoded queue of a watch that has a From.
const watchFromFlag = 0x20

// minWatchSize is the encoded size of a watch without a From.
const minWatchSize = memberSize + 1

// Watch is a link whose target may still open a window that the link means.
type Watch struct {
	_      struct{} `cbor:",toarray"`
	Record RecordKey
	Target model.TraceID
	// From, unless zero, is the earliest start of such a window, and Deadline the latest.
	From     model.Time `cbor:"-"`
	Deadline model.Time
	// Queue is DirectLinks if the link's source is the representative, SecondLinks or IndirectLinks.
	Queue Queue
}

// Watches is a list with a packed encoding.
type Watches []Watch

// MarshalBinary encodes the watches as in a row.
func (w Watches) MarshalBinary() ([]byte, error) { return appendWatches(nil, w), nil }

// UnmarshalBinary appends the watches that MarshalBinary encoded.
func (w *Watches) UnmarshalBinary(data []byte) error {
	packed := decoder{data: data}
	for *w = slices.Grow(*w, len(data)/minWatchSize); packed.hasMore(); {
		*w = append(*w, packed.readWatch())
	}
	return packed.err
}

func appendWatches(data key, watches []Watch) key {
	data = slices.Grow(data, len(watches)*(minWatchSize+integerSize/2))
	for _, watch := range watches {
		data = data.addRecord(watch.Record).addID(watch.Target).addTime(watch.Deadline)
		if watch.From == 0 {
			data = append(data, byte(watch.Queue))
		} else {
			data = appendVarints(data, uint64(watch.Queue|watchFromFlag), uint64(watch.Deadline-watch.From))
		}
	}
	return data
}

func (d *decoder) readWatch() Watch {
	watch := Watch{Record: d.readRecord(), Target: d.readID(), Deadline: d.readTime(), Queue: Queue(d.readVarint())}
	if watch.Queue&watchFromFlag != 0 {
		watch.Queue, watch.From = watch.Queue&^watchFromFlag, watch.Deadline-model.Time(d.readVarint())
	}
	return watch
}

func (m *machine) putWatches(watches []Watch) {
	for row := range slices.Chunk(watches, maxRowMembers) {
		var deadline model.Time
		for _, watch := range row {
			deadline = max(deadline, watch.Deadline)
		}
		m.batch.Set(newKey(watchTable).addTime(deadline).addInteger(m.takeTaskNumber()), appendWatches(nil, row))
	}
}

// ListWatches returns about limit of the watches that a window can match which opened from the link cursor on and
// before end. cursor is nil for the first page, and next is nil after the last.
func (s *Snapshot) ListWatches(cursor []byte, end model.Time, limit int) (watches []Watch, next []byte) {
	if cursor == nil {
		cursor = newKey(watchTable).addTime(s.State.LinkCursor)
	}
	// The limit on the skipped watches bounds the lifetime of the snapshot.
	const maxSkippedFactor = 64
	readCount := 0
	s.scanRows(cursor, newKey(watchTable).getEnd(), func(rowKey, value *decoder) bool {
		if len(watches) >= limit || readCount >= maxSkippedFactor*limit {
			next = append(newKey(watchTable), rowKey.data...)
			return false
		}
		for ; value.hasMore(); readCount++ {
			if watch := value.readWatch(); watch.Deadline >= s.State.LinkCursor && watch.From < end {
				watches = append(watches, watch)
			}
		}
		return true
	})
	return watches, next
}
