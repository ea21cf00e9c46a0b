package shape

import (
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
		extended := Build(append(kept, newSpan(100, 1, "service", "c")), maxSiblingCount)
		search := NewFragmentSearch([]Parts{extended.ListParts(), torn.ListParts(), whole.ListParts()})
		search.AddFlow(whole)
		var expected []int
		if len(kept) > 0 && new(Hasher).HashStructure(whole) != new(Hasher).HashStructure(torn) {
			expected = []int{1}
		}
		require.Equal(t, expected, search.Found)
	})
}
