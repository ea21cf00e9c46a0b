package query

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/jaeger"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

const (
	microsecondsPerMillisecond = 1000
	defaultSearchLimit         = 100
	// maxSearchedRecords limits the records that one search examines.
	maxSearchedRecords = 50_000
	// maxSearchBatchSize limits the representatives that the shards read for one search at a time.
	maxSearchBatchSize = 16 << 10
)

// traceSearch is a Jaeger search over the representatives, newest bucket first.
type traceSearch struct {
	*reader
	output *responseStream
	// labels selects flows, windowStarts their records, and spans the representatives of those.
	labels       shape.Filter
	windowStarts model.TimeRange
	spans        jaeger.Query

	limit, matchCount, searchedCount int
}

func (r *reader) newTraceSearch(output *responseStream) *traceSearch {
	p := r.parameters
	s := &traceSearch{
		reader: r, output: output, limit: cmp.Or(p.getCount("limit", 0), defaultSearchLimit),
		labels: shape.Filter{Service: p.getText("service"), Operation: p.getText("operation")},
		spans: jaeger.Query{
			Service:     p.getText("service"),
			MinDuration: parseParameter(p, "minDuration", 0, "a duration such as 100ms", time.ParseDuration),
			MaxDuration: parseParameter(p, "maxDuration", 0, "a duration such as 100ms", time.ParseDuration),
			Tags:        parseParameter(p, "tags", nil, "a JSON object of strings", parseTags),
		},
	}
	end := cmp.Or(model.Time(p.getCount("end", 0)/microsecondsPerMillisecond), r.getTime())
	start := p.getCount("start", int(end.Add(-jaegerDefaultRange))*microsecondsPerMillisecond)
	s.windowStarts = model.TimeRange{From: model.Time(start / microsecondsPerMillisecond), To: end + 1}
	for key, value := range s.spans.Tags {
		if key == "error" && value == "true" {
			key, value = otlp.StatusCodeKey, "ERROR"
		}
		lacksKey := func(rules *model.IdentityRules) bool { return !slices.Contains(rules.TagKeys, key) }
		if !slices.ContainsFunc(r.state.Identity, lacksKey) {
			s.labels.Tags = append(s.labels.Tags, key+"="+value)
		}
	}
	return s
}

func parseTags(text string) (tags map[string]string, err error) {
	err = json.Unmarshal([]byte(text), &tags)
	return tags, err
}

func (r *reader) streamJaegerSearch(ctx context.Context, output *responseStream) error {
	search := r.newTraceSearch(output)
	if r.parameters.err != nil {
		return r.parameters.err
	}
	buckets := alignToBuckets(search.windowStarts, r.state.Settings)
	var flows []registry.Flow
	err := scanShapes(ctx, r, buckets, search.listCandidates, func(flow shapedFlow) error {
		isMatch, err := r.matchLabels(ctx, &search.labels, flow.newest, flow.Shape)
		if !isMatch {
			return err
		}
		const runSize = 16
		flows = append(flows, registry.Flow{Fingerprint: flow.Fingerprint, Runs: slices.Clone(flow.Runs)})
		return r.retainMemory(ctx, entryMemory+runSize*len(flow.Runs))
	})
	slices.SortFunc(flows, func(left, right registry.Flow) int { return left.Fingerprint.Compare(right.Fingerprint) })
	output.appendText(`{"data":[`)
	for err == nil && buckets.From < buckets.To {
		// Batches span more buckets as the search goes on, which saves round trips if matches are rare.
		var keys []registry.RecordKey
		for len(keys) < search.getBatchSize() && buckets.From < buckets.To && ctx.Err() == nil {
			r.handler.config.Gate.YieldToRequests()
			keys, buckets.To = r.appendNewestBucket(keys, flows, buckets)
		}
		err = cmp.Or(search.searchRecords(ctx, keys), ctx.Err())
	}
	if err != nil && !errors.Is(err, errScanDone) {
		return err
	}
	output.appendText(`],"total":` + strconv.Itoa(search.matchCount) + "}")
	return nil
}

// listCandidates returns the flows for which matchLabels can be true. It is safe for concurrent use.
func (s *traceSearch) listCandidates(_ context.Context, flows decodedFlows) (candidates []shapedFlow, _ error) {
	labels := s.labels
	for flow, decoded := range flows {
		if decoded.IsTruncated() || labels.MatchesShape(decoded) {
			candidates = append(candidates, *flow)
		}
	}
	return candidates, nil
}

