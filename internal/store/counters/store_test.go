package counters

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// addRandomSpans adds spans of 1 ms to 16 s to n, and their totals to expected.
func (n *testNode) addRandomSpans(random *rand.Rand, expected map[traffic.Series]Totals) {
	expectSpan := func(series traffic.Series, duration time.Duration, isFailedCall bool) {
		added := Totals{Seconds: duration.Seconds()}
		bin, _ := slices.BinarySearch(series.Kind.ListBounds(), duration)
		added.Bins[traffic.FailedBin] = uint64(encodeFlag(isFailedCall))
		added.Bins[bin] = 1
		addToSeries(expected, series, added)
	}
	for client, index := int32(-1), random.IntN(3000); index >= 0; index-- {
		series, duration := traffic.Series{
			Kind: traffic.Kind(random.IntN(2)), Class: summary.NewClass(0, 2*random.Int32N(2)),
			Service: fmt.Sprint("service ", random.IntN(30)), Name: fmt.Sprint("name ", random.IntN(30)),
		}, time.Millisecond<<random.IntN(15)
		server := n.addTaggedSpan(series, random.Uint64N(2), duration)
		expectSpan(series, duration, false)
		if client >= 0 {
			n.addEdge(client, server)
			edge := traffic.Series{Kind: traffic.Edge, Service: series.Service, Name: n.log[client].service}
			expectSpan(edge, duration, n.log[client].HasError() || n.log[server].HasError())
		}
		client = server
	}
}

// requireEqualSums compares the sums of the series that simplify makes equal. Their seconds are rounded.
func requireEqualSums(t *testing.T, expected, actual map[traffic.Series]Totals, simplify func(*traffic.Series)) {
	sumTotals := func(totals map[traffic.Series]Totals) map[traffic.Series]Totals {
		sums := map[traffic.Series]Totals{}
		for series, added := range totals {
			simplify(&series)
			addToSeries(sums, series, added)
		}
		return sums
	}
	expected, actual = sumTotals(expected), sumTotals(actual)
	require.Len(t, actual, len(expected))
	for series, totals := range expected {
		require.Equal(t, totals.Bins, actual[series].Bins, series)
		require.InDelta(t, totals.Seconds, actual[series].Seconds, totals.Seconds*1e-4, series)
	}
}

func TestTotalsAreExactAndReplicasAgreeAcrossRestarts(t *testing.T) {
	for sizeLimit, simplify := range map[int]func(*traffic.Series){
		largeSizeLimit: func(*traffic.Series) {},
		1_000_000:      func(series *traffic.Series) { series.Name = "" },
		10_000:         func(series *traffic.Series) { series.Service, series.Name = "", "" },
	} {
		c, random := newTestCluster(t, 1, 2), rand.New(rand.NewPCG(1, 2))
		nodes := []*testNode{c.addNode(traffic.MaxSeriesLimit), c.addNode(traffic.MaxSeriesLimit)}
		steady, restarted := c.shards[0][0], c.shards[0][1]
		expected, previous := map[traffic.Series]Totals{}, map[traffic.Series]Totals{}
		for index := range 150 {
			c.now, c.sizeLimit = startTime.Add(time.Duration(index)*20*time.Second), sizeLimit
			c.isLogSlow = index < 149 && random.IntN(3) > 0
			nodes[index%2].addRandomSpans(random, expected)
			nodes[index%2].sendReports(random.IntN(5) == 0)
			if index%20 == 1 {
				for _, r := range c.shards[0] {
					r.journalSize += largeSizeLimit
					require.NoError(t, r.CompactRows(r, c.now, c.now))
				}
			}
			if index%10 == 1 {
				require.NoError(t, restarted.Load(restarted))
				require.Equal(t, steady.GetUnnamedFrom(), restarted.GetUnnamedFrom())
				current := restarted.readTotals(t)
				for series, totals := range previous {
					require.LessOrEqual(t, totals.Seconds, current[series].Seconds)
				}
				previous = current
			}
		}
		require.Less(t, uint64(len(steady.rows)), steady.end, "expected a checkpoint")
		require.Equal(t, steady.rows, restarted.rows)
		requireEqualSums(t, expected, restarted.readTotals(t), simplify)
		require.Less(t, steady.size, sizeLimit+8*counterSize)
		require.Equal(t, sizeLimit == largeSizeLimit, len(previous) == len(expected))
	}
}

func TestLargeCountsSurviveACheckpoint(t *testing.T) {
	n := newTestCluster(t, 1, 1).addNode(traffic.MaxSeriesLimit)
	n.addSpan("shop", "get", 0)
	n.sendReports(false)
	leader, counts := n.shards[0][0], traffic.Counts{Bins: [15]uint32{1<<32 - 1}, BinMask: 1}
	const reportCount = 100_000
	report := model.TrafficReport{Numbering: leader.numbering, Counts: traffic.AppendCounts(nil, 0, &counts)}
	for range reportCount {
		n.applyReport(n.shards[0], &report)
	}
	require.Less(t, len(leader.rows), reportCount, "expected a checkpoint")
	require.NoError(t, leader.Load(leader))
	require.EqualValues(t, 1+reportCount*(1<<32-1), n.readTotals()[traffic.Series{Service: "shop", Name: "get"}].Bins[0])
}

