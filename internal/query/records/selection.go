package records

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// LookupBatchSize is the number of records that are read by key at a time.
const LookupBatchSize = 1024

var ordersByName = map[string]registry.Order{
	"": registry.ByFingerprint, "fingerprint": registry.ByFingerprint, "count": registry.ByTraceCount,
	"rare": registry.ByRarity, "errors": registry.ByErrorCount, "slow": registry.BySlowness, "new": registry.ByFirstSeen,
}

// selection is the filter, order and page of a list of records.
type selection struct {
	registry.Selection
	// after, if set, excludes the fingerprints up to and including it.
	after *model.Fingerprint
	// limit is math.MaxInt if the request has none.
	offset, limit int
}

func parseSelection(p *query.Parameters) *selection {
	s := &selection{
		Selection: registry.Selection{
			Labels: shape.Filter{
				Service: p.GetText("service"), Operation: p.GetText("operation"),
				Tags:  slices.DeleteFunc(p.Query["tag"], func(tag string) bool { return tag == "" }),
				Words: strings.Fields(strings.ToLower(p.GetText("search"))),
			},
			IsComplete: p.GetBool("complete"), IsNew: p.GetBool("new"), IsSubset: p.GetBool("subset"),
			HasErrors: p.GetBool("errors"),
			MinCount:  uint64(p.GetCount("min_count", 0)), MaxCount: uint64(p.GetCount("max_count", math.MaxInt)),
			NewSince: p.GetTime("new_since", 0),
		},
		offset: p.GetCount("offset", 0), limit: cmp.Or(p.GetCount("limit", 0), math.MaxInt),
	}
	prefix := p.GetText("trace_id_prefix")
	var err error
	if s.TraceIDPrefix, err = hex.DecodeString(prefix); err != nil || len(s.TraceIDPrefix) > len(model.TraceID{}) {
		p.RejectRequest("trace_id_prefix %.80q is not an even number of at most 32 hex digits", prefix)
	}
	if after := new(model.Fingerprint); p.ReadValue("after", after) {
		s.after = after
	}
	order, isKnown := ordersByName[p.GetText("sort")]
	if !isKnown {
		p.RejectRequest("sort %.80q is not fingerprint, count, rare, errors, slow or new", p.GetText("sort"))
	}
	s.Order = order
	if s.after != nil && s.Order != registry.ByFingerprint {
		p.RejectRequest("after requires sort=fingerprint; use offset with other orders")
	}
	return s
}

func (s *selection) hasFilter() bool {
	return !s.Labels.IsEmpty() || cmp.Or(s.IsComplete, s.IsNew, s.IsSubset, s.HasErrors) != nil ||
		s.MinCount > 0 || s.MaxCount < math.MaxInt || s.NewSince != 0 || len(s.TraceIDPrefix) > 0
}

// MatchLabels applies filter to the encoded shape of the record at key. It reads the representative if the shape
// omits labels and does not match.
func (r *Reader) MatchLabels(
	ctx context.Context, filter *shape.Filter, key registry.RecordKey, encoded []byte,
) (bool, error) {
	filter = filter.RemoveFingerprint(key.Fingerprint)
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
func (r *Reader) ReadRepresentative(ctx context.Context, record *registry.Record) (stored.Trace, error) {
	defer r.RecordProgress()
	if traces := record.Prefetched.Traces; len(traces) > 0 && len(traces[0]) > 0 {
		return stored.Trace{Data: traces[0]}, nil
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

// matchRecord applies the filters of s.
func (r *Reader) matchRecord(ctx context.Context, s *selection, record *registry.Record) (bool, error) {
	if !s.MatchesHeader(record) || s.after != nil && *s.after == record.Key.Fingerprint {
		return false, nil
	}
	if s.NewSince != 0 {
		if isNew, err := r.isNewSince(ctx, record, s.NewSince); err != nil || !isNew {
			return false, err
		}
	}
	if s.IsNew != nil {
		if isNew, err := r.isNew(ctx, record); err != nil || isNew != *s.IsNew {
			return false, err
		}
	}
	return r.MatchLabels(ctx, &s.Labels, record.Key, record.Shape)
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
	recordQuery.MinTraceCount, recordQuery.TraceIDPrefix = s.MinCount, s.TraceIDPrefix
	return r.ScanBucket(ctx, recordQuery, func(record *registry.Record) error {
		if isMatch, err := r.matchRecord(ctx, s, record); !isMatch {
			return err
		}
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

// sortedPage has the keys of a page in order of rank, and the number of all matches.
type sortedPage struct {
	Keys       []registry.RecordKey
	MatchCount int
}

func (r *Reader) listSortedPage(ctx context.Context, bucket model.Time, s *selection) (page sortedPage, err error) {
	limit := s.offset + min(s.limit, math.MaxInt-s.offset)
	matches := query.TopList[registry.RankedFlow]{Limit: limit, Compare: registry.CompareRanks}
	recordQuery := registry.RecordQuery{Bucket: bucket, MinTraceCount: s.MinCount, TraceIDPrefix: s.TraceIDPrefix}
	if s.Labels.IsEmpty() {
		recordQuery.Detail = registry.WithoutShape
	}
	source := r.NewRecordSource(recordQuery)
	var omittedCount atomic.Int64
	if limit <= registry.MaxTopLimit {
		// The shards' goroutines encode this copy, while matchRecord changes the buffers of s.Labels.
		shared := s.Selection
		source = func(ctx context.Context, shard model.Shard, emit func([]*registry.Record) error) error {
			count, err := r.Registry.VisitTopRecords(ctx, shard, recordQuery, &shared, limit, emit)
			omittedCount.Add(int64(count))
			return err
		}
	}
	err = query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, func(record *registry.Record) error {
		if isMatch, err := r.matchRecord(ctx, s, record); !isMatch {
			return err
		}
		match := registry.RankedFlow{Rank: s.Order.GetRank(record), Fingerprint: record.Key.Fingerprint}
		return matches.AddItem(ctx, &r.RequestMemory, match)
	})
	if err != nil {
		return page, err
	}
	ranked := matches.ListItems()
	for _, match := range ranked[min(s.offset, len(ranked)):] {
		page.Keys = append(page.Keys, registry.RecordKey{Bucket: bucket, Fingerprint: match.Fingerprint})
	}
	page.MatchCount = matches.Count + int(omittedCount.Load())
	return page, r.ConfirmRetained(ctx, bucket)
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
