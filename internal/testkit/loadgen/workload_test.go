package loadgen

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

func newTestWorkload(t testing.TB, config Config) *Workload {
	workload, err := NewWorkload(config)
	require.NoError(t, err)
	return workload
}

func decodeSpans(t *testing.T, body []byte) (spans []ptrace.Span) {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
	require.NoError(t, err)
	for _, resource := range traces.ResourceSpans().All() {
		for _, span := range resource.ScopeSpans().At(0).Spans().All() {
			spans = append(spans, span)
		}
	}
	return spans
}

func TestFinchlineCatalog(t *testing.T) {
	catalog := newTestWorkload(t, Config{Rate: 1}).catalog
	require.Len(t, catalog.services, 1400)
	require.InDelta(t, 6.7, catalog.meanSpanCount, 0.01)
	distinctFlows := map[string]bool{}
	for _, flow := range catalog.flows {
		distinctFlows[fmt.Sprint(flow)] = true
	}
	require.Len(t, distinctFlows, 40_000)
}

func TestIncidentHasTenTimesTheFlowsOnlyInItsPeriod(t *testing.T) {
	workload := newTestWorkload(t, Config{
		Rate: 500_000, Flows: 100, IncidentFlows: 900, IncidentStart: time.Second, IncidentEnd: 2 * time.Second,
	})
	var trace TraceNumber
	for second, expectedCount := range []int{100, 1000, 100} {
		indexes, shapes := map[int32]bool{}, map[string]bool{}
		for ; workload.getStartOffset(trace) < time.Duration(second+1)*time.Second; trace++ {
			indexes[workload.GetFlow(trace)] = true
		}
		for index := range indexes {
			shapes[fmt.Sprint(workload.catalog.flows[index])] = true
		}
		require.Len(t, shapes, expectedCount)
	}
}

func TestSingleFlowHasOneTracePerSpan(t *testing.T) {
	traces := map[TraceNumber]bool{}
	for request := range newTestWorkload(t, Config{Rate: 1000, Duration: time.Second, Flows: 1}).IterateRequests() {
		for _, fragment := range request.Fragments {
			require.Zero(t, fragment.Flow)
			traces[fragment.Trace] = true
		}
	}
	require.Len(t, traces, 1000)
}

func TestNoRequestFollowsMaxOffset(t *testing.T) {
	for _, config := range []Config{{}, {StragglerFraction: 1}, {LateFraction: 0.5, PairLinkFraction: 1}} {
		config.Rate, config.Duration, config.Flows, config.Window = 20_000, time.Second, 10, time.Second
		workload := newTestWorkload(t, config)
		requests := slices.Collect(workload.IterateRequests())
		lastOffset := requests[len(requests)-1].Offset
		require.LessOrEqual(t, lastOffset, workload.GetMaxOffset())
		require.Greater(t, lastOffset, workload.GetMaxOffset()-time.Second)
	}
}

func TestFinchlineRequests(t *testing.T) {
	workload := newTestWorkload(t, Config{Rate: 200_000, Seed: 1})
	var spanCount, attributeCount, rootCount, healthCheckCount, byteCount float64
	var compressed bytes.Buffer
	writer := gzip.NewWriter(nil)
	for request := range workload.IterateRequests() {
		if request.Offset < time.Second {
			continue
		} else if request.Offset > 1666*time.Millisecond {
			break
		}
		body := (&encoder{workload: workload}).encodeRequest(request)
		spans := decodeSpans(t, body)
		require.Len(t, spans, 512)
		for _, span := range spans {
			spanCount++
			attributeCount += float64(span.Attributes().Len())
			if span.ParentSpanID().IsEmpty() {
				rootCount++
			}
			if span.Name() == "GET /healthz" {
				healthCheckCount++
			}
		}
		byteCount += float64(len(body))
		writer.Reset(&compressed)
		_, err := writer.Write(body)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	}
	t.Logf("%.1f bytes/span, %.1f with gzip", byteCount/spanCount, float64(compressed.Len())/spanCount)
	require.InEpsilon(t, 6.7, spanCount/rootCount, 0.05)
	require.InEpsilon(t, 0.22, healthCheckCount/rootCount, 0.15)
	require.InEpsilon(t, 9, attributeCount/spanCount, 0.01)
	require.InEpsilon(t, 365, byteCount/spanCount, 0.02)
	require.InEpsilon(t, 96, float64(compressed.Len())/spanCount, 0.05)
}

