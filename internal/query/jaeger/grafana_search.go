package jaeger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

const (
	microsecondsPerMillisecond = 1000
	defaultSearchLimit         = 100
	// maxSearchedRecords limits the records that one search examines.
	maxSearchedRecords = 50_000
	// maxUnlikelyTraces limits the further ones, in which only what a shape omits can match. It also limits the linked
	// traces.
	maxUnlikelyTraces = 2_000_000
	// maxSearchBatchSize limits the representatives that the shards read for one search at a time.
	maxSearchBatchSize = 16 << 10
)

// traceSearch is a Jaeger search over the representatives, newest bucket first, and then over the linked traces.
type traceSearch struct {
	*reader
	output *query.ResponseStream
	// labels selects flows, windowStarts their records, and spans the representatives of those.
	labels       shape.Filter
	windowStarts model.TimeRange
	spans        Query
	// matchesIgnored is true if a name rule can ignore a span with the service and the operation of labels.
	matchesIgnored bool
	// isUnlikely has the candidate flows whose shapes do not match labels.
	isUnlikely map[model.Fingerprint]bool
	// isWritten has the traces of the response.
	isWritten map[model.TraceKey]bool

	limit, searchedCount, unlikelyCount int
}

func (r *reader) newTraceSearch(output *query.ResponseStream) *traceSearch {
	p := r.Parameters
	s := &traceSearch{
		reader: r, output: output, limit: cmp.Or(p.GetCount("limit", 0), defaultSearchLimit),
		labels: shape.Filter{Service: p.GetText("service"), Operation: p.GetText("operation")},
		spans: Query{
			MinDuration: query.ParseParameter(p, "minDuration", 0, "a duration such as 100ms", time.ParseDuration),
			MaxDuration: query.ParseParameter(p, "maxDuration", 0, "a duration such as 100ms", time.ParseDuration),
			Tags:        query.ParseParameter(p, "tags", nil, "a JSON object of strings", parseTags),
		},
	}
	end := r.GetTime()
	if microseconds := p.GetCount("end", 0); microseconds > 0 {
		end = model.Time(microseconds / microsecondsPerMillisecond)
	}
	start := p.GetCount("start", int(end.Add(-jaegerDefaultRange))*microsecondsPerMillisecond)
	s.windowStarts = model.TimeRange{From: model.Time(start / microsecondsPerMillisecond), To: end + 1}
	if p.Query.Has("traceID") {
		p.RejectRequest("traceID is not a parameter of a search; request /api/traces/{id}")
	}
	tags := map[string]string{}
	for _, tag := range p.Query["tag"] {
		key, value, hasValue := strings.Cut(tag, ":")
		tags[key] = value
		if !hasValue {
			p.RejectRequest("tag %.80q is not key:value", tag)
		}
	}
	maps.Copy(tags, s.spans.Tags)
	s.spans.Tags, s.isUnlikely, s.isWritten = tags, map[model.Fingerprint]bool{}, map[model.TraceKey]bool{}
	s.matchesIgnored = slices.ContainsFunc(r.State.Identity, func(rules *model.IdentityRules) bool {
		return slices.ContainsFunc(rules.NameRules, s.canIgnoreMatch)
	})
	for key, value := range s.spans.Tags {
		if key == "error" && value == "true" {
			key, value = otlp.StatusCodeKey, "ERROR"
		}
		lacksKey := func(rules *model.IdentityRules) bool { return !slices.Contains(rules.TagKeys, key) }
		if !slices.ContainsFunc(r.State.Identity, lacksKey) {
			s.labels.Tags = append(s.labels.Tags, key+"="+value)
		}
	}
	return s
}

func (s *traceSearch) canIgnoreMatch(rule model.NameRule) bool {
	service, operation := s.labels.Service, s.labels.Operation
	if !rule.IsIgnored || rule.Service != "" && service != "" && rule.Service != service {
		return false
	}
	isMatch, _ := regexp.MatchString(rule.Pattern, operation) // The pattern was validated when it was set.
	return isMatch || operation == ""
}

func parseTags(text string) (tags map[string]string, err error) {
	err = json.Unmarshal([]byte(text), &tags)
	return tags, err
}

func (r *reader) streamJaegerSearch(ctx context.Context, output *query.ResponseStream) error {
	search := r.newTraceSearch(output)
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	output.AppendText(`{"data":[`)
	err := search.searchRepresentatives(ctx)
	if err == nil {
		err = search.searchLinkedTraces(ctx)
	}
	if err != nil && !errors.Is(err, query.ErrScanDone) {
		return err
	}
	output.AppendText(`],"total":` + strconv.Itoa(len(search.isWritten)) + "}")
	return nil
}

