package otlp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
)

type scannedSpan struct {
	traceID model.TraceID
	summary.Span
}

func newRules(tagKeys ...string) model.EpochRules {
	return model.EpochRules{Current: &model.IdentityRules{TagKeys: tagKeys}}
}

func newDefaultRules() model.EpochRules { return newRules(model.GetDefaultTagKeys()...) }

func decodeBatch(batch *summary.Batch) (spans []scannedSpan) {
	for offset, run := range batch.IterateRuns() {
		if run.GetKind() != summary.Spans {
			continue
		}
		for _, span := range batch.AppendSpans(nil, offset) {
			spans = append(spans, scannedSpan{*run.GetTraceID(), span})
		}
	}
	return spans
}

func scanSpans(t testing.TB, request []byte, rules model.EpochRules) []scannedSpan {
	t.Helper()
	var batch summary.Batch
	_, err := new(otlp.Scanner).Scan(request, rules, &batch)
	require.NoError(t, err)
	return decodeBatch(&batch)
}

func TestScanSummarizesSpansAndLinks(t *testing.T) {
	request := EncodeRequest(
		EncodeSpan(1, 10, EncodeFixed64(7, 100), EncodeFixed64(8, 250_100), EncodeField(4, make([]byte, 8))),
		EncodeSpan(1, 11, EncodeString(4, "\x00\x00\x00\x00\x00\x00\x00\x0a"), EncodeField(15, EncodeVarint(3, 2)),
			EncodeLink(2), EncodeLink(1), EncodeLink(0), EncodeField(13)),
		EncodeSpan(3, 12, EncodeVarint(6, 5), EncodeFixed64(7, 350), EncodeFixed64(8, 100)))
	var batch summary.Batch
	result, err := new(otlp.Scanner).Scan(request, newRules(), &batch)
	require.NoError(t, err)
	require.Zero(t, result)
	require.Equal(t, "shop", batch.Services[0].Name)

	spans := decodeBatch(&batch)
	require.NotEqual(t, spans[0].TimeDigest, spans[2].TimeDigest)
	require.Equal(t, 250*time.Microsecond, spans[0].Duration.GetCode().GetDuration())
	require.Equal(t, model.NoDuration, spans[2].Duration.GetCode())
	for index := range spans {
		spans[index].Label, spans[index].TimeDigest, spans[index].Duration, spans[index].Service = 0, 0, 0, 0
	}
	require.Equal(t, []scannedSpan{
		{NewTraceID(1), summary.Span{ID: 10}},
		{NewTraceID(1), summary.Span{ID: 11, ParentID: 10, Class: summary.NewClass(0, summary.ErrorStatus)}},
		{NewTraceID(3), summary.Span{ID: 12, Class: summary.ConsumerKind}},
	}, spans)
	var targets []model.TraceID
	for _, run := range batch.IterateRuns() {
		if run.GetKind() == summary.OutgoingLink {
			targets = append(targets, run.GetLinkedTraceID())
		}
	}
	require.Equal(t, []model.TraceID{NewTraceID(2)}, targets)
}

func TestSummariesDoNotDependOnTheFieldOrder(t *testing.T) {
	for _, encoder := range []string{loadgen.EncoderGo, loadgen.EncoderJavaScript} {
		for _, request := range GenerateRequests(t, loadgen.Config{Encoder: encoder, Profile: loadgen.ProfileDemo}, 2) {
			require.Equal(t, scanSpans(t, request, newDefaultRules()),
				scanSpans(t, RemarshalWithPdata(t, request), newDefaultRules()))
		}
	}
}

func listRejectedSpans() map[string][]byte {
	return map[string][]byte{
		"trace_id is zero":         EncodeSpan(0, 1),
		"span_id is zero":          EncodeSpan(1, 0),
		"trace_id is not 16 bytes": EncodeSpan(1, 1, EncodeString(1, "12345678")),
		"invalid trace ID":         EncodeField(2),
		"span_id is not 8 bytes":   EncodeSpan(1, 1, EncodeString(2, "123456789")),
		"parent_span_id":           EncodeSpan(1, 1, EncodeString(4, "123")),
		"link: its trace_id":       EncodeSpan(1, 1, EncodeLink(2), EncodeField(13, EncodeString(1, "short"))),
		"span_id has the wrong":    EncodeSpan(1, 1, EncodeField(13, EncodeString(2, "short"))),
	}
}

