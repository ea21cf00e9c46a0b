package registry

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

var findFeaturesMethod = newReadMethod[scan, page[uint64]]("registry.FindFeatures")

// featureQuery selects those of Features that an announced flow with a record in Buckets has.
type featureQuery struct {
	Features []uint64
	Buckets  model.TimeRange
}

// VisitKnownFeatures passes those of features that an announced flow of shard has in buckets to visit, in pages. The
// shard searches, because the shapes of a week are about 60 MB.
func (c *Client) VisitKnownFeatures(
	ctx context.Context, shard model.Shard, features []uint64, buckets model.TimeRange, visit func([]uint64) error,
) error {
	rows := scan{Lower: newKey(flowTable), Upper: newKey(flowTable).getEnd(), Sought: &featureQuery{features, buckets}}
	return visitPages(ctx, c, findFeaturesMethod, shard, rows, visit)
}

func (s *Snapshot) findFeatures(rows scan) page[uint64] {
	if rows.Sought == nil {
		return page[uint64]{}
	}
	search := shape.NewFeatureSearch(rows.Sought.Features)
	isKnown := func(flow *Flow) bool { return flow.IsKnownBefore(rows.Sought.Buckets.To) }
	next := s.visitFlowShapes(rows, rows.Sought.Buckets, isKnown, search.AddFlow)
	return page[uint64]{Items: search.Found, Next: next}
}

// IsKnownBefore reports whether f is announced, and has had an unmarked record before end.
func (f *Flow) IsKnownBefore(end model.Time) bool { return f.IsAnnounced && f.FirstWhole < end }

// visitFlowShapes calls visit for each selected flow of one page that has a record in buckets. It returns page.Next.
func (s *Snapshot) visitFlowShapes(
	rows scan, buckets model.TimeRange, isSelected func(*Flow) bool, visit func(*shape.Shape),
) (next []byte) {
	shapes := new(shape.Decoder)
	addShape := func(encoded []byte) {
		decoded, err := shapes.Decode(encoded)
		if s.recordError(err); err == nil {
			visit(decoded)
		}
	}
	var flow Flow
	var missing []RecordKey
	next = readPage(s, rows, s.scanTable, func(fingerprint, value *decoder) (_ struct{}, size int) {
		s.recordError(flow.readEntry(value.data))
		switch length, end := flow.Runs.MeasureOverlap(buckets); {
		case length == 0 || !isSelected(&flow):
		case flow.Shape != nil:
			addShape(flow.Shape)
		default:
			missing = append(missing, RecordKey{Bucket: end.Add(-s.machine.settings.Bucket), Fingerprint: fingerprint.readID()})
			return struct{}{}, maxPageSize / maxKeysPerCall
		}
		return struct{}{}, idSize
	}).Next
	for _, record := range s.getRecords(recordSelection{Keys: missing, Detail: WithoutCounts}) {
		if record == nil {
			s.recordError(errMalformed)
		} else {
			addShape(record.Shape)
		}
	}
	return next
}
