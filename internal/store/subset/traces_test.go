package subset_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/assembly/fingerprint"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/subset"
)

const (
	client = ptrace.SpanKindClient
	server = ptrace.SpanKindServer

	codeKey = "code"
)

type span struct {
	id, parent    uint64
	service, name string
	kind          ptrace.SpanKind
	start, length time.Duration
	// code is nil or the value of the attribute codeKey.
	code any
}

// record is what the registry stores of a trace.
type record struct {
	fingerprint.Shape
	stored *shape.Shape
	// older is the shape as an earlier release stores it, and whole has all nodes and Label.Identity.
	older, whole *shape.Shape
	// labels is the result of a shape.KeyCounter.
	labels []shape.KeyCount
	start  model.Time
}

func (r *record) isAnnounced() bool { return r.IsComplete || r.HasExternalParent }

func encodeSpans(t testing.TB, spans []span) []byte {
	traces := ptrace.NewTraces()
	for _, source := range spans {
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", source.service)
		added := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		added.SetTraceID(pcommon.TraceID{1})
		added.SetSpanID(pcommon.SpanID{6: byte(source.id >> 8), 7: byte(source.id)})
		added.SetParentSpanID(pcommon.SpanID{6: byte(source.parent >> 8), 7: byte(source.parent)})
		added.SetName(source.name)
		added.SetKind(source.kind)
		if source.code != nil {
			require.NoError(t, added.Attributes().PutEmpty(codeKey).FromRaw(source.code))
		}
		added.SetStartTimestamp(pcommon.Timestamp(time.Hour + source.start))
		added.SetEndTimestamp(pcommon.Timestamp(time.Hour + source.start + source.length))
	}
	data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	return data
}

// buildRecord computes the fingerprint and the stored shape of spans with the server's code.
func buildRecord(t testing.TB, spans []span, rules *model.IdentityRules) *record {
	data := encodeSpans(t, spans)
	descriptions, err := otlp.DescribeTrace(data, rules)
	require.NoError(t, err)
	var summaries []summary.Span
	for index, described := range descriptions {
		summaries = append(summaries, summary.Span{
			ID: described.ID, ParentID: described.ParentID, Label: described.Label,
			Class:      summary.NewClass(int32(spans[index].kind), 0),
			Duration:   model.EncodeSpanDuration(spans[index].length),
			TimeDigest: summary.NewTimeDigest(described.StartTime, described.EndTime),
		})
		summaries[index].SetIgnoreFlags(described.IsIgnored, false)
	}
	result := &record{Shape: new(fingerprint.Hasher).Compute(summaries, rules)}
	var builder shape.Builder
	require.NoError(t, builder.AddSpans(data, rules))
	result.stored, err = new(shape.Decoder).Decode(builder.Encode(result.SpanCount, result.DurationBand))
	require.NoError(t, err)
	builder.IsBeforeVersion6 = true
	result.older, err = new(shape.Decoder).Decode(builder.Encode(result.SpanCount, result.DurationBand))
	require.NoError(t, err)
	result.whole = builder.BuildWithIdentities(result.SpanCount)
	var counter shape.KeyCounter
	require.NoError(t, counter.AddSpans(data, rules))
	result.labels = counter.CountKeys()
	return result
}

// buildCandidate takes the labels from the source that the registry uses.
func (r *record) buildCandidate(rules *model.IdentityRules) subset.Candidate {
	labels := r.labels
	if !r.stored.IsTruncated() {
		labels = r.stored.CountKeys()
	}
	return subset.NewCandidate(r.Fingerprint, r.start, r.stored, labels, rules)
}

// generateSpans returns a tree with few distinct labels, in which some spans share an ID. The root has an external
// parent in one of four. One in ten has names so long that its shape is truncated.
func generateSpans(random *rand.Rand) (spans []span) {
	nodeCount, isLarge := 1+random.Uint64N(7), random.IntN(10) == 0
	if isLarge {
		nodeCount += 18
	}
	for index := range nodeCount {
		added := span{id: index + 1}
		if index > 0 {
			added.parent = 1 + random.Uint64N(index)
		} else if random.IntN(4) == 0 {
			added.parent = 1000
		}
		kinds := [][]ptrace.SpanKind{{client}, {server}, {server}, {server}, {client, server}, {server, server}}
		for position, kind := range kinds[random.IntN(len(kinds))] {
			added.service, added.name = fmt.Sprint("service", random.IntN(2)), string(rune('a'+random.IntN(3)))
			added.kind, added.start = kind, time.Duration(len(spans))
			added.length = time.Duration(1+2*random.IntN(2)) * time.Second
			added.code = []any{nil, nil, 503, "503"}[random.IntN(4)]
			if isLarge && index < 18 {
				added.service, added.name = "service0", fmt.Sprint(len(spans), strings.Repeat("x", 1000))
			}
			if position > 0 && random.IntN(8) == 0 {
				added.parent = 0
			}
			spans = append(spans, added)
		}
	}
	return spans
}

func generateRules(random *rand.Rand) *model.IdentityRules {
	rules := &model.IdentityRules{MaxSiblingCount: max(random.IntN(4)-1, 0), KeepsIgnoredLabels: true}
	if random.IntN(2) == 0 {
		rules.TagKeys = []string{codeKey}
	}
	if random.IntN(2) == 0 {
		rules.DurationThresholds = []time.Duration{2 * time.Second}
	}
	if random.IntN(2) == 0 {
		rules.NameRules = []model.NameRule{{Pattern: "^a$", IsIgnored: true}, {Pattern: "^b$", Replacement: "d"}}
	}
	return rules
}

// tearSpans returns some of spans, of which it drops a share between 5% and 95%.
func tearSpans(random *rand.Rand, spans []span) []span {
	lossRate := 0.05 + 0.9*random.Float64()
	return slices.DeleteFunc(slices.Clone(spans), func(span) bool { return random.Float64() < lossRate })
}

func skipYield() {}

// addRecords adds records, each with a lifetime that ends at end, as one batch.
func addRecords(index subset.Index, end model.Time, maxChunkSize int, records ...*record) subset.Index {
	var containers []subset.Container
	for _, added := range records {
		lifetime := model.TimeRange{From: added.start, To: end}
		container, isValid := subset.NewContainer(added.Fingerprint, lifetime, added.stored)
		if isValid {
			containers = append(containers, container)
		}
	}
	return index.AddContainers(containers, maxChunkSize, skipYield)
}

func findMatch(t *testing.T, index subset.Index, candidate *record, rules *model.IdentityRules) subset.Match {
	matches, err := index.FindMatches(t.Context(), []subset.Candidate{candidate.buildCandidate(rules)}, skipYield)
	require.NoError(t, err)
	return matches[0]
}
