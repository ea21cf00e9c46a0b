package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

// formatSortedSpans returns a line for each span of traces, with invalid UTF-8 replaced.
func formatSortedSpans(traces ptrace.Traces) []string {
	var lines []string
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				lines = append(lines, strings.ToValidUTF8(fmt.Sprintln(
					span.TraceID(), span.SpanID(), span.ParentSpanID(), span.Name(), span.Kind(), span.Status().Code(),
					uint64(span.StartTimestamp()), uint64(span.EndTimestamp()), span.Links().Len(),
					span.Attributes().AsRaw(), resource.Resource().Attributes().AsRaw()), "\uFFFD"))
			}
		}
	}
	slices.Sort(lines)
	return lines
}

// spanModifiers are the suffixes that buildTrace accepts.
var spanModifiers = map[string]func(resource pcommon.Map, span ptrace.Span){
	"client":      func(_ pcommon.Map, span ptrace.Span) { span.SetKind(ptrace.SpanKindClient) },
	"server":      func(_ pcommon.Map, span ptrace.Span) { span.SetKind(ptrace.SpanKindServer) },
	"consumer":    func(_ pcommon.Map, span ptrace.Span) { span.SetKind(ptrace.SpanKindConsumer) },
	"nearly-slow": func(_ pcommon.Map, span ptrace.Span) { span.SetEndTimestamp(span.StartTimestamp() + 1250e6 - 1) },

	"slow":     func(_ pcommon.Map, span ptrace.Span) { span.SetEndTimestamp(span.StartTimestamp() + 1250e6) },
	"error":    func(_ pcommon.Map, span ptrace.Span) { span.Status().SetCode(ptrace.StatusCodeError) },
	"longer":   func(_ pcommon.Map, span ptrace.Span) { span.SetEndTimestamp(span.EndTimestamp() + 1) },
	"negative": func(_ pcommon.Map, span ptrace.Span) { span.SetEndTimestamp(1) },
	"unnamed":  func(_ pcommon.Map, span ptrace.Span) { span.SetName("") },
	"not-utf8": func(_ pcommon.Map, span ptrace.Span) { span.SetName("a\xffb") },
	"user":     func(_ pcommon.Map, span ptrace.Span) { span.Attributes().PutStr("user", "ada") },
	"int-tag":  func(_ pcommon.Map, span ptrace.Span) { span.Attributes().PutInt("http.status_code", 200) },
	"text-tag": func(_ pcommon.Map, span ptrace.Span) { span.Attributes().PutStr("http.status_code", "200") },

	"empty-tag":    func(_ pcommon.Map, span ptrace.Span) { span.Attributes().PutStr("http.status_code", "") },
	"resource-tag": func(resource pcommon.Map, _ ptrace.Span) { resource.PutInt("http.status_code", 200) },
	"no-service":   func(resource pcommon.Map, _ ptrace.Span) { resource.Clear() },
	"backend":      func(resource pcommon.Map, _ ptrace.Span) { resource.PutStr("service.name", "backend") },
	"self-link":    func(_ pcommon.Map, span ptrace.Span) { span.Links().AppendEmpty().SetTraceID(span.TraceID()) },
	"zero-link":    func(_ pcommon.Map, span ptrace.Span) { span.Links().AppendEmpty() },
}

// buildTrace returns a span for each of words, which have the form "ID<parent ID:name,modifier,...".
func buildTrace(t *testing.T, id model.TraceID, words []string) ptrace.Traces {
	traces := ptrace.NewTraces()
	for _, word := range words {
		span, parts := harness.Span{Trace: id}, strings.Split(word, ",")
		_, err := fmt.Sscanf(parts[0], "%d<%d:%s", &span.ID, &span.Parent, &span.Name)
		require.NoError(t, err)
		resources := harness.BuildTraces(span).ResourceSpans()
		for _, modifier := range parts[1:] {
			spanModifiers[modifier](resources.At(0).Resource().Attributes(), resources.At(0).ScopeSpans().At(0).Spans().At(0))
		}
		resources.MoveAndAppendTo(traces.ResourceSpans())
	}
	return traces
}

