package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

// member is a stored trace whose spans equal the generated ones.
type member struct {
	trace loadgen.TraceNumber
	spans loadgen.SpanSet
	// windowStartMs is 0 unless the record states it: for the representative and for a further window.
	windowStartMs int64
}

func (m member) isSameWindow(other member) bool {
	return m.trace == other.trace && m.windowStartMs == other.windowStartMs
}

// canOpenAs reports whether w is consistent with m.windowStartMs.
func (m member) canOpenAs(w window) bool {
	return m.windowStartMs == 0 || w.opening.containsValue(m.windowStartMs)
}

// decodeMembers returns the members of record, with its further windows last. It fails unless every span equals a
// generated one in every field.
func (v *verifier) decodeMembers(record *apiRecord) ([]member, error) {
	if len(record.TraceIDs) == 0 || record.TraceIDs[0] != record.TraceID {
		return nil, errors.New("trace_ids does not start with trace_id")
	}
	members, err := v.decodeTraces(record.TraceIDs, record.Traces)
	if err != nil {
		return nil, err
	}
	members[0].windowStartMs = record.WindowStart.UnixMilli()
	for _, further := range record.FurtherWindows {
		decoded, err := v.decodeTraces([]hexID{further.TraceID}, further.Traces)
		if err != nil {
			return nil, fmt.Errorf("further_windows: %w", err)
		}
		decoded[0].windowStartMs = further.WindowStart.UnixMilli()
		if findMember(members, decoded[0].trace) < 0 || slices.ContainsFunc(members, decoded[0].isSameWindow) {
			return nil, fmt.Errorf("further window of %s is listed twice, or its ID is not in trace_ids", further.TraceID)
		}
		members = append(members, decoded[0])
	}
	return members, nil
}

// decodeTraces returns one member for each of ids, whose spans are in the OTLP/JSON data.
func (v *verifier) decodeTraces(ids []hexID, data []byte) ([]member, error) {
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(data)
	if err != nil {
		return nil, fmt.Errorf("traces is not OTLP/JSON: %w", err)
	}
	spansByTrace := map[hexID][]resolvedSpan{}
	for _, id := range ids {
		spansByTrace[id] = nil
	}
	if len(spansByTrace) < len(ids) {
		return nil, errors.New("trace_ids has an ID twice")
	}
	for span := range iterateSpans(traces) {
		id := hexID(span.TraceID())
		if _, isMember := spansByTrace[id]; !isMember {
			return nil, fmt.Errorf("traces has a span of trace %s, which is not listed", id)
		}
		spansByTrace[id] = append(spansByTrace[id], span)
	}
	members := make([]member, len(ids))
	for index, id := range ids {
		if members[index], err = v.compareSpans(id, spansByTrace[id]); err != nil {
			return nil, fmt.Errorf("member %s: %w", id, err)
		}
	}
	return members, nil
}

func (v *verifier) compareSpans(id hexID, stored []resolvedSpan) (member, error) {
	trace, isGenerated := v.workload.FindTrace(id)
	if !isGenerated {
		return member{}, errors.New("this shard generates no such trace ID")
	}
	result, encoder, marshaler := member{trace: trace}, newSpanEncoder(), &ptrace.ProtoMarshaler{}
	expected := regenerateSpans(v.workload, trace)
	indexes := make(map[pcommon.SpanID]int, len(expected))
	for index, span := range expected {
		indexes[span.SpanID()] = index
	}
	isStored := make([]bool, len(expected))
	for _, span := range stored {
		index, isGenerated := indexes[span.SpanID()]
		if !isGenerated {
			return member{}, fmt.Errorf("span %s was never generated", span.SpanID())
		}
		actual, original := encoder.encodeSpan(span, marshaler), encoder.encodeSpan(expected[index], marshaler)
		if !bytes.Equal(actual, original) && (!v.config.IsMasked || !equalsApartFromMasking(actual, original)) {
			return member{}, fmt.Errorf("span %s is stored as %s, expected %s", span.SpanID(),
				encoder.encodeSpan(span, &ptrace.JSONMarshaler{}), encoder.encodeSpan(expected[index], &ptrace.JSONMarshaler{}))
		}
		if isStored[index] {
			return member{}, fmt.Errorf("span %s is stored twice", span.SpanID())
		}
		isStored[index] = true
		result.spans |= expected[index].set
	}
	for index, span := range expected {
		if !isStored[index] && result.spans&span.set != 0 {
			return member{}, fmt.Errorf("span %s is missing, but another span of its request is stored", span.SpanID())
		}
	}
	return result, nil
}

// spanEncoder encodes a span as a TracesData message with only that span, its scope and its resource.
type spanEncoder struct {
	traces ptrace.Traces
	slot   resolvedSpan // the only span of traces
}

func newSpanEncoder() spanEncoder {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	scope := resource.ScopeSpans().AppendEmpty()
	return spanEncoder{traces, resolvedSpan{Span: scope.Spans().AppendEmpty(), resource: resource, scope: scope}}
}

// encodeSpan moves span into e.slot and back, which costs much less than a deep copy.
func (e spanEncoder) encodeSpan(span resolvedSpan, marshaler ptrace.Marshaler) []byte {
	moveSpan(span, e.slot)
	defer moveSpan(e.slot, span)
	encoded, err := marshaler.MarshalTraces(e.traces)
	if err != nil {
		panic(fmt.Sprintf("span %s cannot be encoded: %v", e.slot.SpanID(), err))
	}
	return encoded
}

func moveSpan(source, destination resolvedSpan) {
	source.resource.Resource().MoveTo(destination.resource.Resource())
	destination.resource.SetSchemaUrl(source.resource.SchemaUrl())
	source.scope.Scope().MoveTo(destination.scope.Scope())
	destination.scope.SetSchemaUrl(source.scope.SchemaUrl())
	source.MoveTo(destination.Span)
}
