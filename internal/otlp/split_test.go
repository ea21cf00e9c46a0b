package otlp_test

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/otlpjson"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/stored"
)

// storeMixedTrace returns a stored trace with several resources and scopes.
func storeMixedTrace(t *testing.T) []byte {
	var requests [][]byte
	for number := range uint64(200) {
		scope := EncodeField(2, EncodeSpan(1, number+1), EncodeString(3, []string{"", "scope"}[number/7%2]))
		resource := [][]byte{nil, EncodeResource("shop"), append(EncodeResource("cart"), EncodeString(3, "url")...)}
		requests = append(requests, EncodeField(1, resource[number/30%3], scope))
	}
	return storeTrace(t, 1, requests...).Data
}

func TestPartsOfAStoredTraceAreBoundedAndComplete(t *testing.T) {
	const maxSize = 300
	data := storeMixedTrace(t)
	traces := []stored.Trace{{Data: data}}
	for _, readSize := range []int{1, 7, 100, len(data)} {
		traces = append(traces, stored.Trace{ReadAt: func(offset int) ([]byte, int, error) {
			return data[offset:min(offset+readSize, len(data))], len(data), nil
		}})
	}
	for _, trace := range traces {
		var parts [][]byte
		require.NoError(t, trace.VisitParts(maxSize, func(part []byte) error {
			require.LessOrEqual(t, len(part), maxSize)
			parts = append(parts, slices.Clone(part))
			return nil
		}))
		require.Equal(t, data, mergeFragments(t, parts...).Data)
		require.Len(t, scanSpans(t, slices.Concat(parts...), newRules()), 200)
	}
}

func TestIncompleteReadOfAStoredTraceFails(t *testing.T) {
	data := storeMixedTrace(t)
	for readableSize := range data {
		trace := stored.Trace{ReadAt: func(offset int) ([]byte, int, error) {
			if offset == readableSize {
				return nil, 0, io.ErrUnexpectedEOF
			}
			return data[offset:readableSize], len(data), nil
		}}
		require.ErrorIs(t, trace.VisitParts(300, func([]byte) error { return nil }), io.ErrUnexpectedEOF)
	}
}

func openStoredTrace(data []byte) stored.Trace {
	return stored.Trace{ReadAt: func(offset int) ([]byte, int, error) {
		return data[offset:min(offset+1<<20, len(data))], len(data), nil
	}}
}

func TestLargeSpanOrContextIsReadAndRenderedWithOneCopy(t *testing.T) {
	text := strings.Repeat("abcdefg\x01", 5<<20)
	spans := slices.Concat(EncodeSpan(1, 1), EncodeSpan(1, 2))
	for _, request := range [][]byte{
		EncodeRequest(spans, EncodeSpan(1, 3, EncodeString(3, text)), EncodeSpan(1, 4)),
		EncodeField(1, EncodeField(2, spans, EncodeString(3, text)), EncodeField(2, EncodeSpan(1, 3))),
		EncodeField(1, EncodeString(3, text), EncodeField(2, spans), EncodeField(2, EncodeSpan(1, 3), EncodeString(3, "v"))),
	} {
		data := storeTrace(t, 1, request).Data
		flush := otlpjson.Flusher(func(output []byte) []byte { return output[:0] })
		joined := make([]byte, 0, 2*len(data))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, openStoredTrace(data).VisitParts(1<<10, func(part []byte) error {
			return stored.DivideJSONPart(part, 1<<20, func(line []byte) error {
				joined = append(joined, line...)
				_, err := flush.AppendJSON(nil, line)
				return err
			})
		}))
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(data)*3/2))
		require.True(t, bytes.Equal(data, mergeFragments(t, joined).Data))
	}
}

func TestLineExceedsItsLimitOnlyIfItsOneSpanDoes(t *testing.T) {
	const maxSize, spanCount = 1 << 20, 40
	var spans [][]byte
	for number := range uint64(spanCount) {
		spans = append(spans, EncodeSpan(1, number+1))
	}
	resource := EncodeResource("shop", EncodeAttribute(1, "large", EncodeString(1, strings.Repeat("x", maxSize-1000))))
	data, actualCount := storeTrace(t, 1, EncodeField(1, resource, EncodeField(2, spans...))).Data, 0
	require.NoError(t, stored.DivideJSONPart(data, maxSize, func(part []byte) error {
		line, err := otlpjson.AppendJSON(nil, part)
		require.LessOrEqual(t, len(line), maxSize)
		actualCount += bytes.Count(line, []byte(`"spanId"`))
		return err
	}))
	require.Equal(t, spanCount, actualCount)
}