// goldenFlows lists distinct flows under the default tag keys, each with traces that have it. A
// change of a fingerprint breaks the history of every existing cluster.
var goldenFlows = []struct {
	fingerprint string
	isComplete  bool
	traces      []string
}{
	{"6d6a43f7d87a2b27e129ab295b8889bc", true, []string{
		"1<0:a", "7<0:a,negative", "1<0:a,user,server", "1<0:a,self-link,zero-link", "1<0:a 1<0:a", "1<0:a 1<0:a,user",
	}},
	{"8d1bf5f9b658eeda3e99b61cda8588b1", true, []string{"1<0:a,error"}},
	{"0889c0d604f2386e8eea0c193d66165a", true, []string{"1<0:a,int-tag", "1<0:a,resource-tag"}},
	{"305c375e8e5829b484cb9ad394945dd7", true, []string{"1<0:a,text-tag", "1<0:a,text-tag,resource-tag"}},
	{"293feaef5c01bc5a3678d3b187f1bf1e", true, []string{"1<0:a,empty-tag"}},
	{"daef97e1c93c6c8cc0e92e3f436d048a", true, []string{"1<0:a,no-service"}},
	{"d94071575a73c166d2d0082cdc2e125b", true, []string{"1<0:a,unnamed"}},
	{"2ca5d692417ad209aa7945a77c319480", true, []string{"1<0:a,not-utf8"}},
	{"ff8e825d1c3a686fbaf74ebe81d8e583", true, []string{"1<0:b,negative,self-link,zero-link"}},
	// Sibling order, multiplicity and depth.
	{"c5bcc76fda426cee97b47e45c2c54496", true, []string{"1<0:a 2<1:b 3<1:c", "9<0:a 2<9:c 3<9:b,longer"}},
	{"9c457e50041726497690ba25b6109394", true, []string{"1<0:a 2<1:b 3<1:c 4<1:c"}},
	{"617ce7b5ebe7c27c547c9b5f20a186f7", true, []string{"1<0:a 2<1:b 3<2:c"}},
	// Shared span IDs.
	{"7c721d17974a27cf713effa57f1c4dc2", true, []string{"1<0:a 2<1:b,client 2<1:b,server,backend 3<2:c"}},
	{"5cf6ab66d68e6cd14ec44fc852001251", true, []string{"1<0:a 2<1:b 2<1:b,backend 2<1:b,backend,longer 3<2:c"}},
	{"d8047d094986d9aaf464939fa24a64d7", true, []string{"1<0:a,server 1<0:a,server,longer"}},
	{"f21232816591b62ea27b7666b35c9723", true, []string{"1<0:a,client 1<0:a,client,error"}},
	// Missing parents, several roots, different parents and cycles.
	{"f5a46ed58ab75c1783b4c04f88b789b2", false, []string{"1<9:a", "1<1:a"}},
	{"3e3422effd86d883f651cafd837aaecf", false, []string{"1<0:a 2<0:b"}},
	{"59dcd2757ff6a53413431dc7c7d48078", false, []string{"1<0:a 2<9:b", "1<0:a 2<2:b"}},
	{"c154b2d26bf62b79c8bba7c3d09fc3c2", false, []string{"1<0:a 2<1:b 3<1:c 3<2:c"}},
	{"9056adc55ddc2eafe90e895bc6ebcbf1", false, []string{"1<2:a 2<1:b 3<2:c", "1<8:a 2<9:b 3<2:c"}},
}

