package registry

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// Order is the key by which a Selection ranks records.
type Order int

// Records are in descending order of the named value, and then in order of fingerprint.
const (
	ByFingerprint Order = iota
	ByTraceCount
	ByRarity
	ByErrorCount
	BySlowness
	ByFirstSeen
)

// GetRank returns the value of record by which o sorts.
func (o Order) GetRank(record *Record) int64 {
	switch o {
	case ByTraceCount:
		return int64(record.Counts.TraceCount)
	case ByRarity:
		return -int64(record.Counts.TraceCount)
	case ByErrorCount:
		return int64(record.Counts.ErrorCount)
	case BySlowness:
		_, bound := record.Counts.Durations.GetQuantileBounds(0.99)
		return int64(bound)
	case ByFirstSeen:
		return int64(record.FirstSeen)
	default:
		return 0
	}
}

// RankedFlow is a record of a known bucket, with its rank.
type RankedFlow struct {
	Rank        int64
	Fingerprint model.Fingerprint
}

// CompareRanks defines the order of a Selection.
func CompareRanks(left, right RankedFlow) int {
	if left.Rank != right.Rank {
		return cmp.Compare(right.Rank, left.Rank)
	}
	return left.Fingerprint.Compare(right.Fingerprint)
}

// Selection is a filter and an order of the records of a bucket. A nil flag matches both values.
type Selection struct {
	Labels                                 shape.Filter
	IsComplete, IsNew, IsSubset, HasErrors *bool
	MinCount, MaxCount                     uint64
	// NewSince, unless zero, selects the flows that no earlier bucket has.
	NewSince model.Time
	// TraceIDPrefix applies to the representative.
	TraceIDPrefix []byte
	Order         Order
}

func matchesFlag(expected *bool, actual bool) bool { return expected == nil || *expected == actual }

// MatchesHeader applies the conditions other than Labels. IsNew and NewSince need a record with a Novelty.
func (s *Selection) MatchesHeader(record *Record) bool {
	isNewSince := s.NewSince == 0 || record.IsAnnounced() && min(record.Key.Bucket, record.FirstWhole) >= s.NewSince
	return matchesFlag(s.IsComplete, record.IsComplete) &&
		matchesFlag(s.IsSubset, record.Novelty == SubsetFlow) &&
		matchesFlag(s.HasErrors, record.Counts.ErrorCount > 0) &&
		bytes.HasPrefix(record.Representative.ID[:], s.TraceIDPrefix) &&
		s.MinCount <= record.Counts.TraceCount && record.Counts.TraceCount <= s.MaxCount &&
		(record.Novelty == NoNovelty || matchesFlag(s.IsNew, record.Novelty == NewFlow) && isNewSince)
}

// topQuery lets a shard omit the records that Selection excludes, and those that Limit other matches precede.
type topQuery struct {
	Selection *Selection
	Limit     int
	// HasIgnoreRule is that of the bucket's identity rules.
	HasIgnoreRule bool
}

// MaxTopLimit is the highest limit of VisitTopRecords.
const MaxTopLimit = maxKeysPerCall

// VisitTopRecords is VisitRecords for a superset of the first limit records of selection, to which visit must apply
// selection. It returns the number of further matches.
func (c *Client) VisitTopRecords(
	ctx context.Context, shard model.Shard, query RecordQuery, selection *Selection, limit int,
	visit func([]*Record) error,
) (omittedCount int, err error) {
	rows := query.newScan()
	rules := c.view.GetState().Identity.GetRules(query.Bucket)
	rows.Top = &topQuery{Selection: selection, Limit: limit, HasIgnoreRule: rules.HasIgnoreRule()}
	err = visitWholePages(ctx, c, listRecordsMethod, shard, rows, func(result page[*Record]) error {
		omittedCount += result.OmittedCount
		return visit(result.Items)
	})
	return omittedCount, err
}

