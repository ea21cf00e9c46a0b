package fingerprint

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// parseSpans parses words of the form "ID<parent ID:label", with an optional "@time digest".
func parseSpans(t *testing.T, text string) []summary.Span {
	var spans []summary.Span
	for word := range strings.FieldsSeq(text) {
		var span summary.Span
		_, err := fmt.Sscanf(word+"@0", "%d<%d:%d@%d", &span.ID, &span.ParentID, &span.Label, &span.TimeDigest)
		require.NoError(t, err)
		spans = append(spans, span)
	}
	return spans
}

// groupByID returns the labels of the distinct spans, and the distinct parents, of each span ID.
func groupByID(spans []summary.Span) (labels map[uint64][]string, parents map[uint64][]uint64) {
	labels, parents = map[uint64][]string{}, map[uint64][]uint64{}
	for index, span := range spans {
		if slices.Index(spans, span) == index {
			labels[span.ID] = append(labels[span.ID], fmt.Sprint(span.Label))
		}
		if !slices.Contains(parents[span.ID], span.ParentID) {
			parents[span.ID] = append(parents[span.ID], span.ParentID)
		}
	}
	return labels, parents
}

// formatCanonicalForm applies the definition of flow identity directly. Shape.Fingerprint stays zero.
func formatCanonicalForm(spans []summary.Span, rules *model.IdentityRules) (string, Shape) {
	var shape Shape
	labels, parents := groupByID(spans)
	for _, nodeLabels := range labels {
		shape.SpanCount += len(nodeLabels)
	}
	isRoot := func(id uint64) bool { return slices.Equal(parents[id], []uint64{0}) }
	isOrphan := func(id uint64) bool {
		for ancestor, depth := id, 0; len(parents[ancestor]) == 1 && depth < len(spans); depth++ {
			if ancestor = parents[ancestor][0]; ancestor == id {
				return true
			}
		}
		return !isRoot(id) && (len(parents[id]) > 1 || labels[parents[id][0]] == nil)
	}
	var formatNodes func(isSelected func(id uint64) bool) []string
	formatNodes = func(isSelected func(id uint64) bool) (forms []string) {
		for id := range labels {
			if isSelected(id) {
				children := formatNodes(func(child uint64) bool { return !isOrphan(child) && parents[child][0] == id })
				children = limitEqualElements(children, rules.MaxSiblingCount)
				forms = append(forms, fmt.Sprint(slices.Sorted(slices.Values(labels[id])), children))
			}
		}
		return slices.Sorted(slices.Values(forms))
	}
	roots, orphans := formatNodes(isRoot), formatNodes(isOrphan)
	shape.IsComplete = len(roots) == 1 && len(orphans) == 0
	hasOneOrphanOnly := len(roots) == 0 && len(orphans) == 1
	for _, span := range spans {
		isOutside := labels[span.ParentID] == nil || span.ParentID == span.ID
		if isRoot(span.ID) || hasOneOrphanOnly && isOrphan(span.ID) && isOutside {
			shape.Duration = max(shape.Duration, span.Duration.GetCode())
			shape.HasRootError = shape.HasRootError || span.HasError()
		}
	}
	shape.HasExternalParent = hasOneOrphanOnly && !slices.ContainsFunc(spans, func(span summary.Span) bool {
		return isOrphan(span.ID) && (!span.IsEntry() || labels[span.ParentID] != nil || len(parents[span.ID]) > 1)
	})
	reached := slices.DeleteFunc(slices.Clone(rules.DurationThresholds), func(threshold time.Duration) bool {
		return shape.Duration == model.NoDuration || threshold > shape.Duration.GetDuration()
	})
	shape.DurationBand = len(reached)
	return fmt.Sprint(roots, orphans, reached[max(len(reached)-1, 0):]), shape
}

// limitEqualElements returns sorted without the equal elements beyond maxCount, unless that is zero.
func limitEqualElements(sorted []string, maxCount int) (kept []string) {
	for index, element := range sorted {
		if maxCount == 0 || index < maxCount || sorted[index-maxCount] != element {
			kept = append(kept, element)
		}
	}
	return kept
}

// generateSpans draws from few IDs and labels, so that equal flows, shared IDs, copies and cycles are common.
func generateSpans(random *rand.Rand) []summary.Span {
	spans := make([]summary.Span, 1+random.IntN(8))
	for index := range spans {
		spans[index] = summary.Span{ID: uint64(index + 1), ParentID: random.Uint64N(uint64(index + 1))}
		spans[index].Label, spans[index].TimeDigest = random.Uint64N(3), summary.TimeDigest(random.Uint32N(2))
		spans[index].Class = summary.NewClass([]int32{0, summary.ServerKind, summary.ConsumerKind}[spans[index].Label],
			int32(spans[index].TimeDigest)*summary.ErrorStatus)
		spans[index].Duration = model.EncodeSpanDuration(time.Duration(spans[index].Label*2) +
			time.Duration(spans[index].TimeDigest))
		if random.IntN(4) == 0 {
			spans[index].ID = 1 + random.Uint64N(uint64(len(spans)))
		}
		if random.IntN(4) == 0 {
			spans[index].ParentID = random.Uint64N(uint64(len(spans) + 2))
		}
	}
	return spans
}

