package registry_test

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

// scannedFlowCount needs two pages.
const scannedFlowCount = 34_000

func getFlowNumber(fingerprint model.Fingerprint) int {
	return int(binary.BigEndian.Uint64(fingerprint[8:])) - 1
}

// buildScannedShape has one of 10 roots and one of 7 services. Every eighth shape is truncated.
func buildScannedShape(flow int) *shape.Shape {
	result := &shape.Shape{
		Labels: []shape.Label{
			{Name: "root" + strconv.Itoa(flow%10)}, {Service: "service" + strconv.Itoa(flow%7), Name: strconv.Itoa(flow / 2)},
		},
		Nodes: []shape.Node{{Parent: shape.RootParent}, {Label: 1}}, SpanCount: 2,
	}
	if flow%8 == 0 {
		result.SpanCount++
	}
	return result
}

// storeScannedFlows stores a bucket in which each flow has 20 to 119 traces. Every hundredth flow has slowDuration.
func (f *fixture) storeScannedFlows(start model.Time, slowDuration time.Duration) {
	f.submitEmptyReport(start)
	report := makeReport(start, scannedFlowCount, 0, 1)
	for flow := range report.Claims {
		claim, duration := &report.Claims[flow], 10*time.Millisecond
		if flow%100 == 0 {
			duration = slowDuration
		}
		claim.TraceCount, claim.ErrorCount = 20+model.MixBits(uint64(flow))%100, uint64(flow%6)
		claim.Durations = model.Histogram{{Index: model.GetBinIndex(duration), Count: claim.TraceCount}}
	}
	f.submitReport(report)
	ids, claims := f.listTasks(registry.CompleteClaims)
	writer := f.getLeader().NewWriter(start, ids...)
	for _, claim := range claims {
		writer.PutRepresentative(registry.Representative{
			Record: claim.Record, IsComplete: true,
			Shape: buildScannedShape(getFlowNumber(claim.Record.Fingerprint)).AppendEncoding(nil),
			Trace: registry.StoredTrace{TraceKey: claim.Trace, Location: writer.PutTrace(nil, []byte("trace"))},
		})
	}
	require.NoError(f.t, f.commit(writer, registry.Outcome{Finished: ids}))
}

// rankMatches applies selection as the caller of a shard does. A truncated shape matches every filter.
func rankMatches(
	t *testing.T, records []*registry.Record, selection *registry.Selection,
) (ranked []registry.RankedFlow) {
	var decoder shape.Decoder
	for _, record := range records {
		decoded, err := decoder.Decode(record.Shape)
		require.NoError(t, err)
		if selection.MatchesHeader(record) && (decoded.IsTruncated() || selection.Labels.MatchesShape(decoded)) {
			rank := selection.Order.GetRank(record)
			ranked = append(ranked, registry.RankedFlow{Rank: rank, Fingerprint: record.Key.Fingerprint})
		}
	}
	slices.SortFunc(ranked, registry.CompareRanks)
	return ranked
}

func (f *fixture) requireTopRecords(t *testing.T, query registry.RecordQuery) {
	const limit = 50
	var all []*registry.Record
	require.NoError(t, f.Client.VisitRecords(t.Context(), 0, query, registrytest.CollectPages(&all)))
	for _, selection := range []registry.Selection{
		{Order: registry.ByTraceCount},
		{Order: registry.ByRarity, HasErrors: new(false), MinCount: 30},
		{Order: registry.BySlowness, Labels: shape.Filter{Service: "service3"}},
		{Order: registry.ByErrorCount, Labels: shape.Filter{Words: []string{"root4", "166"}}},
	} {
		selection.MaxCount = math.MaxInt
		var top []*registry.Record
		collect := registrytest.CollectPages(&top)
		omittedCount, err := f.Client.VisitTopRecords(t.Context(), 0, query, &selection, limit, collect)
		require.NoError(t, err)
		expected, actual := rankMatches(t, all, &selection), rankMatches(t, top, &selection)
		require.Equal(t, expected[:limit], actual[:limit])
		require.Equal(t, len(expected), len(actual)+omittedCount)
		require.Less(t, len(top), len(all)/7)
	}
}

func (f *fixture) requireComparison(t *testing.T, buckets registry.ComparedBuckets) {
	var expectedTraces, expectedFailing, actualTraces, actualFailing uint64
	for flow := range uint64(scannedFlowCount) {
		expectedTraces, expectedFailing = expectedTraces+20+model.MixBits(flow)%100, expectedFailing+flow%6/5
	}
	shiftedCount, roots := 0, map[uint64]bool{}
	require.NoError(t, f.Client.VisitComparisons(t.Context(), 0, buckets, func(page *registry.ComparisonPage) error {
		for _, flow := range page.Shifted {
			require.Zero(t, getFlowNumber(flow.Shown.Key.Fingerprint)%100)
		}
		shiftedCount, actualFailing = shiftedCount+len(page.Shifted), actualFailing+uint64(len(page.Failing))
		return page.VisitRootTotals(func(root uint64, traces registry.RangeCounts) {
			require.Equal(t, traces.Baseline, traces.Current)
			roots[root], actualTraces = true, actualTraces+traces.Current
		})
	}))
	require.Equal(t, []uint64{expectedTraces, expectedFailing}, []uint64{actualTraces, actualFailing})
	require.Equal(t, []int{scannedFlowCount / 100, 10}, []int{shiftedCount, len(roots)})
}

// requireNearestFlow seeks the flow that has the shape of the query, which is on the second page.
func (f *fixture) requireNearestFlow(t *testing.T, buckets model.TimeRange) {
	const target = scannedFlowCount - 1
	targetShape := buildScannedShape(target - 1)
	query := &registry.NearestQuery{Buckets: buckets, Fingerprint: makeID(target), Shape: targetShape.AppendEncoding(nil)}
	var flows []registry.Flow
	require.NoError(t, f.Client.VisitNearFlows(t.Context(), 0, query, registrytest.CollectPages(&flows)))
	require.Len(t, flows, 2)
	require.Equal(t, target-1, getFlowNumber(flows[1].Fingerprint))
}

func TestPagesThatAShardEvaluatesAgreeWithAllRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.storeScannedFlows(origin, 10*time.Millisecond)
		f.storeScannedFlows(origin+bucket, time.Second)
		f.requireTopRecords(t, registry.RecordQuery{Bucket: origin})
		f.requireTopRecords(t, registry.RecordQuery{Bucket: origin + bucket}) // Its counts are in the journal.
		f.requireComparison(t, registry.ComparedBuckets{
			Current: []model.Time{origin + bucket}, Baseline: []model.Time{origin}, KnownBefore: origin + bucket,
		})
		f.requireNearestFlow(t, model.TimeRange{From: origin, To: origin + 2*bucket})
	})
}
