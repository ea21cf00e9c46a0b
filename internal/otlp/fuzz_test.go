package otlp_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// FuzzScan checks that Scan accepts what both reference decoders accept, and that whatever it accepts is stored and
// rendered with the content that pdata decodes from the request.
func FuzzScan(f *testing.F) {
	for _, requests := range listLabelClasses() {
		f.Add(slices.Concat(requests...))
	}
	for _, request := range listMalformedRequests() {
		f.Add(request)
	}
	for _, span := range listRejectedSpans() {
		f.Add(EncodeRequest(span, EncodeSpan(2, 2, EncodeLink(1))))
	}
	f.Add(encodeTagged(EncodeNestedValue(wire.MaxNesting)))
	f.Add(EncodeField(1, EncodeField(1000, EncodeSpan(1, 1))))
	f.Add(transcodeDocument(f, completeDocument))
	f.Add(RemarshalWithPdata(f, transcodeDocument(f, completeDocument)))
	var scanner otlp.Scanner
	rules := newRules("a", "b", otlp.StatusCodeKey)
	f.Fuzz(func(t *testing.T, request []byte) {
		request = slices.Grow(request, 512) // The fast path for attributes needs spare capacity.
		reference, referenceError := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		// pdata does not count the spans of the deprecated field.
		hasDeprecatedTag := bytes.Contains(request, EncodeField(1000)[:2])
		var batch summary.Batch
		result, err := scanner.Scan(request, rules, &batch)
		if errors.Is(err, otlp.ErrNeedsNormalization) {
			var normalized []byte
			if normalized, err = wire.Normalize(request); err == nil {
				request = normalized
				result, err = scanner.Scan(request, rules, &batch)
				require.NoError(t, err)
			}
		}
		if err != nil {
			strictError := proto.Unmarshal(request, new(tracepb.TracesData))
			require.Error(t, errors.Join(referenceError, strictError), "Scan: %v", err)
			return
		}
		storedData := checkStoredTraces(t, request, rules, decodeBatch(&batch))
		document := checkRendering(t, storedData)
		decoded, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(storedData)
		if err != nil {
			require.ErrorContains(t, err, "recursion depth", "pdata's limit is below MaxNesting")
			return
		}
		if referenceError == nil && !hasDeprecatedTag {
			require.Equal(t, reference.SpanCount(), batch.SpanCount+result.RejectedSpans)
			require.Equal(t, ListSpans(t, reference), ListSpans(t, decoded))
		}
		rendered, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(document)
		require.NoError(t, err)
		require.Equal(t, ListSpans(t, decoded), ListSpans(t, rendered))
	})
}

// checkStoredTraces requires that each stored trace has the scanned span IDs and labels. It returns all traces.
func checkStoredTraces(t *testing.T, request []byte, rules model.EpochRules, spans []scannedSpan) (storedData []byte) {
	expected := map[model.TraceID]map[[3]uint64]bool{}
	for _, span := range spans {
		if expected[span.traceID] == nil {
			expected[span.traceID] = map[[3]uint64]bool{}
		}
		expected[span.traceID][[3]uint64{span.ID, span.ParentID, span.Label}] = true
	}
	ids := slices.SortedFunc(maps.Keys(expected), func(a, b model.TraceID) int { return slices.Compare(a[:], b[:]) })
	fragments, err := new(otlp.Extractor).ExtractTraces(request, ids)
	require.NoError(t, err)
	for index, fragment := range fragments {
		trace := mergeFragments(t, fragment)
		require.Equal(t, trace, mergeFragments(t, fragment, trace.Data))
		normalized, err := wire.Normalize(fragment)
		require.NoError(t, err)
		require.Equal(t, mergeFragments(t, normalized), trace)
		descriptions, err := otlp.DescribeTrace(trace.Data, rules.Current)
		require.NoError(t, err)
		if joined := new(stored.Merger).JoinFragments([][]byte{fragment}, len(descriptions)); joined != nil {
			joinedDescriptions, err := otlp.DescribeTrace(joined, rules.Current)
			require.NoError(t, err)
			require.Equal(t, descriptions, joinedDescriptions)
			document, err := otlpjson.AppendJSON(nil, joined)
			require.NoError(t, err)
			require.Equal(t, string(checkRendering(t, normalized)), string(document))
			require.Equal(t, trace.Data, readWholeTrace(t, stored.Trace{Data: joined}))
		}
		actual := map[[3]uint64]bool{}
		for _, span := range descriptions {
			if span.IsIgnored {
				span.Label = model.IgnoredLabel
			}
			actual[[3]uint64{span.ID, span.ParentID, span.Label}] = true
		}
		require.Equal(t, expected[ids[index]], actual)
		storedData = append(storedData, trace.Data...)
	}
	return storedData
}

// checkRendering requires that storedData passes a strict decoder and survives a round trip through OTLP/JSON.
func checkRendering(t *testing.T, storedData []byte) (document []byte) {
	require.NoError(t, proto.Unmarshal(storedData, new(tracepb.TracesData)))
	document, err := otlpjson.AppendJSON(nil, storedData)
	require.NoError(t, err)
	require.True(t, json.Valid(document) && utf8.Valid(document), "%q", document)
	// Data with only unknown fields, such as the note about an ignored key, is no part of a trace.
	if fields := (wire.FieldReader{Data: storedData}); fields.FindField(wire.TagResourceSpans) {
		require.LessOrEqual(t, len(document), otlpjson.MeasureJSON(storedData))
	} else {
		require.JSONEq(t, `{"resourceSpans":[]}`, string(document))
	}
	again, err := otlpjson.AppendJSON(nil, transcodeDocument(t, string(document)))
	require.NoError(t, err)
	require.Equal(t, string(document), string(again))
	return document
}

// FuzzTranscodeJSON checks that only valid JSON is accepted, and that the result is well-formed protobuf.
func FuzzTranscodeJSON(f *testing.F) {
	f.Add(completeDocument)
	f.Add(`{"0":{}}`)
	for document := range listInvalidDocuments() {
		f.Add(document)
	}
	f.Fuzz(func(t *testing.T, document string) {
		request, err := otlpjson.TranscodeJSON(nil, []byte(otlpjson.ByteOrderMark+document))
		if err == nil && request != nil {
			require.True(t, json.Valid([]byte(document)))
			normalized, err := wire.Normalize(request)
			require.NoError(t, err)
			checkRendering(t, normalized)
		}
	})
}
