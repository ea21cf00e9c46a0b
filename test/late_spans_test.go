package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

type lateKey struct {
	Bucket  int64
	Service string
}

type lateTotal struct {
	Count       uint64
	MaxLateness time.Duration
}

// lateLedger holds the late spans that a test expects, given the arrival times that it was told.
type lateLedger struct {
	cluster *harness.Cluster
	totals  map[lateKey]lateTotal
	count   uint64
}

// addSpan records a span of the window that opened at start, and reports whether it is late.
func (l *lateLedger) addSpan(service string, start, arrival time.Time) bool {
	lateness := arrival.Sub(start) - l.cluster.Window
	if lateness >= 0 {
		key := lateKey{Bucket: l.cluster.GetBucketStart(arrival).UnixMilli(), Service: service}
		l.totals[key] = lateTotal{l.totals[key].Count + 1, max(l.totals[key].MaxLateness,
			min(lateness, l.cluster.Lookback))}
		l.count++
	}
	return lateness >= 0
}

func (l *lateLedger) requireReported(t *testing.T) {
	var report *api.LateReport
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		report, err = l.cluster.GetLiveNode().Client.GetLateReport(ctx, nil)
		return err
	})
	actual := map[lateKey]lateTotal{}
	for _, late := range report.Late {
		maxLateness := time.Duration(late.MaxLatenessSeconds * float64(time.Second)).Round(time.Microsecond)
		actual[lateKey{late.Bucket.UnixMilli(), late.Service}] = lateTotal{late.Count, maxLateness}
		require.NotEmpty(t, late.SampleTraceIDs)
	}
	require.Equal(t, l.totals, actual)
	require.Equal(t, l.count, l.cluster.GetStats().SpansLate)
}

// Each request opens one trace of a unique flow and one of a common flow, and has a span for the
// traces whose windows are about to close. The test sends until several spans have arrived in the
// last millisecond of a window and several in the first millisecond after one.
func TestLatenessIsExactAtTheEndOfTheWindow(t *testing.T) {
	t.Parallel()
	const margin, minEdgeCount = 200 * time.Millisecond, 5
	cluster := harness.Start(t, harness.Options{Lookback: 10 * time.Minute})
	ledger := lateLedger{cluster: cluster, totals: map[lateKey]lateTotal{}}
	var arrivals []time.Time
	expectedSpans, offsetCounts := map[int][]harness.Span{}, map[time.Duration]int{}
	for min(offsetCounts[cluster.Window-time.Millisecond], offsetCounts[cluster.Window]) < minEdgeCount {
		request := len(arrivals)
		numbers := []int{request}
		for number, start := range arrivals {
			if (arrivals[request-1].Sub(start) - cluster.Window).Abs() < margin {
				numbers = append(numbers, number)
			}
		}
		var spans []harness.Span
		for _, number := range numbers {
			// The spans of a common trace are copies, so their number does not change its flow.
			spans = append(spans, harness.Span{Trace: harness.NewTraceID(-1 - number), Service: "common"}, harness.Span{
				Trace: harness.NewTraceID(number), Service: "unique", Name: fmt.Sprint(number), ID: uint64(request + 1),
			})
		}
		arrivals = append(arrivals, cluster.Nodes[request%len(cluster.Nodes)].SendSpans(spans...))
		for index, number := range numbers {
			offsetCounts[arrivals[request].Sub(arrivals[number])]++
			ledger.addSpan("common", arrivals[number], arrivals[request])
			if !ledger.addSpan("unique", arrivals[number], arrivals[request]) {
				expectedSpans[number] = append(expectedSpans[number], spans[2*index+1])
			}
		}
		time.Sleep(time.Duration(request%17) * time.Millisecond)
	}

	var commonCount uint64
	lastArrival := slices.MaxFunc(arrivals, time.Time.Compare)
	for _, record := range cluster.ReadSealedRecords(arrivals[0].Add(-time.Second), lastArrival) {
		if record.RootService == "common" {
			commonCount += record.OccurrenceCount
			continue
		}
		var number int
		_, err := fmt.Sscan(record.RootName, &number)
		require.NoError(t, err)
		require.Equal(t, arrivals[number], record.WindowStart)
		require.Equal(t, formatSortedSpans(harness.BuildTraces(expectedSpans[number]...)),
			formatSortedSpans(cluster.DecodeTraces(record.Traces)))
		delete(expectedSpans, number)
	}
	require.Empty(t, expectedSpans)
	require.EqualValues(t, len(arrivals), commonCount)
	ledger.requireReported(t)
}

