package registry

import (
	"context"
	"math"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
)

var findFragmentsMethod = newReadMethod[scan, page[int]]("registry.FindFragments")

// VisitFragments passes the indexes of the candidates that may be fragments of an announced flow of shard to visit. It
// needs model.FormatVersion5.
func (c *Client) VisitFragments(
	ctx context.Context, shard model.Shard, candidates []shape.Parts, visit func([]int) error,
) error {
	rows := scan{Lower: newKey(flowTable), Upper: newKey(flowTable).getEnd(), Candidates: candidates}
	return visitPages(ctx, c, findFragmentsMethod, shard, rows, visit)
}

func (s *Snapshot) findFragments(rows scan) page[int] {
	search := shape.NewFragmentSearch(rows.Candidates)
	next := s.visitFlowShapes(rows, model.TimeRange{To: math.MaxInt64}, NoWholeRecord, search.AddFlow)
	return page[int]{Items: search.Found, Next: next}
}

// ListFirstWholeRecords returns the selected records that would announce their flows with the marks from SetMarks. The
// caller may change those marks before Commit.
func (w *Writer) ListFirstWholeRecords(isSelected func(start model.Time) bool) (first []*Record, err error) {
	var records []*Record
	for _, record := range w.records {
		if record.Mark == Whole && record.IsAnnounced() && isSelected(record.Representative.Start) {
			records = append(records, record)
		}
	}
	if len(records) == 0 {
		return nil, nil
	}
	sortByFingerprint(records)
	state, flows := w.shard.view.GetState(), listEmptyFlows(records)
	err = w.shard.Read(func(snapshot *Snapshot) { snapshot.inheritFirstBuckets(flows, state) })
	for _, record := range records {
		if flows[0].Fingerprint != record.Key.Fingerprint {
			flows = flows[1:]
		}
		if flows[0].FirstWhole > record.Key.Bucket {
			first = append(first, record)
		}
	}
	return first, err
}
