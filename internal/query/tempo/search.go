package tempo

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/search"
	"flowdedup/internal/query/wire"
	"flowdedup/internal/store/registry"
	storesearch "flowdedup/internal/store/search"
)

const (
	defaultSearchLimit, maxSearchLimit = 20, 1000
	defaultSpanSetSize, maxSpanSetSize = 3, 100
	everySpan                          = "{}"
)

// SearchResponse and the types in it have only fields of Tempo's messages, because Grafana rejects any other. They omit
// the deprecated spanSet, which Grafana would prefer to spanSets.
type SearchResponse struct {
	Traces  []FoundTrace `json:"traces"`
	Metrics struct{}     `json:"metrics"`
}

// FoundTrace has one span set. Its start and duration cover all its spans.
type FoundTrace struct {
	TraceID         string                   `json:"traceID"`
	RootServiceName string                   `json:"rootServiceName"`
	RootTraceName   string                   `json:"rootTraceName"`
	StartTime       uint64                   `json:"startTimeUnixNano,string"`
	DurationMs      uint32                   `json:"durationMs"`
	SpanSets        [1]SpanSet               `json:"spanSets"`
	ServiceStats    map[string]*ServiceStats `json:"serviceStats"`
}

// ServiceStats counts the spans of one service in a trace.
type ServiceStats struct {
	SpanCount  int `json:"spanCount"`
	ErrorCount int `json:"errorCount"`
}

// SpanSet has the first of the Matched spans, in stored order.
type SpanSet struct {
	Spans   []Span `json:"spans"`
	Matched int    `json:"matched"`
}

// Span has the attributes that the filter reads.
type Span struct {
	SpanID     string      `json:"spanID"`
	Name       string      `json:"name"`
	StartTime  uint64      `json:"startTimeUnixNano,string"`
	Duration   uint64      `json:"durationNanos,string"`
	Attributes []Attribute `json:"attributes"`
}

// Attribute is a KeyValue of OTLP whose value is a scalar.
type Attribute struct {
	Key string `json:"key"`
	// Value is set by encodeAttributes.
	Value map[string]any `json:"value"`
	// member is the field of an AnyValue that text is from.
	member protowire.Number
	text   string
}

func (r *reader) getSearchResponse(ctx context.Context) (any, error) {
	p := r.Parameters
	text, starts := cmp.Or(p.GetText("q"), everySpan), r.getTimeRange()
	limit := r.getCount("limit", defaultSearchLimit, maxSearchLimit)
	spanLimit := r.getCount("spss", defaultSpanSetSize, maxSpanSetSize)
	for _, name := range []string{"tags", "minDuration", "maxDuration"} {
		if p.GetText(name) != "" {
			p.RejectRequest("the parameter %s is not supported; put the condition in the filter q", name)
		}
	}
	parsed, err := filter.Parse(text)
	if err != nil {
		p.RejectRequest("%v", err)
	}
	if p.Err != nil {
		return nil, p.Err
	}
	memberships, err := r.findNewestMatches(ctx, text, starts, limit)
	if err != nil {
		return nil, err
	}
	traces, set := make([]FoundTrace, len(memberships)), filter.NewSet(parsed)
	err = search.VisitTraces(ctx, &r.Request, memberships, func(index int, spans stored.Trace) error {
		traces[index].TraceID = memberships[index].Member.Trace.ID.String()
		summarizer := summarizer{FoundTrace: &traces[index], filter: parsed, set: set, spanLimit: spanLimit}
		return summarizer.summarizeTrace(ctx, &r.Request, spans)
	})
	encodeAttributes(traces)
	return SearchResponse{Traces: traces}, err
}

// findNewestMatches returns up to limit stored traces that match the filter text and whose windows opened in starts.
func (r *reader) findNewestMatches(
	ctx context.Context, text string, starts model.TimeRange, limit int,
) ([]registry.Membership, error) {
	traces, err := search.ListMatches(ctx, &r.Request, storesearch.Query{
		Filter: text, Oldest: model.TraceKey{Start: starts.From}, Before: model.TraceKey{Start: starts.To}, Limit: limit,
	})
	if err != nil {
		return nil, err
	}
	return search.FindMemberships(ctx, &r.Request, traces, nil)
}

// summarizer fills one FoundTrace.
type summarizer struct {
	*FoundTrace
	filter    *filter.Filter
	set       *filter.Set
	spanLimit int

	endTime uint64
	// unreservedSize is the memory that the result has gained since its last reservation.
	unreservedSize int
}

