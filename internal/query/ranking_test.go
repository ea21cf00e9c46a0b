package query

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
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

func TestOwnRecordPrecedesTheGroupsOfAWindow(t *testing.T) {
	newMembership := func(start, storedAt model.Time, isRepresentative bool) registry.Membership {
		member := registry.Member{Trace: model.TraceKey{Start: start}}
		return registry.Membership{Member: member, StoredAt: storedAt, IsRepresentative: isRepresentative}
	}
	expected := []registry.Membership{
		newMembership(1, 30, true), newMembership(1, 10, false), newMembership(1, 20, false), newMembership(2, 5, true),
	}
	memberships := []registry.Membership{expected[3], expected[2], expected[1], expected[0]}
	slices.SortFunc(memberships, compareMemberships)
	require.Equal(t, expected, memberships)
}

func TestTagKeyIsSuggestedOnlyAsTheLargestCause(t *testing.T) {
	keys := []string{"otel.status_code", "merchant.id", "error.type"}
	suggestKeys := func(key string, keyExcess, loopExcess int) []string {
		return suggestTagKeys(&api.CardinalityReport{
			TagKeys:    []api.TagCardinality{{Key: key, Cardinality: api.Cardinality{ExcessFlowCount: keyExcess}}},
			Repetition: api.Repetition{Limits: []api.SiblingLimit{{ExcessFlowCount: loopExcess}}},
		}, keys)
	}
	require.Equal(t, []string{"otel.status_code", "error.type"}, suggestKeys("merchant.id", 40, 2))
	require.Nil(t, suggestKeys("merchant.id", 2, 40))
	require.Nil(t, suggestKeys("otel.status_code", 40, 2))
	require.Nil(t, suggestKeys("removed.key", 40, 2))
}

func TestPrefixMustSelectOneFingerprint(t *testing.T) {
	candidates := []model.Fingerprint{{0xab, 0xcd, 0xef, 0x01, 0x20}, {0xab, 0xcd, 0xef, 0x01, 0x30}}
	fingerprint, err := selectFingerprint(slices.Clone(candidates), "abcdef013")
	require.NoError(t, err)
	require.Equal(t, candidates[1], fingerprint)
	for prefix, statusCode := range map[string]int{"abcdef01": http.StatusBadRequest, "abcdef014": http.StatusNotFound} {
		_, err = selectFingerprint(slices.Clone(candidates), prefix)
		require.Equal(t, statusCode, getStatusCode(err), prefix)
	}
}
