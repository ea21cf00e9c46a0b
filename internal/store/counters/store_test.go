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

const (
	startTime      = model.Time(1_000_000_000)
	largeSizeLimit = 1 << 30
)

// memoryRows implements Rows.
type memoryRows struct {
	rows [][]byte
	end  uint64
}

func (r *memoryRows) GetEnd() uint64       { return r.end }
func (r *memoryRows) DeleteRows(count int) { r.rows = r.rows[:len(r.rows)-count] }

func (r *memoryRows) AppendRow(header, body []byte) {
	r.rows, r.end = append(r.rows, slices.Concat(header, body)), r.end+1
}

func (r *memoryRows) ScanRows(visit func([]byte)) {
	for _, row := range r.rows {
		visit(row)
	}
}

type replica struct {
	Store
	memoryRows
}

func newReplica(t testing.TB) *replica {
	r := &replica{}
	require.NoError(t, r.Load(r))
	return r
}

func (r *replica) applyReport(t testing.TB, report *model.TrafficReport, start model.Time, sizeLimit int) {
	require.NoError(t, r.AddReport(r, report, start, sizeLimit))
	require.NoError(t, r.CompactRows(r, start))
}

func (r *replica) readTotals(t *testing.T) map[traffic.Series]Totals {
	totals := map[traffic.Series]Totals{}
	for page, isFirst := (Page{}), true; isFirst || page.Next != 0; isFirst = false {
		var isCurrent bool
		page, isCurrent = r.ReadPage(page.Next, r.end)
		require.True(t, isCurrent)
		require.NoError(t, page.VisitEntries(func(entry *Entry) error {
			if _, isRepeated := totals[entry.Series]; isRepeated {
				return fmt.Errorf("the series %v occurs twice", entry.Series)
			}
			totals[entry.Series] = entry.Totals
			return nil
		}))
	}
	return totals
}

// addSpans adds count spans of one second in all to bin.
func addSpans(report *model.TrafficReport, series traffic.Series, hasNames bool, bin int, count uint32) {
	if hasNames {
		report.Series = traffic.AppendSeries(report.Series, &series)
	}
	counts := traffic.Counts{Seconds: 1, BinMask: 1 << bin}
	counts.Bins[bin] = count
	report.Counts = traffic.AppendCounts(report.Counts, series.GetKey(), &counts)
}

// source names a series as a node does.
type source struct {
	random   *rand.Rand
	namedAt  map[traffic.Series]model.Time
	expected map[traffic.Series]Totals
}

func (s *source) drawReport(now model.Time) (report model.TrafficReport) {
	for range s.random.IntN(2000) {
		series := traffic.Series{
			Kind: traffic.Kind(s.random.IntN(3)), Class: summary.NewClass(0, 2*s.random.Int32N(2)),
			Service: fmt.Sprint("service ", s.random.IntN(30)), Name: fmt.Sprint("name ", s.random.IntN(30)),
		}
		hasNames := now.Sub(s.namedAt[series]) >= traffic.NameLifetime
		bin, count := s.random.IntN(9), 1+s.random.Uint32N(1<<31)
		if hasNames {
			s.namedAt[series] = now
		}
		addSpans(&report, series, hasNames, bin, count)
		added := Totals{Seconds: 1}
		added.Bins[bin] = uint64(count)
		if series.Kind == traffic.Edge && series.Class != 0 {
			series.Class, added.Bins[failedBin] = 0, uint64(count)
		}
		sum := s.expected[series]
		sum.AddTotals(&added)
		s.expected[series] = sum
	}
	return report
}

// sumTotals adds the totals of the series that simplify makes equal.
func sumTotals(totals map[traffic.Series]Totals, simplify func(*traffic.Series)) map[traffic.Series]Totals {
	sums := map[traffic.Series]Totals{}
	for series, added := range totals {
		simplify(&series)
		sum := sums[series]
		sum.AddTotals(&added)
		sums[series] = sum
	}
	return sums
}