// summarizeTrace is safe for concurrent use with other summarizers.
func (s *summarizer) summarizeTrace(ctx context.Context, r *query.Request, trace stored.Trace) error {
	outline, err := search.ReadOutline(r, trace)
	if err != nil {
		return err
	}
	s.RootServiceName, s.RootTraceName = outline.Root.Service, outline.Root.Name
	s.ServiceStats, s.SpanSets[0].Spans, s.unreservedSize = map[string]*ServiceStats{}, []Span{}, query.RecordMemory
	err = trace.VisitParts(records.MaxPartSize, func(part []byte) error {
		r.Gate.YieldToRequests()
		r.RecordProgress()
		s.addPart(part)
		size := s.unreservedSize
		s.unreservedSize = 0
		return readbudget.GetAccount(ctx).Reserve(ctx, int64(size))
	})
	s.DurationMs = uint32(min((s.endTime-s.StartTime)/uint64(time.Millisecond), math.MaxUint32))
	return err
}

func (s *summarizer) addPart(part []byte) {
	var stats *ServiceStats
	resourceIndex, spanSet := 0, &s.SpanSets[0]
	for span := range iterateSpans(part, s.set) {
		if span.resourceIndex != resourceIndex {
			stats, resourceIndex = s.getServiceStats(span.resource), span.resourceIndex
		}
		stats.SpanCount++
		if span.getKeyword(filter.Status) == "error" {
			stats.ErrorCount++
		}
		start := span.GetField(wire.StartTimeField).Integer
		duration := uint64(max(otlp.GetSpanDuration(start, span.GetField(wire.EndTimeField).Integer), 0))
		if start != 0 {
			s.StartTime, s.endTime = min(cmp.Or(s.StartTime, start), start), max(s.endTime, start+duration)
		}
		if !span.isMatch {
			continue
		}
		spanSet.Matched++
		if len(spanSet.Spans) < s.spanLimit {
			spanSet.Spans = append(spanSet.Spans, Span{
				SpanID: hex.EncodeToString(span.GetField(wire.SpanIDField).Data), StartTime: start, Duration: duration,
				Name: s.keepText(wire.NewString(span.GetField(wire.SpanNameField).Data)), Attributes: s.listAttributes(span),
			})
		}
	}
}

// keepText is formatValue for a string of the result.
func (s *summarizer) keepText(value wire.Value) string {
	text := formatValue(value)
	s.unreservedSize += 4*query.EntryMemory + query.NameCopyCount*len(text)
	return text
}

func (s *summarizer) getServiceStats(resource wire.Message) *ServiceStats {
	value, _ := wire.FindServiceName(resource)
	stats := s.ServiceStats[formatValue(value)]
	if stats == nil {
		stats = new(ServiceStats)
		s.ServiceStats[s.keepText(value)] = stats
	}
	return stats
}

// listAttributes returns the first value of each key that the filter reads.
func (s *summarizer) listAttributes(span *storedSpan) []Attribute {
	attributes := []Attribute{}
	addAttribute := func(key string, value wire.Value) {
		if !slices.ContainsFunc(attributes, func(other Attribute) bool { return other.Key == key }) {
			attributes = append(attributes, Attribute{Key: key, member: value.Number, text: s.keepText(value)})
		}
	}
	for _, field := range []filter.Field{filter.Status, filter.Kind} {
		if s.filter.ReadsField(field, nil) {
			addAttribute(fieldNames[field], wire.NewString([]byte(span.getKeyword(field))))
		}
	}
	span.visitAttributes(func(scope filter.Field, tag wire.Tag) {
		if s.filter.ReadsField(scope, tag.Key) ||
			scope != filter.EventAttribute && s.filter.ReadsField(filter.UnscopedAttribute, tag.Key) {
			addAttribute(string(tag.Key), tag.Value)
		}
	})
	return attributes
}

// encodeAttributes sets each Attribute.Value. Grafana's table has one typed column for a key, so the values of a key
// are strings unless all are integers, all doubles or all booleans.
func encodeAttributes(traces []FoundTrace) {
	var attributes []*Attribute
	members := map[string]protowire.Number{}
	for _, trace := range traces {
		for _, span := range trace.SpanSets[0].Spans {
			for index, attribute := range span.Attributes {
				attributes = append(attributes, &span.Attributes[index])
				if cmp.Or(members[attribute.Key], attribute.member) != attribute.member {
					attribute.member = wire.StringField
				}
				members[attribute.Key] = attribute.member
			}
		}
	}
	for _, attribute := range attributes {
		switch members[attribute.Key] {
		case wire.IntField:
			attribute.Value = map[string]any{"intValue": attribute.text}
		case wire.DoubleField:
			attribute.Value = map[string]any{"doubleValue": json.Number(attribute.text)}
		case wire.BoolField:
			attribute.Value = map[string]any{"boolValue": attribute.text == "true"}
		default:
			attribute.Value = map[string]any{"stringValue": attribute.text}
		}
	}
}
