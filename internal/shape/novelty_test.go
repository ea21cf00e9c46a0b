package shape

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
)

// parseShape parses words of the form <parent's position, from 1><name>. Parent 0 makes a root, and "!" an error.
func parseShape(text string) *Shape {
	var spans []otlp.SpanDescription
	for index, word := range strings.Fields(text) {
		var tags []otlp.Tag
		name, isFailing := strings.CutSuffix(word[1:], "!")
		if isFailing {
			tags = []otlp.Tag{{Key: otlp.StatusCodeKey, Value: "ERROR"}}
		}
		spans = append(spans, newSpan(uint64(index+1), uint64(word[0]-'0'), "shop", name, tags...))
	}
	return new(forest).buildShape(spans, 0)
}

func TestNewFlowsAreGroupedByTheirOrigin(t *testing.T) {
	var analysis NoveltyAnalysis
	for _, text := range []string{
		// One failure under three routes, of which one has a new span too.
		"0cart! 1call! 2stock!", "0pay! 1call! 2stock! 1charge", "0list 1call! 2stock! 1cache",
		// Another failure under the same route, of a span that is known to fail.
		"0pay! 1call 2stock 1charge!",
		"0cart 1call 2stock 1cache", "0pay 1call 2stock 1charge 1cache",
		"0cart 1call 2stock 1charge",
		"0cart 1call 2stock 1call 4stock",
		"0pay 1call 2stock",
	} {
		analysis.AddNewFlow(parseShape(text))
	}
	slow := parseShape("0cart 1call 2stock")
	slow.DurationThreshold = time.Second
	analysis.AddNewFlow(slow)
	search := NewFeatureSearch(analysis.ListFeatures())
	for _, text := range []string{"0cart 1call 2stock", "0pay 1call 2stock 1charge", "0list 1charge!"} {
		search.AddFlow(parseShape(text))
	}
	for _, feature := range search.Found {
		analysis.MarkKnown(feature)
	}

	var groups []string
	for _, novelty := range analysis.ListNovelties() {
		groups = append(groups, fmt.Sprintf("%v %s %s>%s %s",
			novelty.Flows, novelty.Kind, novelty.Parent.Name, novelty.Label.Name, novelty.Threshold))
	}
	require.Equal(t, []string{
		"[0 1 2] error >stock 0s", "[4 5] span >cache 0s", "[3] error >charge 0s", "[6] call cart>charge 0s",
		"[7] repetition >cart 0s", "[8] combination >pay 0s", "[9] duration >cart 1s",
	}, groups)
}
