package shape

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"flowdedup/internal/otlp"
)

func newSpan(id, parentID uint64, service, name string, tags ...otlp.Tag) otlp.SpanDescription {
	return otlp.SpanDescription{
		ID: id, ParentID: parentID, Service: service, Operation: name, Tags: tags, StartTime: id,
		Label: xxh3.HashString(fmt.Sprintf("%q %q %q", service, name, tags)),
	}
}

// drawShape draws a tree or, unless isComplete, spans with shared IDs, missing parents and cycles.
func drawShape(t *rapid.T, isComplete bool) *Shape {
	spans := make([]otlp.SpanDescription, rapid.IntRange(1, 6).Draw(t, "spanCount"))
	for index := range spans {
		id, parentID := uint64(index+1), rapid.Uint64Range(uint64(min(index, 1)), uint64(index)).Draw(t, "parent")
		if !isComplete {
			id, parentID = rapid.Uint64Range(1, 6).Draw(t, "id"), rapid.Uint64Range(0, 7).Draw(t, "anyParent")
		}
		var tags []otlp.Tag
		if value := rapid.SampledFrom([]string{"", "200", "500"}).Draw(t, "code"); value != "" {
			tags = []otlp.Tag{{Key: "code", Value: value}}
		}
		spans[index] = newSpan(id, parentID, rapid.SampledFrom([]string{"a", "b"}).Draw(t, "service"),
			rapid.SampledFrom([]string{"", "user/1", "user/2", "q?id=1", "q?id=2"}).Draw(t, "name"), tags...)
		spans[index].EndTime = uint64(index)
	}
	result := new(forest).buildShape(slices.Concat(spans, spans[:1]), 0)
	require.Len(t, result.Nodes, len(spans), "every span but the copy is a node")
	return result
}

// formatCanonically returns a text that is equal for isomorphic subtrees below parent.
func formatCanonically(s *Shape, parent int, rewrite func(Label) Label) string {
	var children []string
	for index, node := range s.Nodes {
		if node.Parent == parent {
			children = append(children, fmt.Sprintf("%#v", rewrite(s.Labels[node.Label]))+formatCanonically(s, index, rewrite))
		}
	}
	slices.Sort(children)
	return fmt.Sprint(children)
}

func TestEncodingRoundTripsAndDecodingSurvivesDamage(t *testing.T) {
	var decoder Decoder
	rapid.Check(t, func(t *rapid.T) {
		original := drawShape(t, false)
		original.IgnoredCount = rapid.IntRange(0, 1).Draw(t, "ignoredCount")
		original.DurationThreshold = rapid.SampledFrom([]time.Duration{0, 1250 * time.Millisecond}).Draw(t, "threshold")
		for index := range original.Nodes {
			original.Nodes[index].Duration = 0
		}
		encoded := original.AppendEncoding(nil)
		decoded, err := decoder.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, original, decoded)

		encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "byte")
		if damaged, err := decoder.Decode(encoded); err == nil {
			require.NotPanics(t, func() { ComputeDifference(damaged, original) })
		}
	})
	_, err := decoder.Decode([]byte{labelKeysVersion + 1})
	require.ErrorContains(t, err, "format version 6")
}

func TestEncodingOfLargeTraceIsBounded(t *testing.T) {
	spans := []otlp.SpanDescription{newSpan(1, 0, "service", strings.Repeat("é", 1<<20))}
	for id := uint64(2); id <= 200_000; id++ {
		spans = append(spans, otlp.SpanDescription{ID: id, ParentID: id - 1})
	}
	encoded := new(forest).buildShape(spans, 0).AppendEncoding(nil)
	require.Less(t, len(encoded), maxEncodedSize+maxStringSize)
	decoded, err := new(Decoder).Decode(encoded)
	require.NoError(t, err)
	require.True(t, decoded.IsTruncated())
	require.Equal(t, 200_000, decoded.SpanCount)
	require.Equal(t, strings.Repeat("é", maxStringSize/2)+"…", decoded.GetRoot().Name)
}

func TestDifferenceAndDistanceAgreeWithIsomorphism(t *testing.T) {
	keepLabel := func(label Label) Label { return label }
	rapid.Check(t, func(t *rapid.T) {
		current, previous := drawShape(t, true), drawShape(t, true)
		if rapid.Bool().Draw(t, "isSame") {
			previous = current
		}
		currentCount, previousCount, isUnchanged := 0, 0, true
		for _, row := range ComputeDifference(current, previous) {
			if row.Current != nil {
				currentCount++
			}
			if row.Previous != nil {
				previousCount++
			}
			isUnchanged = isUnchanged && fmt.Sprint(row.Current) == fmt.Sprint(row.Previous)
		}
		require.Equal(t, []int{len(current.Nodes), len(previous.Nodes)}, []int{currentCount, previousCount})
		isIsomorphic := formatCanonically(current, RootParent, keepLabel) ==
			formatCanonically(previous, RootParent, keepLabel)
		require.Equal(t, isIsomorphic, isUnchanged)

		distance, _ := NewDistanceMeter(current).MeasureDistance(previous)
		reverseDistance, _ := NewDistanceMeter(previous).MeasureDistance(current)
		require.Equal(t, distance, reverseDistance)
		require.True(t, distance == 0 || !isIsomorphic)
	})
}

