package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// lookupBatchSize is the number of records that are read by key at a time.
const lookupBatchSize = 1024

// errScanDone ends a scan early without failing it.
var errScanDone = errors.New("scan ended early")

// selection is the filter, order and page of a list of records.
type selection struct {
	labels                                 shape.Filter
	isComplete, isNew, isSubset, hasErrors *bool
	minCount, maxCount                     uint64
	newSince                               model.Time
	// after, if set, excludes the fingerprints up to and including it.
	after *model.Fingerprint
	// getRank is nil for fingerprint order. Otherwise records are in descending order of rank.
	getRank func(*registry.Record) int64
	// limit is math.MaxInt if the request has none.
	offset, limit int
}

func parseSelection(p *parameters) *selection {
	s := &selection{
		labels: shape.Filter{
			Service: p.getText("service"), Operation: p.getText("operation"),
			Tags:  slices.DeleteFunc(p.query["tag"], func(tag string) bool { return tag == "" }),
			Words: strings.Fields(strings.ToLower(p.getText("search"))),
		},
		isComplete: p.getBool("complete"), isNew: p.getBool("new"), isSubset: p.getBool("subset"),
		hasErrors: p.getBool("errors"),
		minCount:  uint64(p.getCount("min_count", 0)), maxCount: uint64(p.getCount("max_count", math.MaxInt)),
		newSince: p.getTime("new_since", 0),
		offset:   p.getCount("offset", 0), limit: cmp.Or(p.getCount("limit", 0), math.MaxInt),
	}
	if after := new(model.Fingerprint); p.readValue("after", after) {
		s.after = after
	}
	switch order := p.getText("sort"); order {
	case "", "fingerprint":
	case "count":
		s.getRank = func(record *registry.Record) int64 { return int64(record.Counts.TraceCount) }
	case "rare":
		s.getRank = func(record *registry.Record) int64 { return -int64(record.Counts.TraceCount) }
	case "errors":
		s.getRank = func(record *registry.Record) int64 { return int64(record.Counts.ErrorCount) }
	case "slow":
		s.getRank = func(record *registry.Record) int64 { return int64(getQuantile(record.Counts.Durations, 0.99)) }
	case "new":
		s.getRank = func(record *registry.Record) int64 { return int64(record.FirstSeen) }
	default:
		p.rejectRequest("sort %.80q is not fingerprint, count, rare, errors, slow or new", order)
	}
	if s.after != nil && s.getRank != nil {
		p.rejectRequest("after requires sort=fingerprint; use offset with other orders")
	}
	return s
}

func (s *selection) hasFilter() bool {
	return !s.labels.IsEmpty() || cmp.Or(s.isComplete, s.isNew, s.isSubset, s.hasErrors) != nil ||
		s.minCount > 0 || s.maxCount < math.MaxInt || s.newSince != 0
}

func matchesFlag(expected *bool, actual bool) bool { return expected == nil || *expected == actual }

func (s *selection) matchesHeader(record *registry.Record) bool {
	return matchesFlag(s.isComplete, record.IsComplete) &&
		matchesFlag(s.isSubset, record.Novelty == registry.SubsetFlow) &&
		matchesFlag(s.hasErrors, record.Counts.ErrorCount > 0) &&
		s.minCount <= record.Counts.TraceCount && record.Counts.TraceCount <= s.maxCount &&
		(s.after == nil || *s.after != record.Key.Fingerprint)
}

// matchLabels applies filter to the encoded shape of the record at key. It reads the representative if the shape
// omits labels and does not match.
func (r *reader) matchLabels(
	ctx context.Context, filter *shape.Filter, key registry.RecordKey, encoded []byte,
) (bool, error) {
	filter = removeFingerprintWords(filter, key.Fingerprint)
	if filter.IsEmpty() {
		return true, nil
	}
	stored, err := r.decoder.Decode(encoded)
	if err != nil {
		return false, err
	}
	if isMatch := filter.MatchesShape(stored); isMatch || !r.omitsLabels(stored, key.Bucket) {
		return isMatch, nil
	}
	unmatched := filter.RemoveMatched(stored)
	err = r.visitWholeShapes(ctx, []registry.RecordKey{key}, func(_ int, whole *shape.Shape) {
		unmatched = unmatched.RemoveMatched(whole)
	})
	return err == nil && unmatched.IsEmpty(), err
}

func (r *reader) readRepresentative(ctx context.Context, record *registry.Record) (otlp.StoredTrace, error) {
	defer r.recordProgress()
	if traces := record.Prefetched.Traces; len(traces) > 0 && len(traces[0]) > 0 {
		return otlp.StoredTrace{Data: traces[0]}, nil
	}
	return r.Registry.GetTrace(ctx, registry.Member{Record: record.Key, Trace: record.Representative})
}

