// Package compatibility opens the data directories that releases wrote.
//
// The nodes run on simulated machines in the virtual time of testing/synctest, which always starts on
// 2000-01-01. A fixture therefore needs no free port and never reaches the end of its retention.
package compatibility

import (
	"archive/zip"
	"flag"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// downtime is the time from the creation of a fixture's cluster until a test starts it again.
const downtime = time.Hour

var newFixtureName = flag.String("new-fixture", "", "write testdata/NAME*.zip with this version")

// The traces of every fixture. Those from storedCheckout to linkedRepeat are in a sealed bucket. Those
// from undecidedCheckout on are acknowledged, and their windows are open.
const (
	storedCheckout = iota + 1
	droppedCheckout
	storedRefund
	linkedRepeat
	undecidedCheckout
	undecidedAudit
	missingTrace
)

// listSpans returns the in-window spans of the traces with the given numbers.
func listSpans(numbers ...int) (spans []harness.Span) {
	for _, number := range numbers {
		switch id := harness.NewTraceID(number); number {
		case storedRefund:
			links := listTraceIDs(linkedRepeat, missingTrace)
			spans = append(spans, harness.Span{Trace: id, Name: "refund", IsError: true, Links: links})
		case undecidedAudit:
			spans = append(spans, harness.Span{Trace: id, Name: "audit", Links: listTraceIDs(droppedCheckout)})
		default:
			spans = append(spans, harness.Span{Trace: id, Name: "checkout"}, harness.Span{
				Trace: id, ID: 2, Parent: 1, Service: "bank", Name: "charge",
				Attributes: map[string]any{"http.status_code": 200, "order": number},
			})
		}
	}
	return spans
}

func listTraceIDs(numbers ...int) (ids []model.TraceID) {
	for _, number := range numbers {
		ids = append(ids, harness.NewTraceID(number))
	}
	return ids
}

func writeFixture(t *testing.T, path string) {
	c := startCluster(t, nil)
	time.Sleep(time.Until(time.Now().Truncate(bucket).Add(bucket + time.Second)))
	// Within one report interval, the trace of whichever node reports first would be the representative.
	c.SendSpans(listSpans(storedCheckout)...)
	time.Sleep(time.Second)
	c.SendSpans(listSpans(droppedCheckout, storedRefund, linkedRepeat)...)
	time.Sleep(window + time.Second)
	c.WaitUntilSealed(c.SendSpans(harness.Span{Trace: harness.NewTraceID(storedCheckout), ID: 3, Service: "mailer"}))

	// A restart moves the Raft state from Pebble's write-ahead log to its tables, so the fixture has both.
	c.StopNodes()
	c.StartNodes()
	c.WaitUntilReady()
	c.SendSpans(listSpans(undecidedCheckout, undecidedAudit)...)
	synctest.Wait()
	writeArchive(t, path, c.Machines)
}

// requireGroup requires that record has exactly the spans of the given traces, the representative first.
func requireGroup(t *testing.T, record *api.Record, occurrenceCount uint64, numbers ...int) {
	t.Helper()
	require.NotNil(t, record)
	require.Equal(t, occurrenceCount, record.OccurrenceCount)
	require.Equal(t, listTraceIDs(numbers...), record.TraceIDs)
	stored, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(record.Traces)
	require.NoError(t, err)
	require.Equal(t, otlptest.ListSpans(t, harness.BuildTraces(listSpans(numbers...)...)), otlptest.ListSpans(t, stored))
}

func checkFixture(t *testing.T, path string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	time.Sleep(downtime)
	c := startCluster(t, archive)
	buckets := c.WaitUntilSealed(time.Now())
	require.Len(t, buckets, 2)

	stored, undecided := c.ReadRecords(buckets[0]), c.ReadRecords(buckets[1])
	require.Len(t, stored, 2)
	requireGroup(t, stored["checkout"], 3, storedCheckout)
	requireGroup(t, stored["refund"], 1, storedRefund, linkedRepeat)
	require.Equal(t, listTraceIDs(missingTrace), stored["refund"].UnresolvedLinks)
	require.EqualValues(t, 1, stored["refund"].ErrorCount)
	_, err = c.Client.GetTrace(t.Context(), harness.NewTraceID(linkedRepeat), nil)
	require.NoError(t, err)

	require.Len(t, undecided, 2)
	requireGroup(t, undecided["checkout"], 1, undecidedCheckout)
	requireGroup(t, undecided["audit"], 1, undecidedAudit, droppedCheckout)
	require.Equal(t, stored["checkout"].Fingerprint, undecided["checkout"].Fingerprint)
	require.Equal(t, buckets[0].Start, undecided["checkout"].FirstSeen)

	late, err := c.Client.GetLateReport(t.Context(), nil)
	require.NoError(t, err)
	require.Len(t, late.Late, 1)
	require.Equal(t, "mailer", late.Late[0].Service)
	require.EqualValues(t, 1, late.Late[0].Count)
	require.Equal(t, listTraceIDs(storedCheckout), late.Late[0].SampleTraceIDs)
}

// scenarios lists the fixtures of each release, by the suffix of their file names.
var scenarios = []struct {
	suffix       string
	write, check func(t *testing.T, path string)
}{
	{".zip", writeFixture, checkFixture},
	{"-backlog.zip", writeBacklogFixture, checkBacklogFixture},
}

func TestFixturesOfReleasesOpen(t *testing.T) {
	for _, scenario := range scenarios {
		paths, err := filepath.Glob("testdata/format-[0-9]" + scenario.suffix)
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			t.Run(filepath.Base(path), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) { scenario.check(t, path) })
			})
		}
	}
}

func TestFixtureOfThisVersionOpens(t *testing.T) {
	for _, scenario := range scenarios {
		path := filepath.Join(t.TempDir(), "fixture"+scenario.suffix)
		if *newFixtureName != "" {
			path = filepath.Join("testdata", *newFixtureName+scenario.suffix)
		}
		runInBubble(t, func(t *testing.T) { scenario.write(t, path) })
		runInBubble(t, func(t *testing.T) { scenario.check(t, path) })
	}
}

// runInBubble is synctest.Test. It first empties every sync.Pool, because a pooled zstd decoder has a channel that
// belongs to the bubble which created it.
func runInBubble(t *testing.T, test func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	synctest.Test(t, test)
}
