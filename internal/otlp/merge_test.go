package otlp_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
)

type mergedTrace struct {
	Data      []byte
	SpanCount int
}

// mergeFragments merges fragments in one call, and requires that one call for each keeps the same spans.
func mergeFragments(t *testing.T, fragments ...[]byte) mergedTrace {
	t.Helper()
	var whole, chunked stored.Merger
	data, err := whole.MergeFragments(fragments)
	require.NoError(t, err)
	var concatenated []byte
	for chunk := range slices.Chunk(fragments, 1) {
		part, err := chunked.MergeFragments(chunk)
		require.NoError(t, err)
		concatenated = append(concatenated, part...)
	}
	require.Equal(t, whole.SpanCount, chunked.SpanCount)
	chunked.Reset()
	regrouped, err := chunked.MergeFragments([][]byte{concatenated})
	require.NoError(t, err)
	require.Equal(t, data, regrouped)
	return mergedTrace{Data: data, SpanCount: whole.SpanCount}
}

// storeTrace extracts NewTraceID(traceNumber) from requests and merges the fragments.
func storeTrace(t *testing.T, traceNumber uint64, requests ...[]byte) mergedTrace {
	t.Helper()
	var fragments [][]byte
	for _, request := range requests {
		extracted, err := new(otlp.Extractor).ExtractTraces(request, []model.TraceID{NewTraceID(traceNumber)})
		require.NoError(t, err)
		fragments = append(fragments, extracted...)
	}
	return mergeFragments(t, fragments...)
}

func TestExtractTracesReturnsOneFragmentPerID(t *testing.T) {
	request := EncodeRequest(EncodeSpan(1, 1), EncodeSpan(2, 2), EncodeSpan(1, 3))
	ids := []model.TraceID{NewTraceID(1), NewTraceID(9), NewTraceID(1)}
	fragments, err := new(otlp.Extractor).ExtractTraces(request, ids)
	require.NoError(t, err)
	expected := EncodeRequest(EncodeSpan(1, 1), EncodeSpan(1, 3))
	_, err = new(otlp.Extractor).ExtractTraces(request[:len(request)-1], nil)
	require.Error(t, err)
	clear(request)
	require.Equal(t, [][]byte{expected, nil, expected}, fragments)
}

func TestMergeDropsReencodedAndRebatchedCopies(t *testing.T) {
	name, attribute := EncodeString(5, "name"), EncodeAttribute(9, "a", EncodeVarint(3, 1))
	first, second := EncodeSpan(1, 1, EncodeField(4, make([]byte, 8)), name, attribute), EncodeSpan(1, 2)
	original := EncodeRequest(first, second)
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(original)
	require.NoError(t, err)
	reencoded, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	require.NotEqual(t, original, reencoded)
	reordered := EncodeRequest(second, EncodeSpan(1, 1, attribute, EncodeVarint(6, 0), name), EncodeSpan(2, 1))

	require.Equal(t, mergedTrace{Data: original, SpanCount: 2}, storeTrace(t, 1, original, reencoded, reordered, original))
}

func TestMergeKeepsSpansThatDifferInAnyField(t *testing.T) {
	span := EncodeSpan(1, 1)
	trace := storeTrace(t, 1,
		EncodeRequest(span),
		EncodeRequest(EncodeSpan(1, 1, EncodeVarint(10, 1))),
		EncodeRequest(EncodeSpan(1, 1, EncodeField(11))),
		EncodeRequest(EncodeField(1, EncodeString(1, "scope")), span),
		EncodeRequest(span, EncodeString(3, "schema")),
		EncodeField(1, EncodeResource("shop", EncodeVarint(2, 1)), EncodeField(2, span)))
	require.Equal(t, 6, trace.SpanCount)
}

func TestMergeKeepsUnknownFields(t *testing.T) {
	unknown := slices.Concat(EncodeString(99, "\xff"), EncodeVarint(20, 0), EncodeFixed64(99, 7))
	request := EncodeField(1, EncodeResource("shop", unknown), EncodeField(2, EncodeField(1, unknown), EncodeSpan(1, 1),
		EncodeSpan(1, 1, unknown), EncodeSpan(1, 2, EncodeAttribute(9, "a", unknown), EncodeField(11, unknown))))
	require.Equal(t, request, storeTrace(t, 1, request, request).Data)
}

func TestTraceOf200000SpansIsMergedWhole(t *testing.T) {
	var spans [][]byte
	for index := range uint64(200_000) {
		spans = append(spans, EncodeSpan(1, index+1))
	}
	trace := storeTrace(t, 1, EncodeRequest(spans[:120_000]...), EncodeRequest(spans[80_000:]...))
	require.Equal(t, len(spans), trace.SpanCount)
	require.True(t, slices.Equal(EncodeRequest(spans...), trace.Data))
}