// searchRepresentatives writes the matching representatives, and returns ErrScanDone at the limit.
func (s *traceSearch) searchRepresentatives(ctx context.Context) error {
	buckets, err := s.OmitExpiredBuckets(ctx, query.AlignToBuckets(s.windowStarts, s.State.Settings))
	if err != nil || buckets.From >= buckets.To {
		return err
	}
	var flows []registry.Flow
	err = records.ScanShapes(ctx, &s.Reader, buckets, s.listCandidates, func(flow searchCandidate) error {
		if flow.isUnlikely {
			s.isUnlikely[flow.Fingerprint] = true
		}
		const runSize = 16
		flows = append(flows, registry.Flow{Fingerprint: flow.Fingerprint, Runs: slices.Clone(flow.Runs)})
		return s.RetainMemory(ctx, 2*query.EntryMemory+runSize*len(flow.Runs))
	})
	slices.SortFunc(flows, func(left, right registry.Flow) int { return left.Fingerprint.Compare(right.Fingerprint) })
	for err == nil && buckets.From < buckets.To {
		// Batches span more buckets as the search goes on, which saves round trips if matches are rare.
		var keys []registry.RecordKey
		for len(keys) < s.getBatchSize() && buckets.From < buckets.To && ctx.Err() == nil {
			s.Gate.YieldToRequests()
			keys, buckets.To = s.appendNewestBucket(keys, flows, buckets)
		}
		err = cmp.Or(s.searchRecords(ctx, keys), ctx.Err())
	}
	if err != nil {
		return err
	}
	return s.ConfirmRetained(ctx, buckets.From)
}

type searchCandidate struct {
	*registry.Flow
	isUnlikely bool
}

// listCandidates returns the flows whose representatives can match. It is safe for concurrent use.
func (s *traceSearch) listCandidates(
	_ context.Context, flows records.DecodedFlows,
) (candidates []searchCandidate, _ error) {
	labels, required := s.labels, s.labels
	// A tag can be on an event, on a resource whose span overrides it, or in an attribute named like the status. A shape
	// has none of those.
	required.Tags = nil
	for flow, decoded := range flows {
		if !s.matchesFingerprint(flow.Fingerprint) {
			continue
		}
		isLikely := decoded.IsTruncated() || labels.MatchesShape(decoded)
		if isLikely || s.matchesIgnored || required.MatchesShape(decoded) || decoded.HasCutString() {
			candidates = append(candidates, searchCandidate{&flow.Flow, !isLikely})
		}
	}
	return candidates, nil
}

// matchesFingerprint is false if the tags of the search name another flow.
func (s *traceSearch) matchesFingerprint(fingerprint model.Fingerprint) bool {
	expected, isCondition := s.spans.Tags[api.FingerprintKey]
	return !isCondition || expected == fingerprint.String()
}

// appendNewestBucket appends the keys of flows in the newest of buckets that has any. It also returns
// that bucket's start, or buckets.From if there is none.
func (r *reader) appendNewestBucket(
	keys []registry.RecordKey, flows []registry.Flow, buckets model.TimeRange,
) ([]registry.RecordKey, model.Time) {
	keptCount := len(keys)
	for index := range flows {
		found := r.GetPresence(&flows[index], buckets)
		if found.BucketCount == 0 {
			continue
		}
		if found.Newest.Bucket > buckets.From {
			keys, buckets.From = keys[:keptCount], found.Newest.Bucket
		}
		keys = append(keys, found.Newest)
	}
	return keys, buckets.From
}

// getBatchSize grows with the search, so that one with many matches reads few representatives beyond them.
// A batch is up to twice as large, in order to end with a bucket.
func (s *traceSearch) getBatchSize() int {
	const growthFactor = 8
	return min(max(s.limit, growthFactor*s.searchedCount), maxSearchBatchSize/2)
}

