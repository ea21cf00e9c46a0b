package otlp_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/stored"
)

func TestMergingAllocatesLittleMoreThanItsResult(t *testing.T) {
	value := otlptest.EncodeString(1, strings.Repeat("x", 32<<10))
	var fragments [][]byte
	for spanID := range uint64(300) {
		span := otlptest.EncodeSpan(1, spanID+1, otlptest.EncodeAttribute(9, "v", value))
		fragments = append(fragments, otlptest.EncodeRequest(span))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	merged, err := new(stored.Merger).MergeFragments(fragments)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), len(merged)*5/4)
}

func TestMergingCopiesALargeSpanOnce(t *testing.T) {
	attribute := otlptest.EncodeAttribute(9, "v", otlptest.EncodeString(1, strings.Repeat("x", 8<<20)))
	fragments := [][]byte{otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, attribute))}
	size := otlptest.MeasureAllocation(func() {
		_, err := new(stored.Merger).MergeFragments(fragments)
		require.NoError(t, err)
	})
	require.Less(t, size, len(attribute)*5/4)
}