func TestScheduleEmitsEverySpanOnceAndIsRepeatable(t *testing.T) {
	workload := newTestWorkload(t, Config{
		Rate: 5000, Duration: 2 * time.Second, Flows: 50, BatchSize: 32, Window: time.Second,
		StragglerFraction: 0.15, LateFraction: 0.02, PairLinkFraction: 0.2, BatchLinkFraction: 0.2,
	})
	requests := slices.Collect(workload.IterateRequests())
	require.Equal(t, requests, slices.Collect(workload.IterateRequests()))
	emitted, spanCount := map[TraceNumber]SpanSet{}, 0
	for sequence, request := range requests {
		require.Equal(t, sequence, request.Sequence)
		require.LessOrEqual(t, request.SpanCount, 32)
		spanCount += request.SpanCount
		for _, fragment := range request.Fragments {
			require.Zero(t, emitted[fragment.Trace]&fragment.GetSpans())
			emitted[fragment.Trace] |= fragment.GetSpans()
		}
	}
	require.InEpsilon(t, 10_000, spanCount, 0.1)
	for trace, spans := range emitted {
		require.Equal(t, workload.GetFlowSpans(workload.GetFlow(trace)), spans)
	}
}

func TestSourceLinksToItsWholeGroup(t *testing.T) {
	workload := newTestWorkload(t, Config{Rate: 1, Flows: 10, PairLinkFraction: 0.3, BatchLinkFraction: 0.3})
	linkCounts := map[int]bool{}
	for trace := range TraceNumber(20 * linkBlockSize) {
		links := decodeSpans(t, workload.EncodeTrace(trace))[0].Links()
		linkCounts[links.Len()] = true
		for _, link := range links.All() {
			target, isGenerated := workload.FindTrace(link.TraceID())
			require.True(t, isGenerated)
			require.Equal(t, LinkGroup{trace - TraceNumber(links.Len()), trace}, workload.GetLinkGroup(target))
		}
	}
	require.Equal(t, map[int]bool{0: true, 1: true, 128: true}, linkCounts)
}

func TestFindTraceRejectsOtherShardsAndSeeds(t *testing.T) {
	config := Config{Rate: 1, Flows: 2, ShardCount: 2}
	id := newTestWorkload(t, config).GetTraceID(7)
	otherShard, otherSeed := config, config
	otherShard.ShardIndex, otherSeed.Seed = 1, 1
	for _, other := range []Config{otherShard, otherSeed} {
		_, isGenerated := newTestWorkload(t, other).FindTrace(id)
		require.False(t, isGenerated)
	}
}

func TestDemoCheckoutStartsToFailAfter40Seconds(t *testing.T) {
	workload := newTestWorkload(t, Config{Rate: 2000, Profile: ProfileDemo})
	trace := TraceNumber(0)
	for workload.GetFlow(trace) != workload.catalog.regression.failingFlow {
		trace++
	}
	require.InDelta(t, 40.5, workload.getStartOffset(trace).Seconds(), 0.5)
	root := decodeSpans(t, workload.EncodeTrace(trace))[0]
	require.Equal(t, "POST /checkout", root.Name())
	require.Equal(t, ptrace.StatusCodeError, root.Status().Code())
}

func TestInvalidConfigNamesTheOption(t *testing.T) {
	for option, config := range map[string]Config{
		"rate":        {},
		"shard-index": {Rate: 1, ShardIndex: 2, ShardCount: 2},
		"stragglers":  {Rate: 1, StragglerFraction: 15},
		"profile":     {Rate: 1, Profile: "other"},
	} {
		_, err := NewWorkload(config)
		require.ErrorContains(t, err, option)
	}
}

// BenchmarkBuildRequests measures scheduling, encoding and compression, without the network.
func BenchmarkBuildRequests(b *testing.B) {
	for _, compression := range []string{compressionNone, compressionGzip, compressionZstd, compressionSnappy} {
		b.Run(compression, func(b *testing.B) {
			config := Config{Rate: 200_000, Compression: compression, Encoder: EncoderCollector}
			builder := bodyBuilder{workload: newTestWorkload(b, config)}
			spanCount, byteCount := 0, 0
			for request := range builder.workload.IterateRequests() {
				if !b.Loop() {
					break
				}
				body, release, err := builder.buildBody(request)
				require.NoError(b, err)
				spanCount += request.SpanCount
				byteCount += len(body)
				release()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(spanCount), "ns/span")
			b.ReportMetric(float64(byteCount)/float64(spanCount), "bytes/span")
		})
	}
}
