package otlp_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
)

// Quadratic time takes hours for these spans, and linear time a fraction of a second.
func TestManyAttributesThatAreNotScalarsAreMergedInLinearTime(t *testing.T) {
	attributes := bytes.Repeat(slices.Concat(EncodeField(9), EncodeAttribute(9, "k", EncodeString(1, ""))), 2_000_000)
	for name, otherFields := range map[string][]byte{"common encoding": nil, "unknown field": EncodeVarint(100, 1)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			request, results := EncodeRequest(EncodeSpan(1, 1, attributes, otherFields)), make(chan []byte, 1)
			go func() {
				merged, _ := new(stored.Merger).MergeFragments([][]byte{request})
				results <- merged
			}()
			select {
			case merged := <-results:
				require.True(t, bytes.Equal(request, merged))
			case <-time.After(time.Minute):
				t.Fatal("MergeFragments has not returned")
			}
		})
	}
}

func TestNestedOccurrencesAreCopiedOnce(t *testing.T) {
	leaf := EncodeString(1, strings.Repeat("x", 1<<20))
	divided, whole := leaf, leaf
	for range wire.MaxNesting / 2 {
		divided = slices.Concat(EncodeField(5, EncodeField(1, divided)), EncodeField(5, EncodeField(1)))
		entry := EncodeField(1, EncodeField(2, divided), EncodeString(1, "k"), EncodeField(2))
		divided = slices.Concat(EncodeField(6), EncodeField(6, entry))
		whole = EncodeField(6, EncodeAttribute(1, "k", EncodeField(5, EncodeField(1, whole), EncodeField(1))))
	}
	for name, convert := range map[string]func([]byte) ([]byte, error){
		"Normalize":  wire.Normalize,
		"AppendJSON": func(request []byte) ([]byte, error) { return otlpjson.AppendJSON(nil, request) },
	} {
		expected, err := convert(EncodeRequest(EncodeSpan(1, 1, EncodeAttribute(9, "v", whole))))
		require.NoError(t, err)
		request := EncodeRequest(EncodeSpan(1, 1, EncodeAttribute(9, "v", divided)))
		original := slices.Clone(request)
		var actual []byte
		size := MeasureAllocation(func() { actual, err = convert(request) })
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual) && bytes.Equal(original, request), name)
		require.Less(t, size, 8*len(request), name)
	}
}

func TestSortingATagsMapTakesLittleMemory(t *testing.T) {
	entries := bytes.Repeat(EncodeField(1, EncodeString(1, "k")), 200_000)
	request := EncodeRequest(EncodeSpan(1, 1, EncodeAttribute(9, "tag", EncodeField(6, entries))))
	rules := newRules("tag")
	require.Less(t, MeasureAllocation(func() { scanSpans(t, request, rules) }), 12*len(request))
}

func TestOnlyTheReportedWarningIsTranscoded(t *testing.T) {
	// The first resource has a child and the second one is invalid, so Scan reports neither.
	document := `{"resourceSpans":[{"scopeSpans":[{}],"a":[]},{"resource":1,"b":[]}` +
		strings.Repeat(`,{"c":[]}`, 1000) + `]}`
	request, err := otlpjson.TranscodeJSON(nil, []byte(document))
	require.NoError(t, err)
	require.Less(t, len(request), len(document))
	result, err := new(otlp.Scanner).Scan(request, newRules(), new(summary.Batch))
	require.NoError(t, err)
	require.Contains(t, result.RejectionReason, `key "c"`)
}