func TestSpanWithInvalidIDIsRejectedAlone(t *testing.T) {
	for reason, span := range listRejectedSpans() {
		request := EncodeRequest(span, EncodeSpan(1, 2), span)
		var batch summary.Batch
		result, err := new(otlp.Scanner).Scan(request, newRules(), &batch)
		require.NoError(t, err, reason)
		require.Equal(t, 2, result.RejectedSpans, reason)
		require.Contains(t, result.RejectionReason, reason)
		require.Equal(t, 1, batch.SpanCount, reason)
		require.Equal(t, mergedTrace{Data: EncodeRequest(EncodeSpan(1, 2)), SpanCount: 1}, storeTrace(t, 1, request))
	}
}

func listMalformedRequests() map[string][]byte {
	valid, tooDeep := EncodeRequest(EncodeSpan(1, 1)), EncodeNestedValue(wire.MaxNesting+1)
	overflowingInteger := []byte("\x18\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f")
	encode := func(field []byte) []byte { return EncodeRequest(EncodeSpan(1, 1), EncodeSpan(1, 2, field)) }
	return map[string][]byte{
		"malformed protobuf: unexpected EOF":             valid[:len(valid)-1],
		"resourceSpans[0]: scopeSpans[0]: spans[1]: mal": encode([]byte{0x80}),
		"field name has wire type 0, expected 2":         encode(EncodeVarint(5, 1)),
		"invalid field number":                           encode([]byte{0, 0}),
		"reserved wire type":                             encode([]byte{0xff, 1, 0}),
		"events: attributes: value: malformed":           encode(EncodeField(11, EncodeAttribute(3, "k", []byte{10, 5}))),
		"overflow":                                       encode(EncodeAttribute(9, "k", overflowingInteger)),
		"status: malformed":                              encode(EncodeField(15, EncodeString(3, "x"))),
		"attributes: attribute nesting exceeds":          encode(EncodeAttribute(9, "k", tooDeep)),
		"links: attribute nesting exceeds":               encode(EncodeField(13, EncodeAttribute(4, "k", tooDeep))),
		"resource: attribute nesting exceeds":            EncodeField(1, EncodeField(1, EncodeAttribute(1, "k", tooDeep))),
		"scopeSpans[0]: scope: attribute nesting":        EncodeRequest(EncodeField(1, EncodeAttribute(3, "k", tooDeep))),
		"resource: malformed protobuf: unexpected ":      EncodeField(1, EncodeString(1, "\x10"), EncodeString(1, "\x01")),
	}
}

func TestScanNamesTheCauseOfAMalformedRequest(t *testing.T) {
	for expected, request := range listMalformedRequests() {
		_, err := new(otlp.Scanner).Scan(request, newRules(), new(summary.Batch))
		require.ErrorContains(t, err, expected)
	}
}

func TestOverriddenTraceIDNeedsNormalization(t *testing.T) {
	override := NewTraceID(2)
	request := EncodeRequest(EncodeSpan(1, 1, EncodeField(1, override[:])))
	_, err := new(otlp.Scanner).Scan(request, newRules(), new(summary.Batch))
	require.ErrorIs(t, err, otlp.ErrNeedsNormalization)
	normalized, err := wire.Normalize(request)
	require.NoError(t, err)
	require.Equal(t, EncodeRequest(EncodeSpan(2, 1)), normalized)
}

func TestLargeResourceOrScopeIsRefusedOnlyWithManyTraces(t *testing.T) {
	requireContextLimit(t, 2<<20, 300)
	requireContextLimit(t, 1<<20, 8*300) // The first MiB counts as an eighth.
}

// requireContextLimit asserts that contextSize bytes are accepted with two traces, and refused with traceCount.
func requireContextLimit(t *testing.T, contextSize, traceCount int) {
	var twoTraces, manyTraces []byte
	for number := range uint64(300) {
		twoTraces = append(twoTraces, EncodeSpan(1+number%2, 1+number)...)
	}
	for number := range uint64(traceCount) {
		manyTraces = append(manyTraces, EncodeSpan(1+number, 1)...)
	}
	largeField := EncodeField(1, make([]byte, contextSize))
	for _, encode := range []func([]byte) []byte{
		func(spans []byte) []byte { return EncodeRequest(spans, EncodeField(1, largeField)) },
		func(spans []byte) []byte {
			return EncodeField(1, EncodeResource("shop", EncodeAttribute(1, "a", largeField)), EncodeField(2, spans))
		},
	} {
		require.Len(t, scanSpans(t, encode(twoTraces), newRules()), 300)
		_, err := new(otlp.Scanner).Scan(encode(manyTraces), newRules(), new(summary.Batch))
		require.ErrorIs(t, err, otlp.ErrContextTooLarge)
	}
}
