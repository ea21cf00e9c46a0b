package analysis

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
)

func TestFailuresWithMoreTracesAreTheFirstCauses(t *testing.T) {
	expected := []api.Cause{
		{Kind: "error", FlowCount: 1, TraceCount: 314}, {Kind: "error", FlowCount: 2, TraceCount: 2},
		{Kind: "call", FlowCount: 1, TraceCount: 5000}, {Kind: "span", FlowCount: 9, TraceCount: 9},
	}
	causes := []api.Cause{expected[3], expected[1], expected[2], expected[0]}
	slices.SortFunc(causes, compareCauses)
	require.Equal(t, expected, causes)
}

func TestLargestCauseHasASuggestionIfAnyHas(t *testing.T) {
	keys := []string{"otel.status_code", "merchant.id", "error.type"}
	otherKeys := []string{"otel.status_code", "error.type"}
	for _, test := range []struct {
		key                                   string
		tagExcess, loopExcess, templateExcess int
		expectedKeys                          []string
		expectedLimit                         int
	}{
		{"merchant.id", 9, 2, 1, otherKeys, 0},
		{"merchant.id", 60, 0, 0, otherKeys, 0},
		{"merchant.id", 9, 2, 0, nil, 0},
		{"merchant.id", 2, 9, 1, nil, 1},
		{"merchant.id", 2, 3, 9, nil, 0},
		{"otel.status_code", 60, 0, 1, nil, 0},
		{"removed.key", 60, 0, 1, nil, 0},
	} {
		report := &api.CardinalityReport{
			FlowCount:  100,
			TagKeys:    []api.TagCardinality{{Key: test.key, Cardinality: api.Cardinality{ExcessFlowCount: test.tagExcess}}},
			Repetition: api.Repetition{Limits: []api.SiblingLimit{{ExcessFlowCount: test.loopExcess}}},
		}
		if test.templateExcess > 0 {
			report.Names = []api.NameCardinality{{Cardinality: api.Cardinality{ExcessFlowCount: test.templateExcess}}}
		}
		suggestForLargestCause(report, keys)
		require.Equal(t, test.expectedKeys, report.SuggestedTagKeys, test)
		require.Equal(t, test.expectedLimit, report.Repetition.SuggestedMaxSiblingCount, test)
	}
}
