package otlp

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

// Tag is a tag key with the display text of its value.
type Tag struct{ Key, Value string }

// SpanDescription is the readable form of a span's label and position in its trace.
type SpanDescription struct {
	// ID and ParentID are big-endian. ParentID is zero for a root.
	ID, ParentID uint64
	Service      string
	// Name is the name as sent. Operation is the name after the name rules.
	Name, Operation string
	// Tags has the tag keys that have a value, in ascending order. A status code of UNSET is omitted.
	Tags []Tag
	// Label is the hash that Scan computes, unless IsIgnored makes that model.IgnoredLabel.
	Label     uint64
	IsIgnored bool
	// StartTime and EndTime are Unix nanoseconds.
	StartTime, EndTime uint64
	// Kind is a value of OTLP's SpanKind.
	Kind int32
}

// DescribeTrace describes the spans of data, a part of a StoredTrace, under rules and in stored order.
func DescribeTrace(data []byte, rules *model.IdentityRules) ([]SpanDescription, error) {
	if err := validateMessage(tracesDataMessage, data, 0); err != nil {
		return nil, err
	}
	return new(Describer).AppendDescriptions(nil, data, rules)
}

// Describer keeps the compiled rules between traces. The zero value is ready.
type Describer struct {
	state scanState
	// tags and text are the buffers of listTags.
	tags []Tag
	text []byte
}

// AppendDescriptions appends the result of DescribeTrace to spans. data must be valid, as a result of Merger is.
func (d *Describer) AppendDescriptions(
	spans []SpanDescription, data []byte, rules *model.IdentityRules,
) ([]SpanDescription, error) {
	state := &d.state
	if err := state.setRules(model.EpochRules{Current: rules}); err != nil {
		return nil, err
	}
	labeler := &state.labelers[0]
	labeler.keepsValues = true
	var service string
	var resourceTags []Tag
	for iterator := newSpanIterator(data); iterator.readSpan(); {
		if iterator.hasNewResource() {
			resource := mergeOccurrences(iterator.getContext().resource, tagContainerHeader)
			state.setResource(resource)
			service, resourceTags = reuseString(service, state.serviceName), d.listTags(nil, 0)
		}
		if err := state.parseSpan(iterator.getSpan()); err != nil {
			return nil, err
		}
		name, operation := string(state.name), labeler.rewriteName(state.name)
		spans = append(spans, SpanDescription{
			ID:        decodeSpanID(state.spanID),
			ParentID:  decodeSpanID(state.parentID),
			Service:   service,
			Name:      name,
			Operation: reuseString(name, operation),
			Tags:      d.listTags(resourceTags, state.statusCode),
			Label:     labeler.combineTerms(hashName(operation), state.statusCode),
			IsIgnored: canIgnoreSpan(decodeSpanID(state.parentID), state.hasError()) && labeler.isIgnoredName(operation),
			StartTime: state.startTime,
			EndTime:   state.endTime,
			Kind:      state.kind,
		})
	}
	return spans, nil
}

// reuseString converts text to a string, without an allocation if it equals candidate.
func reuseString(candidate string, text []byte) string {
	if candidate == string(text) {
		return candidate
	}
	return string(text)
}

// HasSpanDuration reports whether matches is true for the duration of a span of data, a part of a StoredTrace.
// A span that ends before its start has a duration of zero.
func HasSpanDuration(data []byte, matches func(time.Duration) bool) (bool, error) {
	var span spanParser
	iterator := newSpanIterator(data)
	for iterator.readSpan() {
		if err := span.parseSpan(iterator.getSpan()); err != nil {
			return false, err
		}
		if matches(time.Duration(max(span.endTime, span.startTime) - span.startTime)) {
			return true, nil
		}
	}
	return false, iterator.getError()
}

// listTags returns the tags of the resource or the span that was parsed last, together with those of inherited whose
// keys it lacks. The result may be inherited itself.
func (d *Describer) listTags(inherited []Tag, statusCode int32) []Tag {
	labeler, tags := &d.state.labelers[0], d.tags[:0]
	for index := range labeler.tags {
		if tag := &labeler.tags[index]; tag.generation == labeler.generation {
			d.text = appendValueText(d.text[:0], tag.value)
			tags = append(tags, Tag{Key: tag.key, Value: string(d.text)})
		}
	}
	if labeler.hasStatusCode && statusCode != 0 {
		tags = append(tags, Tag{Key: StatusCodeKey, Value: formatStatusCode(statusCode)})
	}
	if len(tags) == 0 {
		return inherited
	}
	tags = append(tags, inherited...)
	d.tags = tags
	return slices.Clone(sortDistinct(tags, func(a, b Tag) int { return strings.Compare(a.Key, b.Key) }))
}

// sortDistinct sorts elements in place and keeps the first of those that compare equal.
func sortDistinct[T any](elements []T, compare func(a, b T) int) []T {
	slices.SortStableFunc(elements, compare)
	return slices.CompactFunc(elements, func(a, b T) bool { return compare(a, b) == 0 })
}

func formatStatusCode(code int32) string {
	switch code {
	case statusCodeOK:
		return "OK"
	case statusCodeError:
		return "ERROR"
	}
	return strconv.Itoa(int(code))
}
