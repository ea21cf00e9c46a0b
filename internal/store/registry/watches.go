package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// Watch is a link whose target may still open a window that the link means.
type Watch struct {
	_      struct{} `cbor:",toarray"`
	Record RecordKey
	Target model.TraceID
	// Deadline is the latest start of such a window.
	Deadline model.Time
	// Queue is DirectLinks if the link's source is the representative, SecondLinks or IndirectLinks.
	Queue Queue
}

func (m *machine) putWatches(watches []Watch) {
	for row := range slices.Chunk(watches, maxRowMembers) {
		var value key
		var deadline model.Time
		for _, watch := range row {
			value = append(value.addRecord(watch.Record).addID(watch.Target).addTime(watch.Deadline), byte(watch.Queue))
			deadline = max(deadline, watch.Deadline)
		}
		m.batch.Set(newKey(watchTable).addTime(deadline).addInteger(m.takeTaskNumber()), value)
	}
}

// ListWatches returns about limit of the watches whose deadlines are at or after the link cursor.
// cursor is nil for the first page, and next is nil after the last.
func (s *Snapshot) ListWatches(cursor []byte, limit int) (watches []Watch, next []byte) {
	if cursor == nil {
		cursor = newKey(watchTable).addTime(s.State.LinkCursor)
	}
	s.scanRows(cursor, newKey(watchTable).getEnd(), func(rowKey, value *decoder) bool {
		if len(watches) >= limit {
			next = append(newKey(watchTable), rowKey.data...)
			return false
		}
		for value.hasMore() {
			watch := Watch{Record: value.readRecord(), Target: value.readID(), Deadline: value.readTime()}
			if watch.Queue = Queue(value.readVarint()); watch.Deadline >= s.State.LinkCursor {
				watches = append(watches, watch)
			}
		}
		return true
	})
	return watches, next
}
