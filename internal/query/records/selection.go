package records

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"strings"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// LookupBatchSize is the number of records that are read by key at a time.
const LookupBatchSize = 1024

// selection is the filter, order and page of a list of records.
type selection struct {
	labels                                 shape.Filter
	isComplete, isNew, isSubset, hasErrors *bool
	minCount, maxCount                     uint64
	newSince                               model.Time
	traceIDPrefix                          []byte
	// after, if set, excludes the fingerprints up to and including it.
	after *model.Fingerprint
	// getRank is nil for fingerprint order. Otherwise records are in descending order of rank.
	getRank func(*registry.Record) int64
	// limit is math.MaxInt if the request has none.
	offset, limit int
}

func parseSelection(p *query.Parameters) *selection {
	s := &selection{
		labels: shape.Filter{
			Service: p.GetText("service"), Operation: p.GetText("operation"),
			Tags:  slices.DeleteFunc(p.Query["tag"], func(tag string) bool { return tag == "" }),
			Words: strings.Fields(strings.ToLower(p.GetText("search"))),
		},
		isComplete: p.GetBool("complete"), isNew: p.GetBool("new"), isSubset: p.GetBool("subset"),
		hasErrors: p.GetBool("errors"),
		minCount:  uint64(p.GetCount("min_count", 0)), maxCount: uint64(p.GetCount("max_count", math.MaxInt)),
		newSince: p.GetTime("new_since", 0),
		offset:   p.GetCount("offset", 0), limit: cmp.Or(p.GetCount("limit", 0), math.MaxInt),
	}
	prefix := p.GetText("trace_id_prefix")
	var err error
	if s.traceIDPrefix, err = hex.DecodeString(prefix); err != nil || len(s.traceIDPrefix) > len(model.TraceID{}) {
		p.RejectRequest("trace_id_prefix %.80q is not an even number of at most 32 hex digits", prefix)
	}
	if after := new(model.Fingerprint); p.ReadValue("after", after) {
		s.after = after
	}
	switch order := p.GetText("sort"); order {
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
		p.RejectRequest("sort %.80q is not fingerprint, count, rare, errors, slow or new", order)
	}
	if s.after != nil && s.getRank != nil {
		p.RejectRequest("after requires sort=fingerprint; use offset with other orders")
	}
	return s
}

func (s *selection) hasFilter() bool {
	return !s.labels.IsEmpty() || cmp.Or(s.isComplete, s.isNew, s.isSubset, s.hasErrors) != nil ||
		s.minCount > 0 || s.maxCount < math.MaxInt || s.newSince != 0 || len(s.traceIDPrefix) > 0
}

func matchesFlag(expected *bool, actual bool) bool { return expected == nil || *expected == actual }

func (s *selection) matchesHeader(record *registry.Record) bool {
	return matchesFlag(s.isComplete, record.IsComplete) &&
		matchesFlag(s.isSubset, record.Novelty == registry.SubsetFlow) &&
		matchesFlag(s.hasErrors, record.Counts.ErrorCount > 0) &&
		s.minCount <= record.Counts.TraceCount && record.Counts.TraceCount <= s.maxCount &&
		bytes.HasPrefix(record.Representative.ID[:], s.traceIDPrefix) &&
		(s.after == nil || *s.after != record.Key.Fingerprint)
}

