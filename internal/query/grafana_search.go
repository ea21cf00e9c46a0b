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

	"flowdedup/internal/jaeger"
	"flowdedup/internal/model"
	"flowdedup/internal/otlp"
	"flowdedup/internal/registry"
	"flowdedup/internal/shape"
)

const (
	defaultSearchLimit = 100
	// maxSearchedRecords limits the records that one search examines.
	maxSearchedRecords = 50_000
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
	const microsecondsPerMillisecond = 1000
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
	err := r.scanNewestRecords(ctx, buckets, func(item flowRecord) error {
		isMatch, err := r.matchLabels(ctx, &search.labels, item.record)
		if isMatch {
			flows = append(flows, *item.flow)
		}
		return err
	})
	output.appendText(`{"data":[`)
	for err == nil && buckets.From < buckets.To {
		// Batches span more buckets as the search goes on, which saves round trips if matches are rare.
		var keys []registry.RecordKey
		for len(keys) <= search.searchedCount && buckets.From < buckets.To {
			keys, buckets.To = r.appendNewestBucket(keys, flows, buckets)
		}
		err = r.visitKeys(ctx, keys, registry.WithTraces, func(record *registry.Record) error {
			return search.examineRecord(ctx, record)
		})
	}
	if err != nil && !errors.Is(err, errScanDone) {
		return err
	}
	output.appendText(`],"total":` + strconv.Itoa(search.matchCount) + "}")
	return nil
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

// examineRecord writes the representative of record if it matches, and returns errScanDone at the limit.
func (s *traceSearch) examineRecord(ctx context.Context, record *registry.Record) error {
	if s.searchedCount++; s.searchedCount > maxSearchedRecords {
		return newError(http.StatusBadRequest,
			"the search exceeds the limit of %d examined traces; name an operation or shorten the range", maxSearchedRecords)
	}
	if !s.windowStarts.Contains(record.Representative.Start) {
		return nil
	}
	data, err := s.readRepresentative(ctx, record)
	if err != nil {
		return err
	}
	trace, err := s.matchTrace(data, s.state.Identity.GetRules(record.Representative.Start))
	if trace == nil {
		return err
	}
	if err := cmp.Or(s.output.beginElement(), s.output.appendJSON(trace)); err != nil {
		return err
	}
	if s.matchCount++; s.matchCount == s.limit {
		return errScanDone
	}
	return nil
}

// matchTrace returns data in Jaeger's model if one of its spans satisfies the whole search, or else nil.
func (s *traceSearch) matchTrace(data []byte, rules *model.IdentityRules) (*jaeger.Trace, error) {
	trace, err := jaeger.ConvertTrace(data)
	if err != nil {
		return nil, err
	}
	var descriptions []otlp.SpanDescription
	for index := range trace.Spans {
		if !s.spans.MatchesSpan(trace, &trace.Spans[index]) {
			continue
		}
		if s.labels.Operation != "" && descriptions == nil {
			if descriptions, err = otlp.DescribeTrace(data, rules); err != nil {
				return nil, err
			}
		}
		if s.labels.Operation == "" || s.labels.Operation == descriptions[index].Operation {
			return trace, nil
		}
	}
	return nil, nil
}
