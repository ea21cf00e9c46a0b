package shape

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"

	"flowdedup/internal/otlp"
)

func TestEveryTraceThatHasLostSpansIsAFragment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var spans, kept []otlp.SpanDescription
		for index := range rapid.Uint64Range(2, 12).Draw(t, "spanCount") {
			parentID := rapid.Uint64Range(min(index, 1), index).Draw(t, "parent")
			span := newSpan(index+1, parentID, "service", rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name"))
			if spans = append(spans, span); rapid.Bool().Draw(t, "isKept") {
				kept = append(kept, span)
			}
		}
		maxSiblingCount := rapid.IntRange(0, 2).Draw(t, "maxSiblingCount")
		whole, torn := Build(spans, maxSiblingCount), Build(kept, maxSiblingCount)
		extended := Build(append(slices.Clip(kept), newSpan(100, 1, "service", "c")), maxSiblingCount)
		candidates := []Parts{extended.ListParts(), torn.ListParts(), whole.ListParts()}
		for index := range candidates {
			candidates[index].MergesSiblings = maxSiblingCount > 0
		}
		search := NewFragmentSearch(candidates)
		search.AddFlow(model.Fingerprint{1}, whole)
		var expected []int
		if len(kept) > 0 && new(Hasher).HashStructure(whole) != new(Hasher).HashStructure(torn) {
			expected = []int{1}
		}
		require.Equal(t, expected, search.Found)

		filter := new(PartFilter)
		filter.AddFlow(whole)
		require.True(t, filter.MayHaveWhole(torn.ListParts(), false))
		require.False(t, filter.MayHaveWhole(extended.ListParts(), false))
		filter.AddFlow(torn)
		require.True(t, filter.MayHaveWhole(torn.ListParts(), true))
		filter.AddFlow(extended)
		require.False(t, filter.MayHaveWhole(extended.ListParts(), true))
	})
}

func TestMergedSiblingsThatLostDifferentSpansAreAFragment(t *testing.T) {
	spans := []otlp.SpanDescription{
		newSpan(1, 0, "shop", "checkout"), newSpan(2, 1, "shop", "item"), newSpan(3, 1, "shop", "item"),
		newSpan(4, 2, "shop", "price"), newSpan(5, 3, "shop", "reserve"),
		newSpan(6, 3, "shop", "price"), newSpan(7, 2, "shop", "reserve"), newSpan(8, 1, "shop", "item"),
	}
	torn := Build(spans[:5], 1).ListParts()
	torn.MergesSiblings = true
	search := NewFragmentSearch([]Parts{torn})
	search.AddFlow(model.Fingerprint{1}, Build(spans, 1))
	require.Equal(t, []int{0}, search.Found)
}

func TestOrphanWithATruncatedNameMayMatchAnyRule(t *testing.T) {
	orphan := Build([]otlp.SpanDescription{newSpan(2, 1, "shop", strings.Repeat("a", 2*maxStringSize))}, 0)
	decoded, err := new(Decoder).Decode(orphan.AppendEncoding(nil))
	require.NoError(t, err)
	require.True(t, decoded.HasOrphan(func(string, string) bool { return false }))
}

func TestFlowWithMergedSiblingsIsNoFragmentOfItsOwnTornCopy(t *testing.T) {
	spans := []otlp.SpanDescription{newSpan(1, 0, "shop", "checkout")}
	for call := uint64(10); call <= 30; call += 10 {
		spans = append(spans, newSpan(call+1, call, "database", "query"), newSpan(call, 1, "shop", "call"))
	}
	whole := Build(spans, 2).ListParts()
	whole.MergesSiblings = true
	search := NewFragmentSearch([]Parts{whole})
	var failure error
	if search.AddFlow(model.Fingerprint{1}, Build(spans[:len(spans)-1], 2)); len(search.Found) > 0 {
		failure = errors.New("the whole flow counts as a fragment of its torn copy")
	}
	knownissues.ExpectFailure(t, failure)
}

func TestFlowWithoutAnOrphanOfARepeatedOperationIsAFragment(t *testing.T) {
	spans := []otlp.SpanDescription{
		newSpan(1, 0, "shop", "checkout"), newSpan(2, 1, "database", "query"), newSpan(4, 3, "database", "query"),
	}
	torn := Build(spans[:2], 2).ListParts()
	torn.MergesSiblings = true
	search := NewFragmentSearch([]Parts{torn})
	search.AddFlow(model.Fingerprint{1}, Build(spans, 2))
	require.Equal(t, []int{0}, search.Found)
}
