package analysis

import (
	"context"
	"errors"
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// incompleteSearch finds the incomplete shapes of a range that have a label which neither the baseline nor an earlier
// shape of the range has. A torn trace of a stored flow has no such label. It takes up to five scans of the shapes, and
// memory for each distinct label of the candidates.
type incompleteSearch struct {
	*reader
	comparedRanges
	// hasCandidates is true if the range has a firstIncompleteShape. announcedCandidates has those whose fingerprints
	// are flows in other buckets.
	hasCandidates       bool
	announcedCandidates map[model.Fingerprint]bool
	// sought has the hashes of the candidates' labels, without those that have been found in the baseline.
	sought map[uint64]bool
}

func (r *reader) newIncompleteSearch(ranges comparedRanges) *incompleteSearch {
	return &incompleteSearch{
		reader: r, comparedRanges: ranges, announcedCandidates: map[model.Fingerprint]bool{}, sought: map[uint64]bool{},
	}
}

// addCandidate takes a firstIncompleteShape.
func (s *incompleteSearch) addCandidate(ctx context.Context, change flowChange) error {
	s.hasCandidates = true
	if !change.isAnnounced {
		return nil
	}
	s.announcedCandidates[change.Newest.Fingerprint] = true
	return s.RetainMemory(ctx, query.EntryMemory/2)
}

func (s *incompleteSearch) isCandidate(flow *registry.Flow) bool {
	return s.announcedCandidates[flow.Fingerprint] ||
		!flow.IsAnnounced && s.GetPresence(flow, s.baseline).BucketCount == 0
}

// listShapes returns the selected page of the shapes, and their total number.
func (s *incompleteSearch) listShapes(
	ctx context.Context, selection *changeSelection,
) ([]api.IncompleteShape, int, error) {
	holders, err := s.findFirstHolders(ctx)
	if err != nil {
		return nil, 0, err
	}
	list, newLabels := s.newChangeList(selection), map[model.Fingerprint][]uint64{}
	for label, first := range holders {
		for _, candidate := range first.candidates {
			fingerprint := candidate.Newest.Fingerprint
			newLabels[fingerprint] = append(newLabels[fingerprint], label)
			if len(newLabels[fingerprint]) > 1 {
				continue
			}
			if err := list.addFlow(ctx, flowChange{Presence: candidate}); err != nil {
				return nil, 0, err
			}
		}
	}
	page, count, err := list.readPage(ctx, true)
	if err != nil {
		return nil, 0, err
	}
	shapes, err := s.describeIncompleteShapes(ctx, page, newLabels)
	return shapes, count, err
}

// findFirstHolders returns the first shapes of each label that a candidate has and the baseline lacks.
func (s *incompleteSearch) findFirstHolders(ctx context.Context) (labelHolders, error) {
	if !s.hasCandidates {
		return nil, nil
	}
	if err := s.collectLabels(ctx); err != nil {
		return nil, err
	}
	if err := s.removeKnownLabels(ctx); err != nil {
		return nil, err
	}
	// The stored shapes usually have all labels, which spares reading the representatives of large flows.
	hasTruncated, err := s.removeBaselineLabels(ctx, false)
	if err == nil && hasTruncated {
		_, err = s.removeBaselineLabels(ctx, true)
	}
	if err != nil || len(s.sought) == 0 {
		return nil, err
	}
	holders := labelHolders{}
	err = records.ScanShapes(ctx, &s.Reader, s.current, s.listHolders, func(holder labelHolder) error {
		return s.RetainMemory(ctx, holders.addHolder(holder)*query.EntryMemory)
	})
	return holders, err
}

func selectAnyShape(*records.ShapedFlow, *shape.Shape) bool { return true }

// collectLabels fills s.sought.
func (s *incompleteSearch) collectLabels(ctx context.Context) error {
	listLabels := func(ctx context.Context, flows records.DecodedFlows) ([]uint64, error) {
		labels := map[uint64]bool{}
		err := s.VisitCompletedFlows(ctx, flows, selectAnyShape, func(_ *records.ShapedFlow, whole *shape.Shape, _ bool) {
			for _, label := range whole.HashLabels() {
				labels[label] = true
			}
		})
		return slices.Collect(maps.Keys(labels)), err
	}
	source := s.Registry.VisitFlowsWithShapes
	addLabel := func(label uint64) error {
		if s.sought[label] {
			return nil
		}
		s.sought[label] = true
		return s.RetainMemory(ctx, query.EntryMemory)
	}
	return records.ScanSelectedShapes(ctx, &s.Reader, source, s.current, s.isCandidate, listLabels, addLabel)
}

// removeKnownLabels lets the shards search the flows of the baseline, which have all labels of their torn traces.
func (s *incompleteSearch) removeKnownLabels(ctx context.Context) error {
	if s.baseline.From == s.baseline.To {
		return nil
	}
	return s.scanKnownFeatures(ctx, slices.Collect(maps.Keys(s.sought)), s.baseline, func(label uint64) {
		delete(s.sought, label)
	})
}

// removeBaselineLabels deletes the labels of the baseline's stored shapes from s.sought or, if readsTruncated, those of
// the representatives of its truncated shapes.
func (s *incompleteSearch) removeBaselineLabels(ctx context.Context, readsTruncated bool) (hasTruncated bool, _ error) {
	if len(s.sought) == 0 || s.baseline.From == s.baseline.To {
		return false, nil
	}
	type pageResult struct {
		labels       map[uint64]bool
		hasTruncated bool
	}
	searchPage := func(ctx context.Context, flows records.DecodedFlows) (_ []pageResult, err error) {
		result := pageResult{labels: map[uint64]bool{}}
		addShape := func(_ *records.ShapedFlow, known *shape.Shape, _ bool) {
			result.hasTruncated = result.hasTruncated || known.IsTruncated()
			for _, label := range s.listSoughtLabels(known) {
				result.labels[label] = true
			}
		}
		if readsTruncated {
			isTruncated := func(_ *records.ShapedFlow, stored *shape.Shape) bool { return stored.IsTruncated() }
			err = s.VisitCompletedFlows(ctx, flows, isTruncated, addShape)
		} else {
			for flow, stored := range flows {
				addShape(flow, stored, false)
			}
		}
		return []pageResult{result}, err
	}
	found := map[uint64]bool{} // The shards' goroutines read s.sought during the scan.
	err := records.ScanShapes(ctx, &s.Reader, s.baseline, searchPage, func(result pageResult) error {
		maps.Copy(found, result.labels)
		hasTruncated = hasTruncated || result.hasTruncated
		if len(found) == len(s.sought) {
			return query.ErrScanDone
		}
		return nil
	})
	maps.DeleteFunc(s.sought, func(label uint64, _ bool) bool { return found[label] })
	if errors.Is(err, query.ErrScanDone) {
		err = nil
	}
	return hasTruncated, err
}

func (s *incompleteSearch) listSoughtLabels(flow *shape.Shape) []uint64 {
	return slices.DeleteFunc(flow.HashLabels(), func(label uint64) bool { return !s.sought[label] })
}

// labelHolder is a shape of the range that has sought labels.
type labelHolder struct {
	records.Presence
	labels      []uint64
	isCandidate bool
	// start is the window start of its first representative in the range.
	start model.Time
}

// listHolders is safe for concurrent use.
func (s *incompleteSearch) listHolders(
	ctx context.Context, flows records.DecodedFlows,
) (holders []labelHolder, _ error) {
	var firstKeys []registry.RecordKey
	err := s.VisitCompletedFlows(ctx, flows, selectAnyShape, func(flow *records.ShapedFlow, whole *shape.Shape, _ bool) {
		if labels := s.listSoughtLabels(whole); len(labels) > 0 {
			holder := labelHolder{Presence: flow.Presence, labels: labels, isCandidate: s.isCandidate(&flow.Flow)}
			holders, firstKeys = append(holders, holder), append(firstKeys, getFirstKey(&flow.Flow, s.current))
		}
	})
	if err != nil {
		return nil, err
	}
	records, err := s.LookUpRecords(ctx, firstKeys, registry.WithoutCounts)
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		holders[index].start = record.Representative.Start
	}
	return holders, nil
}