func TestFingerprintsAreEqualExactlyIfCanonicalFormsAre(t *testing.T) {
	const traceCount = 50_000
	random := rand.New(rand.NewPCG(1, 2))
	var hasher Hasher
	forms, fingerprints := map[model.Fingerprint]string{}, map[string]model.Fingerprint{}
	for range traceCount {
		spans := generateSpans(random)
		// The forms of all rules share the maps, so a rule must not change the fingerprints that it does not affect.
		rules := &model.IdentityRules{
			MaxSiblingCount: random.IntN(3), DurationThresholds: [][]time.Duration{nil, {3}, {1, 3, 4}}[random.IntN(3)],
		}
		actual := hasher.Compute(spans, rules)
		form, expected := formatCanonicalForm(spans, rules)
		if _, isKnown := fingerprints[form]; !isKnown {
			require.Empty(t, forms[actual.Fingerprint], "has the fingerprint of %s", form)
			fingerprints[form], forms[actual.Fingerprint] = actual.Fingerprint, form
		}
		expected.Fingerprint = fingerprints[form]
		require.Equal(t, expected, actual, "spans %+v", spans)
	}
	require.Greater(t, len(forms), traceCount/10)
	require.Less(t, len(forms), traceCount*9/10)
}

func TestShapeIgnoresOrderIDsTimesAndCopies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spans := generateSpans(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
		copies := rapid.SliceOf(rapid.SampledFrom(spans)).Draw(t, "copies")
		changed := rapid.Permutation(slices.Concat(spans, copies)).Draw(t, "order")
		multiplier, timeMask := rapid.Uint64().Draw(t, "multiplier")|1, rapid.Uint64().Draw(t, "timeMask")
		for index := range changed {
			changed[index].ID *= multiplier
			changed[index].ParentID *= multiplier
			changed[index].TimeDigest ^= summary.TimeDigest(timeMask)
		}
		rules := &model.IdentityRules{MaxSiblingCount: rapid.IntRange(0, 2).Draw(t, "maxSiblingCount")}
		require.Equal(t, new(Hasher).Compute(spans, rules), new(Hasher).Compute(changed, rules))
	})
}

// The values were computed from docs/formats/fingerprint.md with the reference xxHash library.
func TestGoldenFingerprints(t *testing.T) {
	for _, test := range []struct {
		name, spans, fingerprint string
		isComplete               bool
	}{
		{"root", "1<0:7", "e1311c592ada2197a456b1c12cfafe31", true},
		{"orphan", "1<9:7", "cfccd37584632d74a77c0eacd470867b", false},
		{"own parent", "1<1:7", "cfccd37584632d74a77c0eacd470867b", false},
		{"two roots", "1<0:7 2<0:7", "a61c6b5673b9b9fccc32c8c978b0f5d8", false},
		{"one child", "1<0:7 2<1:8", "03813b0cf453513f7f387cd119850015", true},
		{"retried child", "1<0:7 2<1:8 2<1:8", "03813b0cf453513f7f387cd119850015", true},
		{"two children", "1<0:7 2<1:8 3<1:8", "f3144a6c5997200725fab76054be9628", true},
		{"chain", "1<0:7 2<1:8 3<2:8", "4892a35a49cf164c3e6fdb5f5af4e1f6", true},
		{"shared ID", "1<0:7 2<1:8 2<1:9", "bbffcfcc6a850ddf0c905b80f2f12eda", true},
		{"shared ID and label", "1<0:7 2<1:8@1 2<1:8@2", "9af5cb61711438dc92110c495d266f37", true},
		{"different parents", "1<0:7 2<1:8 2<0:8", "488f57f2aae1248cfcb46beab3545442", false},
		{"cycle with a child", "1<2:7 2<1:8 3<2:9", "11879e42fb31974b24db850e933b9441", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			shape := new(Hasher).Compute(parseSpans(t, test.spans), &model.IdentityRules{})
			require.Equal(t, test.fingerprint, shape.Fingerprint.String())
			require.Equal(t, test.isComplete, shape.IsComplete)
		})
	}
}

