package shape

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/otlp"
)

func TestExcessOfRepetitionEqualsTheEffectOfTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		analysis := NewCardinalityAnalysis()
		// forms is indexed by max_sibling_count.
		forms := []map[string]bool{{}, {}, {}, {}}
		for range 40 {
			spans := []otlp.SpanDescription{newSpan(1, 0, "shop", "root")}
			for id := range rapid.Uint64Range(0, 7).Draw(t, "childCount") {
				parentID := rapid.Uint64Range(1, min(id+1, 3)).Draw(t, "parent")
				spans = append(spans, newSpan(id+2, parentID, "shop", rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")))
			}
			for limit := range forms {
				flow := new(forest).buildShape(spans, limit)
				form := formatCanonically(flow, RootParent, func(label Label) Label { return label })
				if limit == 0 && !forms[0][form] {
					analysis.AddFlow(flow)
				}
				forms[limit][form] = true
			}
		}
		for index, excessCount := range analysis.MeasureRepetition().ExcessFlowCounts {
			require.Equal(t, len(forms[0])-len(forms[index+1]), excessCount, "limit %d", index+1)
		}
	})
}

func TestSuggestedLimitRemovesNearlyAllRepetition(t *testing.T) {
	measureFlows := func(distinctCount int, texts ...string) Repetition {
		analysis := NewCardinalityAnalysis()
		for index := range distinctCount {
			analysis.AddFlow(parseShape("0route" + string(rune('a'+index))))
		}
		for _, text := range texts {
			analysis.AddFlow(parseShape(text))
		}
		return analysis.MeasureRepetition()
	}
	loops := []string{"0list 1get", "0list 1get 1get", "0list 1get 1get 1get", "0list 1get 1get 1get 1get"}
	repetition := measureFlows(0, loops...)
	require.Equal(t, 1, repetition.SuggestedLimit)
	require.Equal(t, []*RepeatedOperation{{"shop", "get", 3, 4, 4}}, repetition.Operations)
	require.Equal(t, 2, measureFlows(10, loops...).SuggestedLimit)
	require.Zero(t, measureFlows(10, loops[:2]...).SuggestedLimit)
	require.Zero(t, measureFlows(0).SuggestedLimit)
}