// MatchLabels applies filter to the encoded shape of the record at key. It reads the representative if the shape
// omits labels and does not match.
func (r *Reader) MatchLabels(
	ctx context.Context, filter *shape.Filter, key registry.RecordKey, encoded []byte,
) (bool, error) {
	filter = removeFingerprintWords(filter, key.Fingerprint)
	if filter.IsEmpty() {
		return true, nil
	}
	stored, err := r.Decoder.Decode(encoded)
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

// ReadRepresentative returns the representative trace of record.
func (r *Reader) ReadRepresentative(ctx context.Context, record *registry.Record) (otlp.StoredTrace, error) {
	defer r.RecordProgress()
	if traces := record.Prefetched.Traces; len(traces) > 0 && len(traces[0]) > 0 {
		return otlp.StoredTrace{Data: traces[0]}, nil
	}
	return r.Registry.GetTrace(ctx, registry.Member{Record: record.Key, Trace: record.Representative})
}

// ScanBucket passes the records of recordQuery to visit in fingerprint order. visit may return ErrScanDone.
func (r *Reader) ScanBucket(
	ctx context.Context, recordQuery registry.RecordQuery, visit func(*registry.Record) error,
) error {
	mode := query.OrderedScan
	if recordQuery.Detail == registry.WithTraces {
		mode = query.OrderedTraceScan
	}
	err := query.ScanShards(ctx, &r.Request, mode, r.NewRecordSource(recordQuery), visit)
	if err != nil && !errors.Is(err, query.ErrScanDone) {
		return err
	}
	return r.ConfirmRetained(ctx, recordQuery.Bucket)
}

// NewRecordSource returns the source of the records that match recordQuery.
func (r *Reader) NewRecordSource(recordQuery registry.RecordQuery) query.PageSource[*registry.Record] {
	return func(ctx context.Context, shard model.Shard, emit func([]*registry.Record) error) error {
		return r.Registry.VisitRecords(ctx, shard, recordQuery, emit)
	}
}

// scanMatches is ScanBucket for the records that pass the filters of s.
func (r *Reader) scanMatches(
	ctx context.Context, recordQuery registry.RecordQuery, s *selection, visit func(*registry.Record) error,
) error {
	recordQuery.MinTraceCount, recordQuery.TraceIDPrefix = s.minCount, s.traceIDPrefix
	return r.ScanBucket(ctx, recordQuery, func(record *registry.Record) error {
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
		if isMatch, err := r.MatchLabels(ctx, &s.labels, record.Key, record.Shape); !isMatch {
			return err
		}
		return visit(record)
	})
}

// visitUnsortedPage passes the page of s to visit, in fingerprint order.
func (r *Reader) visitUnsortedPage(
	ctx context.Context, recordQuery registry.RecordQuery, s *selection, visit func(*registry.Record) error,
) error {
	if s.after != nil {
		recordQuery.From = *s.after
	}
	if s.limit < LookupBatchSize && s.offset == 0 && !s.hasFilter() {
		// The scan reads ahead in several shards, and full pages of them would far exceed the response.
		recordQuery.FirstPageSize = 1 + s.limit/query.ScanConcurrency
	}
	position := -s.offset
	return r.scanMatches(ctx, recordQuery, s, func(record *registry.Record) error {
		position++
		if position <= 0 {
			return nil
		}
		if err := visit(record); err != nil || position < s.limit {
			return err
		}
		return query.ErrScanDone
	})
}

// listSortedPage returns the keys of the page of s in order of rank, and the number of all matches.
func (r *Reader) listSortedPage(
	ctx context.Context, bucket model.Time, s *selection,
) (keys []registry.RecordKey, matchCount int, err error) {
	type match struct {
		rank        int64
		fingerprint model.Fingerprint
	}
	limit := s.offset + min(s.limit, math.MaxInt-s.offset)
	matches := query.TopList[match]{Limit: limit, Compare: func(left, right match) int {
		if left.rank != right.rank {
			return cmp.Compare(right.rank, left.rank)
		}
		return left.fingerprint.Compare(right.fingerprint)
	}}
	recordQuery := registry.RecordQuery{Bucket: bucket}
	if s.labels.IsEmpty() {
		recordQuery.Detail = registry.WithoutShape
	}
	err = r.scanMatches(ctx, recordQuery, s, func(record *registry.Record) error {
		return matches.AddItem(ctx, &r.RequestMemory, match{rank: s.getRank(record), fingerprint: record.Key.Fingerprint})
	})
	if err != nil {
		return nil, 0, err
	}
	for _, match := range matches.ListItems()[min(s.offset, matches.Count):] {
		keys = append(keys, registry.RecordKey{Bucket: bucket, Fingerprint: match.fingerprint})
	}
	return keys, matches.Count, nil
}

// VisitKeys passes the record of each of keys, which were stored when they were listed, to visit.
func (r *Reader) VisitKeys(
	ctx context.Context, keys []registry.RecordKey, detail registry.Detail, visit func(*registry.Record) error,
) error {
	size := min(len(keys), LookupBatchSize) * query.RecordMemory
	if detail > registry.HeaderOnly {
		// Each shard returns up to a page of lists.
		size += min(len(keys), query.TraceScanConcurrency) * query.PageMemory
	}
	defer r.FreeMemory(size)
	if err := r.RetainMemory(ctx, size); err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, LookupBatchSize) {
		records, err := r.LookUpRecords(ctx, batch, detail)
		if err != nil {
			return err
		}
		r.RecordProgress()
		for _, record := range records {
			if err := visit(record); err != nil {
				return err
			}
		}
	}
	return nil
}

// LookUpRecords fails if one of keys is no longer stored. It is safe for concurrent use.
func (r *Reader) LookUpRecords(
	ctx context.Context, keys []registry.RecordKey, detail registry.Detail,
) ([]*registry.Record, error) {
	records, err := r.Registry.GetRecords(ctx, keys, detail)
	if err == nil && slices.Contains(records, nil) {
		err = registry.ErrExpired
	}
	return records, err
}
