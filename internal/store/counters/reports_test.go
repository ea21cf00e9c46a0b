package counters

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
)

const shardCount = 3

func newTestNode(t *testing.T, seriesLimit int) *testNode {
	return newTestCluster(t, shardCount, 1).addNode(seriesLimit)
}

func TestHistogramsAreExactAtTemposBounds(t *testing.T) {
	operationBounds, edgeBounds := traffic.Operation.ListBounds(), traffic.Edge.ListBounds()
	require.Equal(t, "[2ms 4ms 8ms 16ms 32ms 64ms 128ms 256ms 512ms 1.024s 2.048s 4.096s 8.192s 16.384s]",
		fmt.Sprint(operationBounds))
	require.Equal(t, "[100ms 200ms 400ms 800ms 1.6s 3.2s 6.4s 12.8s]", fmt.Sprint(edgeBounds))
	for _, bound := range slices.Concat(operationBounds, edgeBounds, []time.Duration{0, math.MaxInt64 - 1}) {
		for _, duration := range []time.Duration{bound - 1, bound, bound + 1} {
			n := newTestNode(t, traffic.MaxSeriesLimit)
			n.addEdge(n.addSpan("shop", "call", time.Hour), n.addSpan("cart", "get", duration))
			totals := n.reportSpans()
			operation, edge := traffic.Series{Service: "cart", Name: "get"}, traffic.Series{
				Kind: traffic.Edge, Service: "cart", Name: "shop",
			}
			for _, series := range []traffic.Series{operation, edge} {
				var expected [traffic.MaxBinCount]uint64
				bin, _ := slices.BinarySearch(series.Kind.ListBounds(), duration)
				expected[bin] = 1
				require.Equal(t, expected, totals[series].Bins, duration)
				require.InDelta(t, max(duration, 0).Seconds(), totals[series].Seconds, max(duration, 0).Seconds()*5.1e-5)
			}
		}
	}
}

func TestSumsOfRepeatedSpansKeepTheirPrecision(t *testing.T) {
	n, expected := newTestNode(t, traffic.MaxSeriesLimit), map[traffic.Series]Totals{}
	for number := range 100_000 {
		series, duration := traffic.Series{Service: fmt.Sprint(number % 7), Name: "get"}, time.Duration(number*number)
		n.addSpan(series.Service, series.Name, duration)
		counts := expected[series]
		bin, _ := slices.BinarySearch(series.Kind.ListBounds(), duration)
		counts.Bins[bin]++
		counts.Seconds += duration.Seconds()
		expected[series] = counts
	}
	totals := n.reportSpans()
	for series, counts := range expected {
		require.Equal(t, counts.Bins, totals[series].Bins)
		require.InEpsilon(t, counts.Seconds, totals[series].Seconds, 1e-6)
	}
}

func TestNamesAreReadOnceAndASeriesIsDeclaredUntilItHasANumber(t *testing.T) {
	const nameCount = 1000
	first := newTestNode(t, traffic.MaxSeriesLimit)
	for index, step := range []struct {
		node                                   *testNode
		nameCount, readCount, declarationCount int
		areRepliesLost                         bool
	}{
		{first, 1, 1, 1, true},
		{first, 1, 0, 1, false},
		{first, nameCount, nameCount - 1, nameCount - 1, false},
		{first, nameCount, 0, 0, false},
		{first.addNode(traffic.MaxSeriesLimit), nameCount, 0, 0, false},
	} {
		for number := range step.nameCount {
			step.node.addSpan("shop", fmt.Sprint(number), 0)
		}
		step.node.sendReports(step.areRepliesLost)
		require.Equal(t, []int{step.readCount, step.declarationCount}, []int{first.readCount, first.declarationCount}, index)
	}
	require.EqualValues(t, 5, first.readTotals()[traffic.Series{Service: "shop", Name: "0"}].Bins[0])
}

func TestCountsWaitForTheirNamesOnTheShard(t *testing.T) {
	n := newTestCluster(t, 1, 1).addNode(traffic.MaxSeriesLimit)
	leader := n.shards[0][0]
	n.isLogSlow = true
	for range 2 {
		n.addSpan("shop", "get", 0)
		require.Empty(t, n.reportSpans())
		require.NoError(t, leader.Load(leader))
		require.Equal(t, startTime, leader.GetUnnamedFrom())
		n.now = n.now.Add(time.Second)
	}
	n.nameCounters(n.shards[0])
	require.Equal(t, map[traffic.Series]Totals{{Service: "shop", Name: "get"}: {Bins: [15]uint64{2}}}, n.readTotals())
	require.Zero(t, leader.GetUnnamedFrom())
}