// The traces send for longer than a takeover replays, so the new owners never see their first spans.
func TestTracesThatKeepSendingStayLateUntilTheyPause(t *testing.T) {
	t.Parallel()
	const traceCount = 40
	cluster := harness.Start(t, harness.Options{Window: time.Second, Bucket: 2 * time.Second, Lookback: 3 * time.Second})
	ledger, gap := lateLedger{cluster: cluster, totals: map[lateKey]lateTotal{}}, cluster.Window+cluster.Lookback
	var starts []time.Time
	var lastArrival time.Time
	sendFor := func(duration time.Duration) {
		var spans []harness.Span
		for number := range traceCount {
			spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), Service: "endless"})
		}
		for deadline := time.Now().Add(duration); ; time.Sleep(250 * time.Millisecond) {
			arrival := cluster.Nodes[0].SendSpans(spans...)
			if arrival.Sub(lastArrival) >= gap {
				starts = append(starts, arrival)
			}
			for range traceCount {
				ledger.addSpan("endless", starts[len(starts)-1], arrival)
			}
			if lastArrival = arrival; time.Now().After(deadline) {
				return
			}
		}
	}
	sendFor(3 * gap)
	cluster.Nodes[2].Stop()
	sendFor(gap)
	cluster.WaitUntilTime(lastArrival.Add(gap + time.Second/4))
	sendFor(0)

	require.Equal(t, lastArrival, starts[len(starts)-1])
	var actualStarts []time.Time
	for _, record := range cluster.ReadSealedRecords(starts[0], lastArrival) {
		require.EqualValues(t, traceCount, record.OccurrenceCount)
		actualStarts = append(actualStarts, record.WindowStart)
	}
	require.Equal(t, starts, actualStarts)
	ledger.requireReported(t)
}

func TestLateFailureIsCountedAndItsStoredTraceKeepsTheWarning(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Window: time.Second, Bucket: 2 * time.Second, Lookback: 5 * time.Second})
	job, linked, punctual := harness.NewTraceID(1), harness.NewTraceID(2), harness.NewTraceID(3)
	// The linked trace repeats the flow of trace 0, so it is stored only as a member of the job's group.
	opening := cluster.Nodes[0].SendSpans(
		harness.Span{Trace: job, ID: 2, Parent: 1, Service: "job", Links: []model.TraceID{linked}},
		harness.Span{Trace: harness.NewTraceID(0)}, harness.Span{Trace: linked}, harness.Span{Trace: punctual, Name: "other"})
	cluster.WaitUntilTime(opening.Add(cluster.Window))
	arrival := cluster.Nodes[0].SendSpans(
		harness.Span{Trace: job, Service: "job", IsError: true}, harness.Span{Trace: job, ID: 3, Parent: 1, Service: "job"},
		harness.Span{Trace: linked, ID: 2, Parent: 1})
	cluster.WaitUntilSealed(arrival)
	cluster.Nodes[2].Stop()
	cluster.WaitUntilSealed(arrival.Add(2 * (cluster.Window + cluster.Lookback)))

	services := runJSONInspection[api.LateReport](t, cluster, "late").Services
	require.Len(t, services, 2)
	require.Equal(t, []uint64{2, 1, 1, 0},
		[]uint64{services[0].Count, services[0].ErrorCount, services[1].Count, services[1].ErrorCount})
	require.Regexp(t, `job +2 +1 `, runInspection(t, cluster, "late"))
	require.EqualValues(t, 1, cluster.GetStats().SpansLateWithError)
	for id, hasLateSpans := range map[model.TraceID]bool{job: true, linked: true, punctual: false} {
		windows := runJSONInspection[api.Explanation](t, cluster, "explain", id.String()).Windows
		require.Len(t, windows, 1)
		require.Equal(t, hasLateSpans, windows[0].HasLateSpans, id)
		result := harness.TryCommand(t, "trace", id.String(), "--api", cluster.GetLiveNode().API)
		require.Zero(t, result.ExitCode)
		require.Equal(t, hasLateSpans, strings.Contains(result.Stderr, "arrived after its window"), result.Stderr)
	}
}