// topPage is the state of one page of a topQuery.
type topPage struct {
	topQuery
	// matches has the records that certainly match. The caller must decide on the undecided ones.
	matches, undecided []RankedFlow
	// unmatched has the records that match if their shapes, at shapeLocations, do.
	unmatched      []RankedFlow
	shapeLocations []Location
}

func (p *topPage) addRecord(record *Record) {
	if !p.Selection.MatchesHeader(record) {
		return
	}
	switch flow := (RankedFlow{p.Selection.Order.GetRank(record), record.Key.Fingerprint}); {
	case record.Novelty == NoNovelty && (p.Selection.IsNew != nil || p.Selection.NewSince != 0):
		p.undecided = append(p.undecided, flow)
	case p.Selection.Labels.IsEmpty():
		p.matches = append(p.matches, flow)
	default:
		p.unmatched, p.shapeLocations = append(p.unmatched, flow), append(p.shapeLocations, record.shapeLocation)
	}
}

func (s *Snapshot) listTopRecords(rows scan) page[*Record] {
	top, bucket := topPage{topQuery: *rows.Top}, (&decoder{data: rows.Lower[1:]}).readTime()
	var batch recordBatch
	next := key(rows.Lower)
	for count := 0; next != nil && count < maxExaminedCount && len(top.undecided) < batchRecordCount; {
		next = s.readBatch(&batch, next, rows.Upper)
		for _, record := range batch.records {
			top.addRecord(record)
		}
		count += len(batch.records)
		if s.IsPastDeadline() {
			break
		}
	}
	s.visitEncodedShapes(top.shapeLocations, func(index int, encoded []byte) {
		flow := top.unmatched[index]
		labels := top.Selection.Labels.RemoveFingerprint(flow.Fingerprint)
		if !labels.MayMatchEncoded(encoded, top.HasIgnoreRule) {
			return
		}
		stored := s.decodeShape(encoded)
		if labels.IsEmpty() || labels.MatchesShape(stored) {
			top.matches = append(top.matches, flow)
		} else if stored.MayOmitLabels(top.HasIgnoreRule) {
			top.undecided = append(top.undecided, flow)
		}
	})
	return s.readTopPage(&top, bucket, rows.Detail, next)
}

// readTopPage ends the page before next if that has too many undecided records.
func (s *Snapshot) readTopPage(top *topPage, bucket model.Time, detail Detail, next key) page[*Record] {
	compareFingerprints := func(left, right RankedFlow) int { return left.Fingerprint.Compare(right.Fingerprint) }
	if len(top.undecided) > maxKeysPerCall {
		slices.SortFunc(top.undecided, compareFingerprints)
		end := top.undecided[maxKeysPerCall]
		top.matches = slices.DeleteFunc(top.matches, func(flow RankedFlow) bool { return compareFingerprints(flow, end) > 0 })
		top.undecided, next = top.undecided[:maxKeysPerCall], newKey(headerTable).addTime(bucket).addID(end.Fingerprint)
	}
	kept := selectFirst(top.matches, top.Limit)
	flows := slices.SortedFunc(slices.Values(slices.Concat(kept, top.undecided)), compareFingerprints)
	keys := make([]RecordKey, len(flows))
	for index, flow := range flows {
		keys[index] = RecordKey{Bucket: bucket, Fingerprint: flow.Fingerprint}
	}
	records := s.getRecords(recordSelection{Keys: keys, Detail: detail})
	return page[*Record]{Items: records, Next: next, OmittedCount: len(top.matches) - len(kept)}
}

// selectFirst returns the first limit flows in the order of CompareRanks.
func selectFirst(flows []RankedFlow, limit int) (first []RankedFlow) {
	for _, flow := range flows {
		if len(first) < limit || limit > 0 && CompareRanks(flow, first[limit-1]) < 0 {
			position, _ := slices.BinarySearchFunc(first, flow, CompareRanks)
			first = slices.Insert(first[:min(len(first), limit-1)], position, flow)
		}
	}
	return first
}