// appendNewestBucket appends the keys of flows in the newest of buckets that has any. It also returns
// that bucket's start, or buckets.From if there is none.
func (r *reader) appendNewestBucket(
	keys []registry.RecordKey, flows []registry.Flow, buckets model.TimeRange,
) ([]registry.RecordKey, model.Time) {
	keptCount := len(keys)
	for index := range flows {
		found := r.getPresence(&flows[index], buckets)
		if found.bucketCount == 0 {
			continue
		}
		if found.newest.Bucket > buckets.From {
			keys, buckets.From = keys[:keptCount], found.newest.Bucket
		}
		keys = append(keys, found.newest)
	}
	return keys, buckets.From
}

// getBatchSize grows with the search, so that one with many matches reads few representatives beyond them.
// A batch is up to twice as large, in order to end with a bucket.
func (s *traceSearch) getBatchSize() int {
	const growthFactor = 8
	return min(max(s.limit, growthFactor*s.searchedCount), maxSearchBatchSize/2)
}

// searchRecords writes the matching representatives of keys, and returns errScanDone at the limit.
func (s *traceSearch) searchRecords(ctx context.Context, keys []registry.RecordKey) error {
	for len(keys) > 0 {
		size := min(len(keys), 2*s.getBatchSize(), maxSearchedRecords-s.searchedCount)
		if size == 0 {
			return newError(http.StatusBadRequest,
				"the search exceeds the limit of %d examined traces; name an operation or shorten the range",
				maxSearchedRecords)
		}
		matches, err := s.listMatches(ctx, keys[:size])
		if err != nil {
			return err
		}
		keys, s.searchedCount = keys[size:], s.searchedCount+size
		writeMatch := func(record *registry.Record) error { return s.writeMatch(ctx, record) }
		if err := s.visitKeys(ctx, takePrefix(matches, s.limit-s.matchCount), registry.WithTraces, writeMatch); err != nil {
			return err
		}
	}
	return nil
}

// listMatches returns those of keys whose representatives match. It keeps no spans, which bounds its memory.
func (s *traceSearch) listMatches(ctx context.Context, keys []registry.RecordKey) ([]registry.RecordKey, error) {
	defer s.recordProgress()
	// Each shard returns up to a page, which is half as large as the estimate for a list of records.
	size := min(len(keys), scanConcurrency) * pageMemory / 2
	defer s.freeMemory(size)
	if err := s.retainMemory(ctx, size); err != nil {
		return nil, err
	}
	isMatch := make([]bool, len(keys))
	matchTrace := func(index int, start model.Time, trace otlp.StoredTrace) (err error) {
		if s.windowStarts.Contains(start) {
			rules := s.state.Identity.GetRules(start)
			isMatch[index], err = hasMatchingPart(trace, func(part []byte) (bool, error) { return s.matchPart(part, rules) })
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

// matchPart reports whether one span of part satisfies the whole search. It is safe for concurrent use.
func (s *traceSearch) matchPart(part []byte, rules *model.IdentityRules) (bool, error) {
	s.handler.config.Gate.YieldToRequests()
	if hasDuration, err := otlp.HasSpanDuration(part, s.spans.MatchesDuration); !hasDuration {
		return false, err
	}
	trace, err := jaeger.ConvertTrace(part, 0)
	if err != nil {
		return false, err
	}
	var descriptions []otlp.SpanDescription
	for index := range trace.Spans {
		if !s.spans.MatchesSpan(trace, &trace.Spans[index]) {
			continue
		}
		if s.labels.Operation != "" && descriptions == nil {
			if descriptions, err = otlp.DescribeTrace(part, rules); err != nil {
				return false, err
			}
		}
		if s.labels.Operation == "" || s.labels.Operation == descriptions[index].Operation {
			return true, nil
		}
	}
	return false, nil
}

// writeMatch writes the representative of record, and returns errScanDone at the limit.
func (s *traceSearch) writeMatch(ctx context.Context, record *registry.Record) error {
	trace, err := s.readRepresentative(ctx, record)
	if err != nil {
		return err
	}
	if err := s.output.beginElement(); err != nil {
		return err
	}
	member := registry.Member{Record: record.Key, Trace: record.Representative}
	if err := s.writeJaegerTrace(ctx, s.output, member, trace); err != nil {
		return err
	}
	if s.matchCount++; s.matchCount == s.limit {
		return errScanDone
	}
	return nil
}