func TestTotalsAreExactAndReplicasAgreeAcrossRestarts(t *testing.T) {
	for sizeLimit, simplify := range map[int]func(*traffic.Series){
		largeSizeLimit: func(*traffic.Series) {},
		1_000_000:      func(series *traffic.Series) { series.Name = "" },
		50_000:         func(series *traffic.Series) { series.Service, series.Name = "", "" },
	} {
		reports := source{rand.New(rand.NewPCG(1, 2)), map[traffic.Series]model.Time{}, map[traffic.Series]Totals{}}
		steady, restarted, previous := newReplica(t), newReplica(t), map[traffic.Series]Totals{}
		for index := range 150 {
			now := startTime.Add(time.Duration(index) * 20 * time.Second)
			report := reports.drawReport(now)
			steady.applyReport(t, &report, now, sizeLimit)
			restarted.applyReport(t, &report, now, sizeLimit)
			if index%20 == 0 {
				require.NoError(t, restarted.Load(restarted))
				current := restarted.readTotals(t)
				for series, totals := range previous {
					require.LessOrEqual(t, totals.Seconds, current[series].Seconds)
				}
				previous = current
			}
		}
		require.Less(t, uint64(len(steady.rows)), steady.end, "expected a checkpoint")
		require.Equal(t, steady.rows, restarted.rows)
		require.Equal(t, sumTotals(reports.expected, simplify), sumTotals(restarted.readTotals(t), simplify))
		require.Less(t, steady.size, sizeLimit+8*seriesSize)
		require.Equal(t, sizeLimit == largeSizeLimit, len(steady.series) == len(steady.bindings) && len(previous) > 4000)
	}
}

func TestFurtherNamesOfAServiceOverflow(t *testing.T) {
	r, report := newReplica(t), model.TrafficReport{}
	for index := range maxServiceSeries + 100 {
		addSpans(&report, traffic.Series{Service: "flood", Name: fmt.Sprint(index)}, true, 0, 1)
	}
	other := traffic.Series{Service: "shop", Name: "pay"}
	addSpans(&report, other, true, 0, 1)
	r.applyReport(t, &report, startTime, largeSizeLimit)
	for index := range 12000 { // This makes several pages.
		addSpans(&report, traffic.Series{Service: "wide", Name: fmt.Sprint(index)}, true, 0, 1)
	}
	r.applyReport(t, &report, startTime, largeSizeLimit)
	totals := r.readTotals(t)
	require.Len(t, totals, maxServiceSeries+2+12000)
	require.EqualValues(t, 200, totals[traffic.Series{Service: "flood", Name: traffic.OverflowName}].Bins[0])
	require.EqualValues(t, 2, totals[other].Bins[0])
}

func TestOnlyIdleSeriesExpire(t *testing.T) {
	idle, active := traffic.Series{Service: "shop", Name: "idle"}, traffic.Series{Service: "shop", Name: "active"}
	edge := traffic.Series{Kind: traffic.Edge, Service: "shop", Name: "web"}
	failedEdge, other := edge, traffic.Series{Service: model.OtherServices, Name: traffic.OverflowName}
	failedEdge.Class = summary.NewClass(0, summary.ErrorStatus)
	r := newReplica(t)
	for minute := range 90 {
		var report model.TrafficReport
		addSpans(&report, active, minute%10 == 0, 0, 1)
		addSpans(&report, edge, minute%10 == 0, 0, 1)
		if minute == 0 {
			addSpans(&report, failedEdge, true, 0, 1)
			addSpans(&report, traffic.Series{Service: "never named"}, false, 0, 1)
		}
		if minute < 10 {
			addSpans(&report, idle, minute == 0, 0, 1)
		}
		r.applyReport(t, &report, startTime.Add(time.Duration(minute)*time.Minute), largeSizeLimit)
		if minute <= 70 {
			require.Contains(t, r.readTotals(t), idle)
		}
	}
	require.Equal(t, map[traffic.Series]Totals{
		active: {90, [15]uint64{90}}, edge: {91, [15]uint64{91, failedBin: 1}}, other: {1, [15]uint64{1}},
	}, r.readTotals(t))
}

func TestReplicaThatIsBehindDoesNotAnswer(t *testing.T) {
	_, isCurrent := newReplica(t).ReadPage(0, 1)
	require.False(t, isCurrent)
}

// BenchmarkAddReport has reports with a third of 200,000 series, and includes the checkpoints.
func BenchmarkAddReport(b *testing.B) {
	const seriesCount = 200_000
	r, random, reports := newReplica(b), rand.New(rand.NewPCG(1, 2)), make([]model.TrafficReport, 4)
	for _, index := range random.Perm(seriesCount) {
		series := traffic.Series{Service: fmt.Sprint("service-", index%1400), Name: fmt.Sprint("GET /operation/", index)}
		addSpans(&reports[0], series, true, 0, 1)
		addSpans(&reports[1+index%3], series, false, index%8, 2)
	}
	r.applyReport(b, &reports[0], startTime, largeSizeLimit)
	for index := 0; b.Loop(); index++ {
		r.applyReport(b, &reports[1+index%3], startTime, largeSizeLimit)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(seriesCount/3), "ns/series")
}