// buildTraces returns traces of spanCount distinct spans, by the name of their structure.
func buildTraces(spanCount uint64) map[string][]summary.Span {
	traces := map[string][]summary.Span{}
	for id := uint64(1); id <= spanCount; id++ {
		traces["chain"] = append(traces["chain"], summary.Span{ID: id, ParentID: id - 1})
		traces["star"] = append(traces["star"], summary.Span{ID: id << 40, ParentID: min(id-1, 1) << 40})
		traces["tree"] = append(traces["tree"], summary.Span{ID: id, ParentID: id / 2})
		traces["cycle"] = append(traces["cycle"], summary.Span{ID: id, ParentID: id%spanCount + 1})
		traces["shared"] = append(traces["shared"], summary.Span{ID: 1, TimeDigest: summary.NewTimeDigest(id, 2*id)})
	}
	return traces
}

func TestEverySpanOfALargeTraceCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var hasher Hasher
	for name, spans := range buildTraces(200_000) {
		shape := hasher.Compute(spans, &model.IdentityRules{})
		require.Equal(t, len(spans), shape.SpanCount, name)
		require.Equal(t, name != "cycle", shape.IsComplete, name)
		random.Shuffle(len(spans), func(a, b int) { spans[a], spans[b] = spans[b], spans[a] })
		require.Equal(t, shape, hasher.Compute(slices.Concat(spans, spans), &model.IdentityRules{}), name)
		spans[0].Label++
		require.NotEqual(t, shape.Fingerprint, hasher.Compute(spans, &model.IdentityRules{}).Fingerprint, name)
	}
}

func TestHashWordsIsXXH3(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		words := [...]uint64{random.Uint64() >> random.IntN(65), random.Uint64(), random.Uint64(), random.Uint64()}
		input, err := binary.Append(nil, binary.LittleEndian, words)
		require.NoError(t, err)
		expected := xxh3.Hash128(input)
		require.Equal(t, digest{expected.Lo, expected.Hi}, hashWords(words[0], words[1], digest{words[2], words[3]}))
	}
}

func TestComputeReusesItsBuffers(t *testing.T) {
	var hasher Hasher
	rules := &model.IdentityRules{MaxSiblingCount: 2, DurationThresholds: []time.Duration{1}}
	for name, spans := range buildTraces(50) {
		require.Zero(t, testing.AllocsPerRun(10, func() { hasher.Compute(spans, rules) }), name)
	}
}

func BenchmarkCompute(b *testing.B) {
	thresholds := []time.Duration{time.Millisecond, time.Second, time.Minute}
	for _, spanCount := range []uint64{7, 200_000} {
		traces := buildTraces(spanCount)
		for _, name := range []string{"tree", "chain", "star", "cycle", "shared"} {
			for _, rules := range []*model.IdentityRules{{}, {MaxSiblingCount: 1, DurationThresholds: thresholds}} {
				b.Run(fmt.Sprintf("%s/spans=%d/limit=%d", name, spanCount, rules.MaxSiblingCount), func(b *testing.B) {
					var hasher Hasher
					for spans := traces[name]; b.Loop(); {
						hasher.Compute(spans, rules)
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(spanCount), "ns/span")
				})
			}
		}
	}
}

func TestIgnoredSpansCountOnlyAtTheTopOrAboveOtherSpans(t *testing.T) {
	computeFingerprint := func(text string) model.Fingerprint {
		spans := parseSpans(t, strings.ReplaceAll(text, "x", fmt.Sprint(uint64(model.IgnoredLabel))))
		return new(Hasher).Compute(spans, &model.IdentityRules{MaxSiblingCount: 1}).Fingerprint
	}
	plain := computeFingerprint("1<0:1 2<1:2")
	require.Equal(t, plain, computeFingerprint("1<0:1 2<1:2 3<1:x 4<3:x 5<1:2 6<5:x"))
	for _, text := range []string{"1<0:1 3<1:x 2<3:2", "1<0:1 2<1:2 3<0:x", "1<0:1 2<1:2 3<9:x", "1<0:1 2<1:2 2<1:x"} {
		require.NotEqual(t, plain, computeFingerprint(text), text)
	}
}

func TestIgnoredSpanThatCountsHasItsOwnLabel(t *testing.T) {
	// The rules ignore the labels from 8 on, except in the last of the spans.
	computeFingerprint := func(text string) model.Fingerprint {
		spans := parseSpans(t, text)
		for index := range spans {
			spans[index].SetIgnoreFlags(spans[index].Label >= 8 && index < len(spans)-1, false)
		}
		return new(Hasher).Compute(spans, &model.IdentityRules{KeepsIgnoredLabels: true}).Fingerprint
	}
	require.Equal(t, computeFingerprint("1<0:1"), computeFingerprint("2<1:8 3<2:9 1<0:1"))
	for _, text := range []string{"2<1:8 3<2:2 1<0:1", "2<9:8 1<0:1", "2<1:8 2<1:9 1<0:1", "1<0:1 2<1:8 2<1:8"} {
		expected := new(Hasher).Compute(parseSpans(t, text), &model.IdentityRules{}).Fingerprint
		require.Equal(t, expected, computeFingerprint(text), text)
	}
}
