package loadgen

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func TestTargetTracesHaveAHeavyTail(t *testing.T) {
	workload := newTestWorkload(t, Config{Rate: 1, Profile: ProfileTarget, Flows: 20_000})
	require.Len(t, workload.catalog.services, 2504)
	require.InDelta(t, targetMeanSpanCount, workload.catalog.meanSpanCount, 0.1)
	var sizes []int
	linkedCount, longCount := 0, 0
	for trace := range TraceNumber(1_000_000) {
		traceFlow := &workload.catalog.flows[workload.GetFlow(trace)]
		sizes = append(sizes, traceFlow.countSpans())
		if group := workload.GetLinkGroup(trace); group.First != group.Source {
			linkedCount++
		}
		if workload.GetSpanDuration(trace, 0) > workload.config.Window {
			longCount++
		}
	}
	slices.Sort(sizes)
	t.Logf("sizes: p50 %d, p99 %d, p99.9 %d, maximum %d", sizes[500_000], sizes[990_000], sizes[999_000], sizes[999_999])
	require.Less(t, sizes[500_000], 20)
	require.Greater(t, sizes[999_000], 300)
	require.InEpsilon(t, 100_000, linkedCount, 0.1)
	require.InEpsilon(t, 10_000, longCount, 0.1)
}

func TestTargetRequestsHaveEverySpanOnce(t *testing.T) {
	workload := newTestWorkload(t, Config{
		Rate: 100_000, Duration: 2 * time.Second, Profile: ProfileTarget, Flows: 500, Hosts: 4, Window: time.Second,
		Encoder: EncoderCollector,
	})
	var sizes []int
	spanIDs, traces, expectedCount := map[[8]byte]bool{}, map[TraceNumber]bool{}, 0
	for request := range workload.IterateRequests() {
		require.LessOrEqual(t, request.Offset, workload.GetMaxOffset())
		spans := decodeSpans(t, (&encoder{workload: workload}).encodeRequest(request))
		require.Len(t, spans, request.SpanCount)
		sizes = append(sizes, len(spans))
		for _, span := range spans {
			spanIDs[span.SpanID()] = true
		}
		for _, fragment := range request.Fragments {
			if !traces[fragment.Trace] {
				expectedCount += len(workload.ListSpanIndexes(fragment.Flow))
			}
			traces[fragment.Trace] = true
		}
	}
	require.Len(t, spanIDs, expectedCount)
	require.Less(t, slices.Min(sizes), 4)
	require.InDelta(t, 508, slices.Max(sizes), 4)
}

func TestProfilesKeepTheirOutput(t *testing.T) {
	for profile, expected := range map[string]uint64{
		ProfileFinchline: 0x2c6505563bc4427c, ProfileLoops: 0x5992f20fb34200a3, ProfileDemo: 0x81c0d7f12ac1dcce,
	} {
		workload := newTestWorkload(t, Config{
			Rate: 5000, Duration: time.Second, Seed: 7, Profile: profile, Flows: 500, StartTime: time.Unix(1e9, 0),
			LateFraction: 0.1, PairLinkFraction: 0.2, BatchSize: 32,
		})
		hash := xxh3.New()
		for request := range workload.IterateRequests() {
			_, _ = hash.Write((&encoder{workload: workload}).encodeRequest(request))
		}
		require.Equal(t, expected, hash.Sum64(), profile)
	}
}