// searchRecords writes the matching representatives of keys, and returns ErrScanDone at the limit.
func (s *traceSearch) searchRecords(ctx context.Context, keys []registry.RecordKey) error {
	for len(keys) > 0 {
		size := 0
		for size < min(len(keys), 2*s.getBatchSize()) && s.searchedCount+size-s.unlikelyCount < maxSearchedRecords {
			size++
			if s.isUnlikely[keys[size-1].Fingerprint] {
				s.unlikelyCount++
			}
		}
		if size == 0 || s.unlikelyCount > maxUnlikelyTraces {
			return newSearchLimitError(s.searchedCount, "name an operation or shorten the range")
		}
		matches, err := s.listMatches(ctx, keys[:size])
		if err != nil {
			return err
		}
		keys, s.searchedCount = keys[size:], s.searchedCount+size
		matches = query.TakePrefix(matches, s.limit-len(s.isWritten))
		err = s.VisitKeys(ctx, matches, registry.WithTraces, func(record *registry.Record) error {
			trace, err := s.ReadRepresentative(ctx, record)
			if err != nil {
				return err
			}
			return s.writeMatch(ctx, registry.Member{Record: record.Key, Trace: record.Representative}, trace)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func newSearchLimitError(traceCount int, remedy string) error {
	return query.NewError(http.StatusBadRequest,
		"the search exceeds the limit of %d examined traces; %s", traceCount, remedy)
}

// listMatches returns those of keys whose representatives match. It keeps no spans, which bounds its memory.
func (s *traceSearch) listMatches(ctx context.Context, keys []registry.RecordKey) ([]registry.RecordKey, error) {
	defer s.RecordProgress()
	// Each shard returns up to a page, which is half as large as the estimate for a list of records.
	size := min(len(keys), query.ScanConcurrency) * query.PageMemory / 2
	defer s.FreeMemory(size)
	if err := s.RetainMemory(ctx, size); err != nil {
		return nil, err
	}
	isMatch := make([]bool, len(keys))
	matchTrace := func(index int, start model.Time, trace otlp.StoredTrace) (err error) {
		if s.windowStarts.Contains(start) {
			member := registry.Member{Record: keys[index], Trace: model.TraceKey{Start: start}}
			isMatch[index], err = s.matchTrace(ctx, member, trace)
		}
		return err
	}
	err := s.Registry.VisitRepresentatives(ctx, keys, matchTrace)
	var matches []registry.RecordKey
	for index, key := range keys {
		if isMatch[index] {
			matches = append(matches, key)
		}
	}
	return matches, err
}

// matchTrace reports whether one span of trace, the spans of member, satisfies the whole search. It is safe for
// concurrent use.
func (s *traceSearch) matchTrace(ctx context.Context, member registry.Member, trace otlp.StoredTrace) (bool, error) {
	tags := query.ListRecordTags(member.Record, s.State.Settings)
	matcher := &Matcher{Query: s.spans, ProcessTags: tags, Service: s.labels.Service}
	if s.spans.NeedsRewriter() {
		account, reservedSize := readbudget.GetAccount(ctx), int64(0)
		defer func() { account.Release(reservedSize) }()
		var err error
		matcher.Rewriter, err = NewIDRewriter(trace, records.MaxPartSize, func(size int) error {
			err := account.Reserve(ctx, int64(size))
			if err == nil {
				reservedSize += int64(size)
			}
			return err
		})
		if err != nil {
			return false, err
		}
	}
	rules := s.State.Identity.GetRules(member.Trace.Start)
	return records.HasMatchingPart(trace, func(part []byte) (bool, error) { return s.matchPart(part, matcher, rules) })
}

// matchPart is matchTrace for the next part of the trace of matcher.
func (s *traceSearch) matchPart(part []byte, matcher *Matcher, rules *model.IdentityRules) (_ bool, err error) {
	s.Gate.YieldToRequests()
	if matcher.Rewriter == nil { // A rewriter must see every span.
		hasDuration, err := otlp.HasSpanDuration(part, s.spans.MatchesDuration)
		if !hasDuration {
			return false, err
		}
	}
	var descriptions []otlp.SpanDescription
	for index, hasService := range matcher.IterateMatches(part) {
		if descriptions == nil {
			descriptions, err = otlp.DescribeTrace(part, rules)
			if err != nil {
				return false, err
			}
		}
		// A service.name that is not a string is written differently in the list of services and in a process.
		hasService = hasService || s.labels.Service == "" || s.labels.Service == descriptions[index].Service
		if operation := s.labels.Operation; hasService && (operation == "" || operation == descriptions[index].Operation) {
			return true, nil
		}
	}
	return false, nil
}

// writeMatch writes trace, the spans of member, and returns ErrScanDone at the limit.
func (s *traceSearch) writeMatch(ctx context.Context, member registry.Member, trace otlp.StoredTrace) error {
	if err := s.RetainMemory(ctx, query.EntryMemory); err != nil {
		return err
	}
	if err := s.output.BeginElement(); err != nil {
		return err
	}
	stored := &records.Trace{State: api.StoredTrace, Member: member, Spans: trace}
	if err := s.writeJaegerTrace(ctx, s.output, stored); err != nil {
		return err
	}
	s.isWritten[member.Trace] = true
	if len(s.isWritten) == s.limit {
		return query.ErrScanDone
	}
	return nil
}
