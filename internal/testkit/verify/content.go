package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

// member is a stored trace whose spans equal the generated ones.
type member struct {
	trace loadgen.TraceNumber
	spans loadgen.SpanSet
	// hasCopies is true if a span is stored twice, and hasGrown if a later read had more spans. Both are valid only
	// if two windows of the trace ID are members of the group.
	hasCopies, hasGrown bool
}

// decodeMembers returns the members of record. It fails unless every span equals a generated one in every field.
func decodeMembers(workload *loadgen.Workload, record *apiRecord) ([]member, error) {
	if len(record.TraceIDs) == 0 || record.TraceIDs[0] != record.TraceID {
		return nil, errors.New("trace_ids does not start with trace_id")
	}
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(record.Traces)
	if err != nil {
		return nil, fmt.Errorf("traces is not OTLP/JSON: %w", err)
	}
	spansByTrace := map[hexID][]resolvedSpan{}
	for _, id := range record.TraceIDs {
		spansByTrace[id] = nil
	}
	for span := range iterateSpans(traces) {
		id := hexID(span.TraceID())
		if _, isMember := spansByTrace[id]; !isMember {
			return nil, fmt.Errorf("traces has a span of trace %s, which is not in trace_ids", id)
		}
		spansByTrace[id] = append(spansByTrace[id], span)
	}
	members := make([]member, 0, len(spansByTrace))
	for _, id := range record.TraceIDs {
		spans, isFirstOccurrence := spansByTrace[id]
		if !isFirstOccurrence {
			continue
		}
		delete(spansByTrace, id)
		decoded, err := compareSpans(workload, id, spans)
		if err != nil {
			return nil, fmt.Errorf("member %s: %w", id, err)
		}
		members = append(members, decoded)
	}
	return members, nil
}

func compareSpans(workload *loadgen.Workload, id hexID, stored []resolvedSpan) (member, error) {
	trace, isGenerated := workload.FindTrace(id)
	if !isGenerated {
		return member{}, errors.New("this shard generates no such trace ID")
	}
	result, encoder, marshaler := member{trace: trace}, newSpanEncoder(), &ptrace.ProtoMarshaler{}
	expected := slices.Collect(iterateSpans(regenerateTrace(workload, trace)))
	for _, span := range stored {
		index := slices.IndexFunc(expected, func(other resolvedSpan) bool { return other.SpanID() == span.SpanID() })
		if index < 0 {
			return member{}, fmt.Errorf("span %s was never generated", span.SpanID())
		}
		if !bytes.Equal(encoder.encodeSpan(span, marshaler), encoder.encodeSpan(expected[index], marshaler)) {
			return member{}, fmt.Errorf("span %s is stored as %s, expected %s", span.SpanID(),
				encoder.encodeSpan(span, &ptrace.JSONMarshaler{}), encoder.encodeSpan(expected[index], &ptrace.JSONMarshaler{}))
		}
		result.hasCopies = result.hasCopies || result.spans&(1<<index) != 0
		result.spans |= 1 << index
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
	return spanEncoder{traces, resolvedSpan{scope.Spans().AppendEmpty(), resource, scope}}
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