func TestExcessFlowCountEqualsTheEffectOfRemovingTheCause(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		analysis, flows := NewCardinalityAnalysis(), map[string]*Shape{}
		for range 40 {
			flow := drawShape(t, true)
			if form := formatCanonically(flow, RootParent, func(label Label) Label { return label }); flows[form] == nil {
				flows[form] = flow
				analysis.AddFlow(flow)
			}
		}
		for _, cause := range analysis.ListCauses() {
			pattern, remaining := regexp.MustCompile(cause.Rule.Pattern), map[string]bool{}
			for _, flow := range flows {
				remaining[formatCanonically(flow, RootParent, func(label Label) Label {
					switch {
					case cause.Kind == TagCause:
						label.Tags = nil
					case label.Service == cause.Service && cause.Kind == ServiceCause:
						label.Name = "any"
					case label.Service == cause.Service:
						label.Name = pattern.ReplaceAllString(label.Name, cause.Rule.Replacement)
					}
					return label
				})] = true
			}
			require.Equal(t, len(flows)-len(remaining), cause.ExcessFlowCount, cause.CauseKey)
		}
	})
}

func TestSuggestedRules(t *testing.T) {
	for name, expected := range map[string]string{
		"GET /v2/users/1234/orders/9":                 "GET /v2/users/{id}/orders/{id}",
		"load e15464e4-66fd-47c8-b24d-e92600ecad0b":   "load {id}",
		"GET /products/OLJCESPC7Z":                    "GET /products/{id}",
		"charge ch_3MmlLrLkdIwHu7ix0snN0B15 ($USD)":   "charge ch_{id} ($USD)",
		"GET /charges/MmlLrLkdIwHu7ixQsnNbBaZk":       "GET /charges/{id}",
		"mail jo.doe@example.com":                     "mail {email}",
		"GET /cart?session=abc":                       "GET /cart?{query}",
		"S3.GetOAuth2Token":                           "",
		"SELECT * FROM orders WHERE id = ? AND a = ?": "",
	} {
		suggested := broadSyntax.suggestRule("service", name)
		if expected == "" {
			require.Nil(t, suggested, name)
			continue
		}
		require.Equal(t, expected, suggested.result)
		pattern := regexp.MustCompile(suggested.rule.Pattern)
		require.Equal(t, expected, pattern.ReplaceAllString(name, suggested.rule.Replacement))
	}
}

func TestSuggestedRuleMatchesOnlyTheNamesOfItsTemplate(t *testing.T) {
	suggested := broadSyntax.suggestRule("service", "POST /payments/1000")
	pattern := regexp.MustCompile(suggested.rule.Pattern)
	for _, word := range []string{
		"7", "3ds-challenge", "oauth2-callback", "p2p", "P2P", "sha256", "OLJCESPC7Z", "3MmlLrLkdIwHu7ix0snN0B15",
		"e15464e4-66fd-47c8-b24d-e92600ecad0b", "1000-refund",
	} {
		name := "POST /payments/" + word
		other := broadSyntax.suggestRule("service", name)
		require.Equal(t, other != nil && other.template == suggested.template, pattern.MatchString(name), name)
	}
}

func TestSiblingLimitKeepsTheLongestOfEqualSubtrees(t *testing.T) {
	spans := []otlp.SpanDescription{newSpan(1, 0, "shop", "list")}
	for call := uint64(1); call <= 4; call++ {
		spans = append(spans, newSpan(10*call, 1, "shop", "fetch"))
		spans[len(spans)-1].EndTime = 10*call + call%3*100
		for query := range 1 + call {
			spans = append(spans, newSpan(10*call+1+query, 10*call, "store", "query"))
		}
	}
	limited := new(forest).buildShape(spans, 2)
	require.Equal(t, []Node{
		{0, RootParent, -1}, {1, 0, 200}, {1, 0, 100}, {2, 1, -1}, {2, 1, -1}, {2, 2, -1}, {2, 2, -1},
	}, limited.Nodes)
	require.Equal(t, len(spans), limited.SpanCount)
	require.False(t, limited.IsTruncated())
}

func TestTagFilterMatchesADoubleWithoutItsExponent(t *testing.T) {
	tags := []otlp.Tag{{Key: "large", Value: "1.2345675e+06"}, {Key: "small", Value: "-5e-05"}, {Key: "v", Value: "1.1"}}
	for tag, isExpected := range map[string]bool{
		"large=1234567.5": true, "large=1.2345675e+06": true, "small=-0.00005": true, "v=1.1": true,
		"large=1234567": false, "large=": false, "v=1.10": false,
	} {
		filter := Filter{Tags: []string{tag}}
		require.Equal(t, isExpected, filter.MatchesShape(&Shape{Labels: []Label{{Tags: tags}}}), tag)
	}
}
