package traffic_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	shardCount = 3
	startTime  = model.Time(1_800_000_000_000)
)

// testNode has one example for each span, whose ordinal is its index in names.
type testNode struct {
	*testing.T
	table     *traffic.Table
	collector traffic.Collector
	names     []traffic.Series
	now       model.Time
	isLogLost bool
	// known has the series that the shards have received.
	known                      map[traffic.Key]traffic.Series
	readCount, sentSeriesCount int
}

func newTestNode(t *testing.T, seriesLimit int) *testNode {
	n := &testNode{T: t, now: startTime, known: map[traffic.Key]traffic.Series{}}
	n.useTable(traffic.NewTable(shardCount, seriesLimit, startTime))
	return n
}

func (n *testNode) useTable(table *traffic.Table) {
	n.table = table
	n.collector.Begin(table, func(origin int32) traffic.Example {
		return traffic.Example{Position: model.Position{Ordinal: uint32(origin)}}
	})
}

func (n *testNode) addSpan(service, name string, duration time.Duration) *summary.Span {
	span := &summary.Span{
		Label:   uint64((&traffic.Series{Service: service, Name: name}).GetKey()),
		Service: summary.NewTruncatedService([]byte(service)).Hash, Duration: model.EncodeSpanDuration(duration),
	}
	n.names = append(n.names, traffic.Series{Service: service, Name: name})
	n.collector.AddSpan(traffic.Operation, span, int32(len(n.names)-1))
	return span
}

func (n *testNode) readNames(_ context.Context, examples []traffic.Example, visit func(int, []byte, []byte)) error {
	for index, example := range examples {
		if n.readCount++; !n.isLogLost {
			names := n.names[example.Position.Ordinal]
			// Like a holder, it truncates both names, also within a character.
			visit(index, []byte(names.Service)[:min(len(names.Service), 256)], []byte(names.Name)[:min(len(names.Name), 256)])
		}
	}
	return nil
}

// report returns the added spans by series, and their number on each shard.
func (n *testNode) report(isConfirmed bool) (totals map[traffic.Series]traffic.Counts, spanCounts [shardCount]uint32) {
	samples, totals := n.collector.TakeSamples(), map[traffic.Series]traffic.Counts{}
	n.readCount, n.sentSeriesCount = 0, 0
	for shard := range model.Shard(shardCount) {
		combiner := traffic.Combiner{Shard: shard, From: n.now}
		combiner.AddSamples(samples)
		report, err := combiner.BuildReport(n.Context(), n.readNames, func() {})
		require.NoError(n, err)
		require.NoError(n, traffic.VisitSeries(report.Series, func(series traffic.Series) {
			n.known[series.GetKey()] = series
			n.sentSeriesCount++
		}))
		require.NoError(n, traffic.VisitCounts(report.Counts, func(key traffic.Key, counts *traffic.Counts) {
			series, isKnown := n.known[key]
			require.True(n, isKnown)
			total := totals[series]
			for bin, count := range counts.Bins {
				total.Bins[bin], spanCounts[shard] = total.Bins[bin]+count, spanCounts[shard]+count
			}
			total.Seconds += counts.Seconds
			totals[series] = total
		}))
		if isConfirmed {
			combiner.ConfirmNames()
		}
	}
	return totals, spanCounts
}

func TestHistogramsAreExactAtTemposBounds(t *testing.T) {
	operationBounds, edgeBounds := traffic.Operation.ListBounds(), traffic.Edge.ListBounds()
	require.Equal(t, "[2ms 4ms 8ms 16ms 32ms 64ms 128ms 256ms 512ms 1.024s 2.048s 4.096s 8.192s 16.384s]",
		fmt.Sprint(operationBounds))
	require.Equal(t, "[100ms 200ms 400ms 800ms 1.6s 3.2s 6.4s 12.8s]", fmt.Sprint(edgeBounds))
	n := newTestNode(t, traffic.MaxSeriesLimit)
	for _, bound := range slices.Concat(operationBounds, edgeBounds, []time.Duration{0, math.MaxInt64 - 1}) {
		for _, duration := range []time.Duration{bound - 1, bound, bound + 1} {
			n.collector.AddEdge(n.addSpan("shop", "call", time.Hour), n.addSpan("cart", "get", duration))
			totals, _ := n.report(true)
			operation, edge := traffic.Series{Service: "cart", Name: "get"}, traffic.Series{
				Kind: traffic.Edge, Service: "cart", Name: "shop",
			}
			for _, series := range []traffic.Series{operation, edge} {
				var expected [traffic.MaxBinCount]uint32
				bin, _ := slices.BinarySearch(series.Kind.ListBounds(), duration)
				expected[bin] = 1
				require.Equal(t, expected, totals[series].Bins, duration)
				require.InDelta(t, max(duration, 0).Seconds(), totals[series].Seconds, max(duration, 0).Seconds()*5.1e-5)
			}
		}
	}
}

func TestSumsOfRepeatedSpansKeepTheirPrecision(t *testing.T) {
	n, expected := newTestNode(t, traffic.MaxSeriesLimit), map[traffic.Series]traffic.Counts{}
	for number := range 100_000 {
		series, duration := traffic.Series{Service: fmt.Sprint(number % 7), Name: "get"}, time.Duration(number*number)
		n.addSpan(series.Service, series.Name, duration)
		counts := expected[series]
		bin, _ := slices.BinarySearch(series.Kind.ListBounds(), duration)
		counts.Bins[bin]++
		counts.Seconds += duration.Seconds()
		expected[series] = counts
	}
	totals, _ := n.report(true)
	for series, counts := range expected {
		require.Equal(t, counts.Bins, totals[series].Bins)
		require.InEpsilon(t, counts.Seconds, totals[series].Seconds, 1e-6)
	}
}

