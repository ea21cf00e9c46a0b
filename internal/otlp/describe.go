package otlp

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/wire"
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
	// Label is the hash that Scan computes, unless that is model.IgnoredLabel.
	Label     uint64
	IsIgnored bool
	// StartTime and EndTime are Unix nanoseconds.
	StartTime, EndTime uint64
	// Kind and StatusCode are values of OTLP's SpanKind and StatusCode.
	Kind, StatusCode int32
}

// DescribeTrace describes the spans of data, a part of a Trace, under rules and in stored order.
func DescribeTrace(data []byte, rules *model.IdentityRules) (spans []SpanDescription, err error) {
	if err := wire.ValidateMessage(wire.TracesDataMessage, data, 0); err != nil {
		return nil, err
	}
	err = new(Describer).VisitSpans(data, rules, func(span *SpanDescription) { spans = append(spans, *span) })
	return spans, err
}

// Describer keeps the compiled rules between traces. The zero value is ready.
type Describer struct {
	state        scanState
	span         SpanDescription
	resourceTags []Tag
	text         []byte
	// The descriptions' strings and tags are parts of these blocks, which are replaced when they are full.
	stringBlock *strings.Builder
	tagBlock    []Tag
}

// VisitSpans calls visit with each result of DescribeTrace. data must be valid, as a result of Merger is. visit may
// copy the description, whose strings and tags share blocks of memory with those of other spans.
func (d *Describer) VisitSpans(data []byte, rules *model.IdentityRules, visit func(*SpanDescription)) error {
	state, span := &d.state, &d.span
	if err := state.setRules(model.EpochRules{Current: rules}); err != nil {
		return err
	}
	labeler := &state.labelers[0]
	labeler.keepsValues = true
	var service string
	for iterator := wire.NewSpanIterator(data); iterator.ReadSpan(); {
		if iterator.HasNewResource() {
			state.setResource(wire.MergeOccurrences(iterator.GetContext().Resource, wire.TagContainerHeader))
			service, d.resourceTags = d.copyString(state.serviceName), d.appendOwnTags(d.resourceTags[:0])
		}
		if err := state.parseSpan(iterator.GetSpan()); err != nil {
			return err
		}
		name := wire.RepairUTF8(state.name)
		operation := labeler.rewriteName(name)
		span.ID, span.ParentID = wire.DecodeSpanID(state.spanID), wire.DecodeSpanID(state.parentID)
		span.Service, span.Name, span.Tags = service, d.copyString(name), d.listSpanTags()
		if span.Operation = span.Name; span.Name != string(operation) {
			span.Operation = d.copyString(operation)
		}
		span.Label = labeler.combineTerms(hashName(operation), state.statusCode)
		span.IsIgnored = canIgnoreSpan(span.ParentID, state.hasError()) && labeler.isIgnoredName(operation)
		span.StartTime, span.EndTime, span.Kind = state.startTime, state.endTime, state.kind
		span.StatusCode = state.statusCode
		visit(span)
	}
	return nil
}

func (d *Describer) copyString(text []byte) string {
	const blockSize = 2 << 10
	if len(text) > blockSize/8 {
		return string(text)
	}
	if d.stringBlock == nil || d.stringBlock.Cap()-d.stringBlock.Len() < len(text) {
		d.stringBlock = new(strings.Builder)
		d.stringBlock.Grow(blockSize)
	}
	d.stringBlock.Write(text)
	return d.stringBlock.String()[d.stringBlock.Len()-len(text):]
}

// HasSpanDuration reports whether matches is true for the duration of a span of data, a part of a Trace.
// A span without a duration counts as zero.
func HasSpanDuration(data []byte, matches func(time.Duration) bool) (bool, error) {
	var span spanParser
	iterator := wire.NewSpanIterator(data)
	for iterator.ReadSpan() {
		if err := span.parseSpan(iterator.GetSpan()); err != nil {
			return false, err
		}
		if matches(max(GetSpanDuration(span.startTime, span.endTime), 0)) {
			return true, nil
		}
	}
	return false, iterator.GetError()
}

// appendOwnTags appends the attributes with tag keys of the resource or the span that was parsed last, by key.
func (d *Describer) appendOwnTags(tags []Tag) []Tag {
	labeler := &d.state.labelers[0]
	for index := range labeler.tags {
		if tag := &labeler.tags[index]; tag.generation == labeler.generation {
			d.text = otlpjson.AppendValueText(d.text[:0], tag.value)
			tags = append(tags, Tag{Key: tag.key, Value: d.copyString(d.text)})
		}
	}
	return tags
}

// listSpanTags returns SpanDescription.Tags for the span that was parsed last.
func (d *Describer) listSpanTags() []Tag {
	const blockLength = 64
	labeler := &d.state.labelers[0]
	if maxCount := len(labeler.tags) + 1; cap(d.tagBlock) < maxCount {
		d.tagBlock = make([]Tag, 0, maxCount+blockLength)
	}
	tags := d.appendOwnTags(d.tagBlock)
	if labeler.hasStatusCode && d.state.statusCode != 0 {
		tags = insertTag(tags, Tag{Key: StatusCodeKey, Value: formatStatusCode(d.state.statusCode)})
	}
	for _, tag := range d.resourceTags {
		tags = insertTag(tags, tag)
	}
	if d.tagBlock = tags[len(tags):]; len(tags) == 0 {
		return nil
	}
	return slices.Clip(tags)
}

// insertTag adds tag to tags, which ascend by key, unless they have its key.
func insertTag(tags []Tag, tag Tag) []Tag {
	for index := range tags {
		if order := strings.Compare(tag.Key, tags[index].Key); order == 0 {
			return tags
		} else if order < 0 {
			tag, tags[index] = tags[index], tag
		}
	}
	return append(tags, tag)
}

func formatStatusCode(code int32) string {
	switch code {
	case wire.StatusCodeOK:
		return "OK"
	case wire.StatusCodeError:
		return "ERROR"
	}
	return strconv.Itoa(int(code))
}