func TestDescribeTrace(t *testing.T) {
	request := slices.Concat(
		EncodeField(1, EncodeResource("database", EncodeAttribute(1, "a", EncodeString(1, "resource"))), EncodeField(2,
			EncodeSpan(1, 2, EncodeString(4, "parentID"), EncodeString(5, "SELECT"), EncodeField(15, EncodeVarint(3, 2))),
			EncodeSpan(1, 3, EncodeString(4, "parentID"), EncodeString(5, "SELECT"),
				EncodeAttribute(9, "a", EncodeVarint(3, 503)), EncodeAttribute(9, "a", EncodeVarint(3, 200))))),
		EncodeRequest(EncodeSpan(1, 1, EncodeString(5, "GET /42"), EncodeFixed64(7, 9))))
	rules := newRules("a", otlp.StatusCodeKey)
	rules.Current.NameRules = []model.NameRule{{Pattern: `\d+`, Replacement: "{id}"}}
	descriptions, err := otlp.DescribeTrace(storeTrace(t, 1, request).Data, rules.Current)
	require.NoError(t, err)
	require.Equal(t, []otlp.Tag{{Key: "a", Value: "503"}}, descriptions[1].Tags)
	require.Equal(t, otlp.SpanDescription{
		ID: 1, Service: "shop", Name: "GET /42", Operation: "GET /{id}", StartTime: 9,
		Label: scanSpans(t, request, rules)[2].Label,
	}, descriptions[2])
	require.Equal(t, "database", descriptions[0].Service)
	require.Equal(t, []otlp.Tag{{Key: "a", Value: "resource"}, {Key: otlp.StatusCodeKey, Value: "ERROR"}},
		descriptions[0].Tags)
}

func TestMergerRetainsAFewDozenBytesPerSpan(t *testing.T) {
	const chunkCount, spansPerChunk = 300, 1000
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	var merger stored.Merger
	initialSize, name := measureHeap(), EncodeField(5, make([]byte, 300))
	for chunk := range uint64(chunkCount) {
		var spans []byte
		for index := range uint64(spansPerChunk) {
			spans = append(spans, EncodeSpan(1, 1+chunk*spansPerChunk+index, name)...)
		}
		_, err := merger.MergeFragments([][]byte{EncodeRequest(spans)})
		require.NoError(t, err)
	}
	sizePerSpan := (measureHeap() - initialSize) / (chunkCount * spansPerChunk)
	t.Logf("%d bytes per span", sizePerSpan)
	require.Less(t, sizePerSpan, 64)
	runtime.KeepAlive(&merger)
}

func readWholeTrace(t testing.TB, trace stored.Trace) (data []byte) {
	require.NoError(t, trace.VisitParts(otlp.MaxRequestSize, func(part []byte) error {
		data = append(data, part...)
		return nil
	}))
	return data
}

func TestJoinedTraceIsReadInNormalForm(t *testing.T) {
	fragments := [][]byte{
		EncodeRequest(EncodeSpan(1, 1, EncodeString(5, "replaced"), EncodeVarint(6, 0), EncodeString(5, "a\xffb"))),
		EncodeRequest(EncodeSpan(1, 2, EncodeFixed64(8, 2), EncodeFixed64(7, 1))),
	}
	expected, joined := mergeFragments(t, fragments...).Data, new(stored.Merger).JoinFragments(fragments, 2)
	require.NotEqual(t, expected, joined)
	require.Equal(t, expected, readWholeTrace(t, stored.Trace{Data: joined}))
	require.Equal(t, expected, readWholeTrace(t, stored.Trace{ReadAt: func(offset int) ([]byte, int, error) {
		return joined[offset:min(offset+7, len(joined))], len(joined), nil
	}}))
}

func TestTracesWithCopiesOrManyBytesAreNotJoined(t *testing.T) {
	var merger stored.Merger
	small, large := EncodeRequest(EncodeSpan(1, 1)), EncodeRequest(EncodeSpan(1, 2, EncodeField(5, make([]byte, 128<<10))))
	require.Nil(t, merger.JoinFragments([][]byte{small, large}, 2))
	require.Nil(t, merger.JoinFragments([][]byte{small, small[1:]}, 1))
	require.Nil(t, merger.JoinFragments([][]byte{small}, 2))
	require.Nil(t, merger.JoinFragments([][]byte{small, small}, 1))
	merged, err := merger.MergeFragments([][]byte{small, small})
	require.NoError(t, err)
	require.Equal(t, mergeFragments(t, small).Data, merged)
	require.Equal(t, 1, merger.SpanCount)
}
