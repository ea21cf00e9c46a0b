package compatibility

import (
	"archive/zip"
	"flag"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

const waitingLinksPath = "testdata/format-5-waiting-links.zip"

var writesWaitingLinks = flag.Bool("write-waiting-links", false,
	"write "+waitingLinksPath+"; this file must be copied into a checkout of 43a59d3")

// The traces of the fixture with waiting links. Links to oldTarget and oldMember are pending, so the traces from
// pendingSource to memberSource are only in a provisional group, and their streams are released. The links of
// deferredSource and to deferredTarget wait in deferred tasks.
const (
	oldTarget = iota + 1
	oldMember
	pendingSource
	earlierNeighbor
	laterNeighbor
	memberSource
	deferredSource
	deferredRepeat
	deferredTarget
	repeatedSource
	firstUnlinkedRepeat
)

// listWaitingSpans returns the only span of each of the traces with the given numbers.
func listWaitingSpans(numbers ...int) (spans []harness.Span) {
	names := map[int]string{oldTarget: "old target", deferredSource: "deferred source", deferredTarget: "deferred target"}
	targets := map[int][]int{
		oldTarget: {oldMember}, pendingSource: {oldTarget, earlierNeighbor}, laterNeighbor: {pendingSource},
		memberSource: {oldMember}, deferredSource: {deferredRepeat}, repeatedSource: {deferredTarget},
	}
	for _, number := range numbers {
		span := harness.Span{Trace: harness.NewTraceID(number), Name: "repeat", Links: listTraceIDs(targets[number]...)}
		if name, isRare := names[number]; isRare {
			span.Name = name
		}
		spans = append(spans, span)
	}
	return spans
}

func writeWaitingLinks(t *testing.T) {
	c := startCluster(t, nil)
	start := time.Now().Truncate(bucket).Add(bucket)
	for index, step := range []struct {
		offsetSeconds int
		numbers       []int
	}{
		{0, []int{oldTarget, oldMember}},
		{60, []int{earlierNeighbor}},
		{70, []int{pendingSource, laterNeighbor, memberSource}},
		{90, []int{deferredRepeat, deferredTarget}},
		{110, []int{deferredSource, repeatedSource}},
	} {
		// An unlinked trace is the representative of the repeats.
		time.Sleep(time.Until(start.Add(time.Duration(step.offsetSeconds) * time.Second)))
		c.SendSpans(listWaitingSpans(firstUnlinkedRepeat + index)...)
		time.Sleep(2 * time.Second)
		c.SendSpans(listWaitingSpans(step.numbers...)...)
	}
	time.Sleep(time.Until(start.Add(121 * time.Second)))
	for _, number := range []int{pendingSource, earlierNeighbor, deferredRepeat, repeatedSource} {
		_, err := c.Client.GetTrace(t.Context(), harness.NewTraceID(number), nil)
		require.Error(t, err, "the link to or from trace %d must be waiting", number)
	}
	synctest.Wait()
	writeArchive(t, waitingLinksPath, c.Machines)
}

func TestWaitingLinksOfFormatVersion5JoinTheirGroups(t *testing.T) {
	if *writesWaitingLinks {
		runInBubble(t, writeWaitingLinks)
	}
	runInBubble(t, func(t *testing.T) {
		archive, err := zip.OpenReader(waitingLinksPath)
		require.NoError(t, err)
		defer archive.Close()
		time.Sleep(downtime)
		c := startCluster(t, archive)
		records := map[string]*api.Record{}
		for _, sealed := range c.WaitUntilSealed(time.Now()) {
			maps.Copy(records, c.ReadRecords(sealed))
		}
		for name, numbers := range map[string][]int{
			"old target":      {oldTarget, oldMember, pendingSource, earlierNeighbor, laterNeighbor, memberSource},
			"deferred source": {deferredSource, deferredRepeat},
			"deferred target": {deferredTarget, repeatedSource},
		} {
			record := records[name]
			require.ElementsMatch(t, listTraceIDs(numbers...), record.TraceIDs, name)
			require.Empty(t, record.UnresolvedLinks)
			stored, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(record.Traces)
			require.NoError(t, err)
			expected := harness.BuildTraces(listWaitingSpans(numbers...)...)
			require.Equal(t, otlptest.ListSpans(t, expected), otlptest.ListSpans(t, stored))
		}
	})
}