// getFirstKey returns the key of the first record of flow in buckets, which have one.
func getFirstKey(flow *registry.Flow, buckets model.TimeRange) registry.RecordKey {
	first := flow.Runs[slices.IndexFunc(flow.Runs, buckets.Overlaps)]
	return registry.RecordKey{Bucket: max(first.From, buckets.From), Fingerprint: flow.Fingerprint}
}

// firstHolders has the earliest start of a shape with one label, and the candidates that have both.
type firstHolders struct {
	start      model.Time
	candidates []records.Presence
}

// labelHolders is indexed by the hash of a label.
type labelHolders map[uint64]firstHolders

// addHolder returns the number of entries by which h has grown, which can be negative.
func (h labelHolders) addHolder(holder labelHolder) (addedCount int) {
	for _, label := range holder.labels {
		first, isKnown := h[label]
		if isKnown && first.start < holder.start {
			continue
		}
		if !isKnown || holder.start < first.start {
			addedCount -= len(first.candidates)
			first = firstHolders{start: holder.start}
		}
		if holder.isCandidate {
			first.candidates = append(first.candidates, holder.Presence)
			addedCount++
		}
		h[label] = first
	}
	return addedCount
}

// describeIncompleteShapes adds the spans with newLabels to page.
func (r *reader) describeIncompleteShapes(
	ctx context.Context, page []api.ChangedFlow, newLabels map[model.Fingerprint][]uint64,
) ([]api.IncompleteShape, error) {
	keys := make([]registry.RecordKey, len(page))
	for index := range page {
		keys[index] = getRecordKey(&page[index].Flow)
	}
	shapes := make([]api.IncompleteShape, 0, len(page))
	err := r.VisitKeys(ctx, keys, registry.WithoutCounts, func(record *registry.Record) error {
		whole, err := r.readWholeShape(ctx, record)
		if err != nil {
			return err
		}
		described := api.IncompleteShape{ChangedFlow: page[len(shapes)]}
		described.NewSpans, err = r.convertLabels(ctx, selectLabels(whole, newLabels[record.Key.Fingerprint]))
		shapes = append(shapes, described)
		return err
	})
	return shapes, err
}

// selectLabels returns the labels of flow, which may be nil, that have one of hashes. It sorts hashes.
func selectLabels(flow *shape.Shape, hashes []uint64) (selected []shape.LabelCount) {
	if flow == nil {
		return nil
	}
	slices.Sort(hashes)
	counts := flow.CountLabels()
	for index, hash := range flow.HashLabels() {
		if _, isFound := slices.BinarySearch(hashes, hash); isFound {
			selected = append(selected, counts[index])
		}
	}
	return selected
}
