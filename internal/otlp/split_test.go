package otlp_test

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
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
	traces := []otlp.StoredTrace{{Data: data}}
	for _, readSize := range []int{1, 7, 100, len(data)} {
		traces = append(traces, otlp.StoredTrace{ReadAt: func(offset int) ([]byte, int, error) {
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
		trace := otlp.StoredTrace{ReadAt: func(offset int) ([]byte, int, error) {
			if offset == readableSize {
				return nil, 0, io.ErrUnexpectedEOF
			}
			return data[offset:readableSize], len(data), nil
		}}
		require.ErrorIs(t, trace.VisitParts(300, func([]byte) error { return nil }), io.ErrUnexpectedEOF)
	}
}