func TestFurtherNamesOfAServiceOverflow(t *testing.T) {
	c := newTestCluster(t, 1, 1)
	for range 2 { // Each node has room for its own names.
		n, first := c.addNode(traffic.MaxSeriesLimit), len(c.log)
		for index := range traffic.MaxServiceIDs/2 + 50 {
			n.addSpan("flood", fmt.Sprint(first+index), 0)
		}
		for index := range 16_000 { // This makes several pages.
			n.addSpan("wide", fmt.Sprint(index), 0)
		}
		n.sendReports(false)
	}
	totals := c.readTotals()
	require.Greater(t, c.shards[0][0].size, pageTableSize)
	require.Len(t, totals, traffic.MaxServiceIDs+1+16_000)
	require.EqualValues(t, 100, totals[traffic.Series{Service: "flood", Name: traffic.OverflowName}].Bins[0])
	require.EqualValues(t, 2, totals[traffic.Series{Service: "wide", Name: "0"}].Bins[0])
}

func TestLongNamesStayWithinTheSizeLimit(t *testing.T) {
	const sizeLimit, spanCount = 1 << 20, 20_000
	for name, serviceSize := range map[string]int{"short services": 8, "long services": 256} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 2)
			c.sizeLimit = sizeLimit
			n, restarted := c.addNode(traffic.MaxSeriesLimit), c.shards[0][1]
			addSpans := func() {
				for index := range spanCount {
					n.addSpan(fmt.Sprintf("%0*d", serviceSize, index%10), fmt.Sprintf("%0256d", index), 0)
				}
			}
			addSpans()
			c.isLogSlow = true
			n.sendReports(false)
			c.isLogSlow = false
			for _, r := range c.shards[0] {
				r.journalSize += largeSizeLimit
				require.NoError(t, r.CompactRows(r, c.now, c.now))
			}
			require.NoError(t, restarted.Load(restarted))
			c.nameCounters(c.shards[0])

			totals := c.readTotals()
			require.Equal(t, totals, restarted.readTotals(t))
			for round := range uint64(3) {
				require.LessOrEqual(t, restarted.numbering.Count*counterSize+restarted.names.Len(), sizeLimit)
				var countedSpans uint64
				for series, counts := range totals {
					countedSpans += counts.Bins[0]
					require.True(t, serviceSize > 8 || series.Service != model.OtherServices)
				}
				require.Equal(t, (round+1)*spanCount, countedSpans)
				addSpans()
				totals = n.reportSpans()
			}

			for range lifetimePeriodCount + 1 {
				c.now = c.now.Add(periodLength)
				n.addSpan("shop", "get", 0)
				totals = n.reportSpans()
			}
			require.Contains(t, totals, traffic.Series{Service: "shop", Name: "get"})
			require.Less(t, restarted.size, sizeLimit/100, "the idle counters expire")
		})
	}
}

func TestOnlyIdleSeriesExpire(t *testing.T) {
	idle, active := traffic.Series{Service: "shop", Name: "idle"}, traffic.Series{Service: "shop", Name: "active"}
	failed := traffic.Series{Class: summary.NewClass(0, summary.ErrorStatus), Service: "web", Name: "call"}
	n := newTestCluster(t, 1, 1).addNode(traffic.MaxSeriesLimit)
	n.isLogLost = true
	n.addSpan("never named", "", 0)
	n.sendReports(false)
	n.isLogLost = false
	var totals map[traffic.Series]Totals
	for minute := range 90 {
		n.now = startTime.Add(time.Duration(minute) * time.Minute)
		if minute == 0 { // These counters expire, but their series do not.
			n.addEdge(n.addTaggedSpan(failed, 0, 0), n.addTaggedSpan(active, 1, time.Second))
		}
		if minute < 20 {
			n.addSpan(idle.Service, idle.Name, 0)
		}
		n.addEdge(n.addSpan("web", "call", 0), n.addSpan(active.Service, active.Name, 0))
		previous := totals[active]
		totals = n.reportSpans()
		require.GreaterOrEqual(t, totals[active].Seconds, previous.Seconds)
		require.Equal(t, minute < 80, totals[idle].Bins[0] > 0, minute)
	}
	requireEqualSums(t, map[traffic.Series]Totals{
		active:                         {Seconds: 1, Bins: [15]uint64{90, 9: 1}},
		{Service: "web", Name: "call"}: {Bins: [15]uint64{90}},
		{Kind: traffic.Edge, Service: "shop", Name: "web"}:         {1, [15]uint64{90, 4: 1, traffic.FailedBin: 1}},
		{Service: model.OtherServices, Name: traffic.OverflowName}: {Bins: [15]uint64{1}},
	}, totals, func(*traffic.Series) {})
	require.Equal(t, 4, n.shards[0][0].numbering.Count)
	n.addSpan(idle.Service, idle.Name, 0)
	require.EqualValues(t, 1, n.reportSpans()[idle].Bins[0])
}

func TestReplicaThatIsBehindDoesNotAnswer(t *testing.T) {
	_, isCurrent := newReplica(t).ReadPage(0, 1)
	require.False(t, isCurrent)
}

// BenchmarkAddReport has reports with a third of 200,000 series, and includes the checkpoints.
func BenchmarkAddReport(b *testing.B) {
	const seriesCount = 200_000
	n := newTestCluster(b, 1, 1).addNode(traffic.MaxSeriesLimit)
	for index := range seriesCount {
		n.addSpan(fmt.Sprint("service-", index%1400), fmt.Sprint("GET /operation/", index), 0)
	}
	n.sendReports(false)
	report := model.TrafficReport{Numbering: n.shards[0][0].numbering}
	for index := range seriesCount / 3 {
		counts := traffic.Counts{Seconds: 1, BinMask: 1 << (index % 8)}
		counts.Bins[index%8] = 2
		report.Counts = traffic.AppendCounts(report.Counts, 2, &counts)
	}
	for b.Loop() {
		n.applyReport(n.shards[0], &report)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(seriesCount/3), "ns/series")
}