// scanBucket passes the records of query to visit in fingerprint order. visit may return errScanDone.
func (r *reader) scanBucket(ctx context.Context, query registry.RecordQuery, visit func(*registry.Record) error) error {
	mode := orderedScan
	if query.Detail == registry.WithTraces {
		mode = orderedTraceScan
	}
	err := scanShards(ctx, r, mode, r.newRecordSource(query), visit)
	if err != nil && !errors.Is(err, errScanDone) {
		return err
	}
	return r.confirmRetained(ctx, query.Bucket)
}

func (r *reader) newRecordSource(query registry.RecordQuery) pageSource[*registry.Record] {
	return func(ctx context.Context, shard model.Shard, emit func([]*registry.Record) error) error {
		return r.Registry.VisitRecords(ctx, shard, query, emit)
	}
}

// scanMatches is scanBucket for the records that pass the filters of s.
func (r *reader) scanMatches(
	ctx context.Context, query registry.RecordQuery, s *selection, visit func(*registry.Record) error,
) error {
	query.MinTraceCount = s.minCount
	return r.scanBucket(ctx, query, func(record *registry.Record) error {
		if !s.matchesHeader(record) {
			return nil
		}
		if s.newSince != 0 {
			if isNew, err := r.isNewSince(ctx, record, s.newSince); err != nil || !isNew {
				return err
			}
		}
		if s.isNew != nil {
			if isNew, err := r.isNew(ctx, record); err != nil || isNew != *s.isNew {
				return err
			}
		}
		if isMatch, err := r.matchLabels(ctx, &s.labels, record.Key, record.Shape); !isMatch {
			return err
		}
		return visit(record)
	})
}

// visitUnsortedPage passes the page of s to visit, in fingerprint order.
func (r *reader) visitUnsortedPage(
	ctx context.Context, query registry.RecordQuery, s *selection, visit func(*registry.Record) error,
) error {
	if s.after != nil {
		query.From = *s.after
	}
	if s.limit < lookupBatchSize && s.offset == 0 && !s.hasFilter() {
		// The scan reads ahead in several shards, and full pages of them would far exceed the response.
		query.FirstPageSize = 1 + s.limit/scanConcurrency
	}
	position := -s.offset
	return r.scanMatches(ctx, query, s, func(record *registry.Record) error {
		if position++; position <= 0 {
			return nil
		}
		if err := visit(record); err != nil || position < s.limit {
			return err
		}
		return errScanDone
	})
}

// listSortedPage returns the keys of the page of s in order of rank, and the number of all matches.
func (r *reader) listSortedPage(
	ctx context.Context, bucket model.Time, s *selection,
) (keys []registry.RecordKey, matchCount int, err error) {
	type match struct {
		rank        int64
		fingerprint model.Fingerprint
	}
	matches := topList[match]{limit: s.offset + min(s.limit, math.MaxInt-s.offset), compare: func(left, right match) int {
		if left.rank != right.rank {
			return cmp.Compare(right.rank, left.rank)
		}
		return left.fingerprint.Compare(right.fingerprint)
	}}
	query := registry.RecordQuery{Bucket: bucket}
	if s.labels.IsEmpty() {
		query.Detail = registry.WithoutShape
	}
	err = r.scanMatches(ctx, query, s, func(record *registry.Record) error {
		return matches.addItem(ctx, &r.requestMemory, match{rank: s.getRank(record), fingerprint: record.Key.Fingerprint})
	})
	if err != nil {
		return nil, 0, err
	}
	for _, match := range matches.listItems()[min(s.offset, matches.count):] {
		keys = append(keys, registry.RecordKey{Bucket: bucket, Fingerprint: match.fingerprint})
	}
	return keys, matches.count, nil
}

// visitKeys passes the record of each of keys, which were stored when they were listed, to visit.
func (r *reader) visitKeys(
	ctx context.Context, keys []registry.RecordKey, detail registry.Detail, visit func(*registry.Record) error,
) error {
	size := min(len(keys), lookupBatchSize) * recordMemory
	if detail > registry.HeaderOnly {
		// Each shard returns up to a page of lists.
		size += min(len(keys), traceScanConcurrency) * pageMemory
	}
	defer r.freeMemory(size)
	if err := r.retainMemory(ctx, size); err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, lookupBatchSize) {
		records, err := r.lookUpRecords(ctx, batch, detail)
		if err != nil {
			return err
		}
		r.recordProgress()
		for _, record := range records {
			if err := visit(record); err != nil {
				return err
			}
		}
	}
	return nil
}

// lookUpRecords fails if one of keys is no longer stored. It is safe for concurrent use.
func (r *reader) lookUpRecords(
	ctx context.Context, keys []registry.RecordKey, detail registry.Detail,
) ([]*registry.Record, error) {
	records, err := r.Registry.GetRecords(ctx, keys, detail)
	if err == nil && slices.Contains(records, nil) {
		err = registry.ErrExpired
	}
	return records, err
}

func takePrefix[Element any](elements []Element, limit int) []Element {
	return elements[:min(limit, len(elements))]
}
