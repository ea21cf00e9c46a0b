package shape

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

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
		extendedSpans := append(slices.Clip(kept), newSpan(100, 1, "service", "c"))
		if whole.IgnoredCount > 0 && len(torn.ListParts().Roots) == 0 {
			// Any shape without a root may consist of the spans that whole omits.
			extendedSpans = append(extendedSpans, spans[0])
		}
		extended := Build(extendedSpans, maxSiblingCount)
		search := NewFragmentSearch([]Parts{extended.ListParts(), torn.ListParts(), whole.ListParts()})
		search.AddFlow(whole)
		var expected []int
		if len(kept) > 0 && new(Hasher).HashStructure(whole) != new(Hasher).HashStructure(torn) {
			expected = []int{1}
		}
		require.Equal(t, expected, search.Found)

		filter := new(PartFilter)
		filter.AddFlow(whole)
		require.True(t, filter.MayHaveWhole(torn.ListParts()))
		require.False(t, filter.MayHaveWhole(extended.ListParts()))
	})
}

func TestSpanThatTheWholeFlowIgnoresIsAFragmentOnItsOwn(t *testing.T) {
	spans := []otlp.SpanDescription{newSpan(1, 0, "shop", "checkout"), newSpan(2, 1, "cache", "GET")}
	spans[1].IsIgnored = true
	whole, torn, filter := Build(spans, 0), Build(spans[1:], 0).ListParts(), new(PartFilter)
	search := NewFragmentSearch([]Parts{torn})
	search.AddFlow(whole)
	filter.AddFlow(whole)
	require.Equal(t, []int{0}, search.Found)
	require.True(t, filter.MayHaveWhole(torn))
}