// In both cases the node has numbers that are no longer valid, and no example for the spans of its next report.
func TestSpansWithoutAnExampleCountAsOverflowUntilAnotherIsRead(t *testing.T) {
	for _, isShardLost := range []bool{false, true} {
		n := newTestCluster(t, 1, 1).addNode(traffic.MaxSeriesLimit)
		n.isLogLost = !isShardLost
		n.addSpan("shop", "get", 0)
		n.sendReports(false)
		overflowCount := uint64(2)
		if isShardLost {
			n.shards[0][0], overflowCount = newReplica(t), 1
			other := n.addNode(traffic.MaxSeriesLimit)
			other.addSpan("cart", "put", 0) // This takes the number that the first node has.
			other.sendReports(false)
		}
		n.isLogLost = false
		for range 3 {
			n.addSpan("shop", "get", 0)
			n.sendReports(false)
		}
		totals := n.readTotals()
		overflow := traffic.Series{Service: model.OtherServices, Name: traffic.OverflowName}
		require.Equal(t, overflowCount, totals[overflow].Bins[0])
		require.EqualValues(t, 2, totals[traffic.Series{Service: "shop", Name: "get"}].Bins[0])
	}
}

func TestLongNamesAreTruncatedToValidText(t *testing.T) {
	n := newTestNode(t, traffic.MaxSeriesLimit)
	n.addSpan(strings.Repeat("€", 100), strings.Repeat("€", 1000), 0)
	totals := n.reportSpans()
	require.Contains(t, totals, traffic.Series{Service: strings.Repeat("€", 85), Name: strings.Repeat("€", 85)})
}

func TestAFloodOfNamesOverflowsOnlyItsServiceUntilItExpires(t *testing.T) {
	const floodCount, serviceLimit = 50_000, 16_384
	n := newTestNode(t, traffic.MaxSeriesLimit)
	n.addSpan("shop", "get", 0)
	n.sendReports(false)
	require.Same(t, n.table, n.table.GetSuccessor(startTime.Add(10*time.Minute)))
	for number := range floodCount {
		n.addSpan("flood", fmt.Sprint(number), 0)
	}
	n.addSpan("shop", "put", 0)
	totals := n.reportSpans()
	require.EqualValues(t, floodCount-serviceLimit, totals[traffic.Series{Service: "flood", Name: "__overflow__"}].Bins[0])
	require.Contains(t, totals, traffic.Series{Service: "shop", Name: "put"})
	require.Equal(t, serviceLimit+2, n.readCount)

	require.Same(t, n.table, n.table.GetSuccessor(startTime.Add(time.Minute)))
	require.NotSame(t, n.table, n.table.GetSuccessor(startTime.Add(10*time.Minute)))
	for range lifetimePeriodCount + 1 {
		n.now = n.now.Add(periodLength)
		n.addSpan("flood", "fixed", 0)
		totals = n.reportSpans()
	}
	require.Contains(t, totals, traffic.Series{Service: "flood", Name: "fixed"})
}

func TestAFullTableGivesEachShardTheSameSpans(t *testing.T) {
	const smallLimit = 100
	var spanCounts [][shardCount]uint64
	for _, limit := range []int{smallLimit, traffic.MaxSeriesLimit} {
		n := newTestNode(t, limit)
		for number := range 3000 {
			client := n.addSpan(fmt.Sprint("service-", number%7), fmt.Sprint(number%50), 0)
			n.addEdge(client, n.addSpan(fmt.Sprint("service-", number%1000), "get", 0))
		}
		n.sendReports(false)
		var counts [shardCount]uint64
		for shard, replicas := range n.shards {
			for _, totals := range replicas[0].readTotals(t) {
				counts[shard] += totals.Bins[0]
			}
		}
		spanCounts = append(spanCounts, counts)
		require.LessOrEqual(t, n.table.GetMemorySize(), (limit+2*shardCount)*traffic.SeriesSize)
	}
	require.Equal(t, spanCounts[0], spanCounts[1])
}