func TestSourceOfAWaitingLinkKeepsItsLateWarning(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settings := model.Settings{Window: time.Second, Bucket: 2 * time.Second, Lookback: 3 * time.Second, ShardCount: 2}
		cluster := simcluster.New(t, settings)
		cluster.StartNodes()
		cluster.WaitUntilReady()
		target, source := harness.NewTraceID(1), harness.NewTraceID(2)
		cluster.SendSpans(harness.Span{Trace: target, Name: "rare"})
		// The link waits as long again for a nearer window of target. The source repeats the flow of trace 0.
		time.Sleep(20 * time.Second)
		opening := cluster.SendSpans(
			harness.Span{Trace: harness.NewTraceID(0)}, harness.Span{Trace: source, Links: []model.TraceID{target}})
		time.Sleep(2 * settings.Window)
		cluster.SendSpans(harness.Span{Trace: source, ID: 2, Parent: 1})
		cluster.WaitUntilSealed(opening)
		time.Sleep(10 * time.Second)

		explanation, err := cluster.Client.ExplainTrace(t.Context(), source)
		require.NoError(t, err)
		require.Equal(t, api.TraceLinked, explanation.Status)
		require.True(t, explanation.Windows[0].HasLateSpans)
	})
}

func TestLateSpansOfManyServicesDoNotStallDecisions(t *testing.T) {
	t.Parallel()
	const serviceCount = 15_000
	cluster := harness.Start(t, harness.Options{Lookback: 5 * time.Minute, IsCPUIntensive: true})
	id := harness.NewTraceID(1)
	opening := cluster.Nodes[0].SendSpans(harness.Span{Trace: id})
	requests := make([]ptrace.Traces, len(cluster.Nodes))
	for index := range requests {
		spans := make([]harness.Span, serviceCount)
		for number := range spans {
			spans[number] = harness.Span{Trace: id, Service: fmt.Sprint("pod-", index, "-", number)}
		}
		requests[index] = harness.BuildTraces(spans...)
	}
	cluster.WaitUntilTime(opening.Add(cluster.Window))
	cluster.WaitForNextBucket()
	var arrival time.Time
	for index, node := range cluster.Nodes {
		arrival = node.SendTraces(requests[index])
	}
	cluster.WaitUntilSealed(arrival)
	require.Len(t, runJSONInspection[api.LateReport](t, cluster, "late").Services, len(requests)*serviceCount)
}

// The cursor stands still while a node is paused, and then advances by more than a window.
func TestReadOfLateSpansSurvivesAReleaseBetweenItsLookups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settings := model.Settings{Window: time.Second, Bucket: 2 * time.Second, Lookback: 3 * time.Second, ShardCount: 2}
		cluster := simcluster.New(t, settings)
		cluster.StartNodes()
		cluster.WaitUntilReady()
		time.Sleep(10 * time.Second)
		cluster.Machines[0].SetLink(simhost.Link{Delay: 20 * time.Millisecond})
		end := time.Now().Add(12 * time.Second)
		var readers sync.WaitGroup
		defer readers.Wait()
		for number := range 8 {
			readers.Go(func() {
				for time.Now().Before(end) {
					_, err := cluster.Client.GetLateSpans(t.Context(), harness.NewTraceID(number), nil)
					assert.NoError(t, err)
				}
			})
		}
		for range 3 {
			cluster.Machines[2].SetPaused(true)
			time.Sleep(1400 * time.Millisecond)
			cluster.Machines[2].SetPaused(false)
			time.Sleep(2 * time.Second)
		}
	})
}
