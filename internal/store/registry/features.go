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
	next := s.visitFlowShapes(rows, rows.Sought.Buckets, isKnown, func(_ FlowPresence, _ model.Time, encoded []byte) {
		search.AddFlow(s.decodeShape(encoded))
	})
	return page[uint64]{Items: search.Found, Next: next}
}

// IsKnownBefore reports whether f is announced, and has had an unmarked record before end.
func (f *Flow) IsKnownBefore(end model.Time) bool { return f.IsAnnounced && f.FirstWhole < end }