func TestNamesAreReadOnceAndSentUntilConfirmedAndAfterTheirLifetime(t *testing.T) {
	n := newTestNode(t, traffic.MaxSeriesLimit)
	for index, step := range []struct {
		elapsed              time.Duration
		isConfirmed          bool
		readCount, sentCount int
	}{
		{0, false, 1, 1}, {0, true, 0, 1}, {traffic.NameLifetime - 1e6, true, 0, 0}, {traffic.NameLifetime, true, 0, 1},
	} {
		n.now = startTime.Add(step.elapsed)
		n.addSpan("shop", "get", 0)
		n.report(step.isConfirmed)
		require.Equal(t, []int{step.readCount, step.sentCount}, []int{n.readCount, n.sentSeriesCount}, index)
	}
}

func TestReportDoesNotReadTheNamesOfLaterSamples(t *testing.T) {
	n := newTestNode(t, traffic.MaxSeriesLimit)
	shard := model.Shard(n.addSpan("shop", "get", 0).Service % shardCount)
	earlier := n.collector.TakeSamples()
	for _, name := range []string{"put", "post"} {
		combiner := traffic.Combiner{Shard: shard, From: n.now}
		combiner.AddSamples(earlier)
		_, err := combiner.BuildReport(t.Context(), n.readNames, func() {})
		require.NoError(t, err)
		require.Equal(t, 1, n.readCount)
		n.addSpan("shop", name, 0)
		n.collector.TakeSamples()
	}
}

func TestSpansWithALostExampleCountAsOverflowUntilAnotherIsRead(t *testing.T) {
	n := newTestNode(t, traffic.MaxSeriesLimit)
	for _, expected := range []traffic.Series{
		{Service: model.OtherServices, Name: traffic.OverflowName}, {Service: "shop", Name: "get"},
	} {
		n.isLogLost = expected.Service != "shop"
		n.addSpan("shop", "get", 0)
		totals, _ := n.report(true)
		require.Equal(t, map[traffic.Series]traffic.Counts{expected: {Bins: [traffic.MaxBinCount]uint32{1}}}, totals)
	}
}

func TestLongNamesAreTruncatedToValidText(t *testing.T) {
	n := newTestNode(t, traffic.MaxSeriesLimit)
	n.addSpan(strings.Repeat("€", 100), strings.Repeat("€", 1000), 0)
	totals, _ := n.report(true)
	require.Contains(t, totals, traffic.Series{Service: strings.Repeat("€", 85), Name: strings.Repeat("€", 85)})
}

func TestAFloodOfNamesOverflowsOnlyItsServiceUntilTheTableIsReplaced(t *testing.T) {
	const floodCount, serviceLimit = 50_000, 16_384
	n := newTestNode(t, traffic.MaxSeriesLimit)
	n.addSpan("shop", "get", 0)
	n.report(true)
	require.Same(t, n.table, n.table.GetSuccessor(startTime.Add(time.Hour)))
	for number := range floodCount {
		n.addSpan("flood", fmt.Sprint(number), 0)
	}
	n.addSpan("shop", "put", 0)
	totals, _ := n.report(true)
	require.EqualValues(t, floodCount-serviceLimit, totals[traffic.Series{Service: "flood", Name: "__overflow__"}].Bins[0])
	require.Contains(t, totals, traffic.Series{Service: "shop", Name: "put"})
	require.Equal(t, serviceLimit+2, n.readCount)

	require.Same(t, n.table, n.table.GetSuccessor(startTime.Add(time.Minute)))
	n.useTable(n.table.GetSuccessor(startTime.Add(time.Hour)))
	n.addSpan("flood", "fixed", 0)
	totals, _ = n.report(true)
	require.Contains(t, totals, traffic.Series{Service: "flood", Name: "fixed"})
}

func TestAFullTableGivesEachShardTheSameSpans(t *testing.T) {
	const smallLimit = 100
	var spanCounts [][shardCount]uint32
	for _, limit := range []int{smallLimit, traffic.MaxSeriesLimit} {
		n := newTestNode(t, limit)
		for number := range 3000 {
			client := n.addSpan(fmt.Sprint("service-", number%7), fmt.Sprint(number%50), 0)
			n.collector.AddEdge(client, n.addSpan(fmt.Sprint("service-", number%1000), "get", 0))
		}
		_, counts := n.report(true)
		spanCounts = append(spanCounts, counts)
		require.LessOrEqual(t, n.table.GetMemorySize(), (limit+2*shardCount)*traffic.SeriesSize)
	}
	require.Equal(t, spanCounts[0], spanCounts[1])
}

func TestTruncatedReportsAreMalformed(t *testing.T) {
	n := newTestNode(t, traffic.MaxSeriesLimit)
	span := n.addSpan("shop", "get", time.Second)
	combiner := traffic.Combiner{Shard: model.Shard(span.Service % shardCount), From: n.now}
	combiner.AddSamples(n.collector.TakeSamples())
	report, err := combiner.BuildReport(t.Context(), n.readNames, func() {})
	require.NoError(t, err)
	require.Equal(t, []int{15, 11}, []int{len(report.Counts), len(report.Series)})
	for size := 1; size < len(report.Counts); size++ {
		require.Error(t, traffic.VisitCounts(report.Counts[:size], func(traffic.Key, *traffic.Counts) {}))
		require.Error(t, traffic.VisitSeries(report.Series[:min(size, 10)], func(traffic.Series) {}))
	}
}