func TestIrregularTracesHaveTheirGoldenFingerprints(t *testing.T) {
	t.Parallel()
	cluster, random := harness.Start(t, harness.Options{}), rand.New(rand.NewPCG(1, 2))
	request := ptrace.NewTraces()
	flowIndexes, sentSpans := map[model.TraceID]int{}, map[model.TraceID][]string{}
	for index, flow := range goldenFlows {
		for variant, trace := range flow.traces {
			// A padded 64-bit ID, and an ID that varies only in its prefix.
			for _, id := range []model.TraceID{{14: byte(index), 15: byte(1 + variant)}, {byte(index), byte(1 + variant)}} {
				words := strings.Fields(trace)
				random.Shuffle(len(words), func(a, b int) { words[a], words[b] = words[b], words[a] })
				traces := buildTrace(t, id, words)
				flowIndexes[id], sentSpans[id] = index, slices.Compact(formatSortedSpans(traces))
				traces.ResourceSpans().MoveAndAppendTo(request.ResourceSpans())
			}
		}
	}
	arrival := cluster.Nodes[1].SendTraces(request)
	records := cluster.ReadSealedRecords(arrival, arrival)
	require.Len(t, records, len(goldenFlows))
	for _, record := range records {
		flow := goldenFlows[flowIndexes[record.TraceID]]
		assert.Equal(t, flow.fingerprint, record.Fingerprint.String(), flow.traces[0])
		require.Equal(t, flow.isComplete, record.IsComplete, flow.traces[0])
		require.EqualValues(t, 2*len(flow.traces), record.OccurrenceCount, flow.traces[0])
		require.Equal(t, sentSpans[record.TraceID], formatSortedSpans(cluster.DecodeTraces(record.Traces)))
		require.Empty(t, record.UnresolvedLinks)
	}
}

// With a 30-bit hash of the times, about 5 spans of each trace would count as copies.
func TestSpansThatDifferOnlyInTimeAllCount(t *testing.T) {
	t.Parallel()
	const traceCount, spanCount = 3, 100_000
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true})
	request := ptrace.NewTraces()
	spans := request.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index := range traceCount * spanCount {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{byte(1 + index/spanCount)})
		span.SetSpanID(pcommon.SpanID{1})
		span.SetEndTimestamp(pcommon.Timestamp(index))
	}
	arrival := cluster.Nodes[0].SendTraces(request)
	records := cluster.ReadSealedRecords(arrival, arrival)
	require.Equal(t, 1, len(records), "flow count") //nolint:testifylint // Len would print every span.
	require.EqualValues(t, traceCount, records[0].OccurrenceCount)
}

func TestTraceOf200000SpansIsReadBackWhole(t *testing.T) {
	t.Parallel()
	const spanCount, requestCount = 200_000, 4
	cluster := harness.Start(t, harness.Options{Window: 15 * time.Second, Bucket: 15 * time.Second, IsCPUIntensive: true})
	id := harness.NewTraceID(1)
	var spans []harness.Span
	// Half of the spans form a chain, and the others are children of its last span.
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(spanCount) {
		spans = append(spans, harness.Span{
			Trace: id, ID: uint64(index + 1), Parent: uint64(min(index, spanCount/2)), Service: fmt.Sprint("service-", index%7),
		})
	}
	var requests []ptrace.Traces
	for batch := range slices.Chunk(spans, spanCount/requestCount) {
		requests = append(requests, harness.BuildTraces(batch...))
	}
	var arrivals []time.Time
	for index, request := range append(requests, requests[0]) {
		arrivals = append(arrivals, cluster.Nodes[index%len(cluster.Nodes)].SendTraces(request))
	}

	start := slices.MinFunc(arrivals, time.Time.Compare)
	records := cluster.ReadSealedRecords(start, start)
	require.Len(t, records, 1)
	require.True(t, records[0].IsComplete)
	var stored []byte
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		stored, err = cluster.Nodes[2].Client.GetTrace(ctx, id, nil)
		return err
	})
	expected := formatSortedSpans(harness.BuildTraces(spans...))
	for _, data := range [][]byte{records[0].Traces, stored} {
		actual := formatSortedSpans(cluster.DecodeTraces(data))
		require.True(t, slices.Equal(expected, actual), "the %d stored spans differ from those sent", len(actual))
	}
}
