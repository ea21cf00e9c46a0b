package registry

import (
	"time"

	"flowdedup/internal/platform/model"
)

// FlowPresence describes a flow in a range of buckets.
type FlowPresence struct {
	// Newest is valid if BucketCount is not zero.
	Newest      RecordKey
	BucketCount int
}

// GetPresence returns a BucketCount of zero if buckets, each of length bucketLength, have no record of f.
func (f *Flow) GetPresence(buckets model.TimeRange, bucketLength time.Duration) FlowPresence {
	length, end := f.Runs.MeasureOverlap(buckets)
	return FlowPresence{
		Newest:      RecordKey{Bucket: end.Add(-bucketLength), Fingerprint: f.Fingerprint},
		BucketCount: int(length / bucketLength),
	}
}

// visitFlowShapes calls visit, in any order, for each selected flow of one page that has a record in buckets. It
// returns page.Next.
func (s *Snapshot) visitFlowShapes(
	rows scan, buckets model.TimeRange, isSelected func(*Flow) bool,
	visit func(flow FlowPresence, firstSeen model.Time, encoded []byte),
) (next []byte) {
	var flow Flow
	type missingShape struct {
		FlowPresence
		firstSeen model.Time
	}
	var missing []missingShape
	next = readPage(s, rows, s.scanTable, func(fingerprint, value *decoder) (_ struct{}, size int) {
		flow.Fingerprint = fingerprint.readID()
		s.recordError(flow.readEntry(value.data))
		switch presence := flow.GetPresence(buckets, s.settings.Bucket); {
		case presence.BucketCount == 0 || !isSelected(&flow):
		case flow.Shape != nil:
			visit(presence, flow.FirstSeen, flow.Shape)
		default:
			missing = append(missing, missingShape{presence, flow.FirstSeen})
		}
		return struct{}{}, maxPageSize / maxExaminedCount
	}).Next
	keys := make([]RecordKey, len(missing))
	for index, presence := range missing {
		keys[index] = presence.Newest
	}
	s.visitRecordShapes(keys, func(index int, encoded []byte) {
		visit(missing[index].FlowPresence, missing[index].firstSeen, encoded)
	})
	return next
}

// visitRecordShapes is visitEncodedShapes for the records at keys, which must be stored.
func (s *Snapshot) visitRecordShapes(keys []RecordKey, visit func(index int, encoded []byte)) {
	locations := make([]Location, len(keys))
	s.visitRecordValues(headerTable, keys, func(index int, value *decoder) {
		locations[index] = value.readHeader().shapeLocation
	})
	s.visitEncodedShapes(locations, visit)
}
