package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/internal/query/jaeger"
	"flowdedup/test/harness"
)

// ampleLookback exceeds the duration of a test, even on a loaded machine.
const ampleLookback = 5 * time.Minute

func TestLinkShapesAcrossNodesAndBuckets(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Lookback: ampleLookback})
	// Traces 1x link backward, 2x forward, 3x form a chain, 4x a diamond and 5x a cycle.
	for _, spans := range [][]harness.Span{
		{g.makeRare(10), g.makeRare(20, 21), g.makeRare(30, 31), g.makeRepeat(31), g.makeRare(40), g.makeRare(50, 51)},
		{g.makeRare(11, 10), g.makeRepeat(32, 31, 33), g.makeRepeat(41, 40), g.makeRepeat(42, 40), g.makeRepeat(51, 52)},
		{g.makeRare(21), g.makeRepeat(33), g.makeRare(34, 33), g.makeRare(43, 41, 42), g.makeRare(52, 50)},
	} {
		g.WaitForNextBucket()
		for _, span := range spans {
			g.sendSpans(span)
		}
	}
	for _, members := range [][]int{{10, 11}, {20, 21}, {30, 31, 32, 33, 34}, {40, 41, 42, 43}, {50, 51, 52}} {
		g.requireWholeGroup(members[0], members...)
		g.requireWholeGroup(members[len(members)-1], members...)
	}
	require.Zero(t, g.GetStats().LinksUnresolved)
}

func TestLinkRecoversDecidedRepeat(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Lookback: ampleLookback})
	g.sendSpans(g.makeRepeat(1), g.makeRepeat(2))
	records := g.ReadSealedRecords(g.lastArrival, g.lastArrival)
	require.Len(t, records, 1)
	dropped := 3 - g.numbers[records[0].TraceID]
	g.Nodes[0].Kill()
	g.sendSpans(g.makeRare(3, dropped))
	g.requireWholeGroup(3, dropped, 3)
}

func TestLinkToStoredTraceAfterLookback(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Lookback: 3 * time.Second})
	g.sendSpans(g.makeRare(1, 2), g.makeRepeat(2))
	g.WaitUntilSealed(g.lastArrival.Add(2 * (g.Window + g.Lookback)))
	g.Restart()
	g.sendSpans(g.makeRepeat(3, 1), g.makeRepeat(4, 2, 5), g.makeRare(5))
	g.requireWholeGroup(1, 1, 2, 3, 4, 5)
	// Trace 2 is beyond the reach of trace 5, but stored.
	g.waitForMember(5, 2)
	g.requireWholeGroup(5, 2, 4, 5)
}

func TestLinkMeansBothAdjacentWindows(t *testing.T) {
	t.Parallel()
	const target = 0
	g := startLinkGraph(t, harness.Options{})
	g.sendSpans(g.makeRare(target))
	earlier, sources := g.lastArrival, listNumbers(1, 14)
	for _, source := range sources {
		g.WaitUntilTime(earlier.Add(time.Duration(source) * time.Second))
		g.sendSpans(g.makeRare(source, target))
	}
	g.WaitUntilTime(earlier.Add(17 * time.Second))
	reappeared := g.makeRare(target)
	reappeared.Name = "reappeared"
	g.sendSpans(reappeared)
	later := g.lastArrival
	g.Nodes[0].Kill()
	earlierMembers := g.readGroup(target).members
	g.arrivals[g.getID(target)] = later
	laterMembers := g.readGroup(target).members
	isConnected := slices.ContainsFunc(sources, func(source int) bool {
		return slices.Contains(earlierMembers, source) && slices.Contains(laterMembers, source)
	})
	for _, source := range sources {
		age, delay := g.arrivals[g.getID(source)].Sub(earlier), later.Sub(g.arrivals[g.getID(source)])
		meansEarlier, meansLater := delay > 0, delay <= g.Lookback
		traces := string(g.readGroup(source).Traces)
		for _, further := range g.readGroup(source).FurtherWindows {
			traces += string(further.Traces)
		}
		require.Equal(t, meansEarlier, slices.Contains(earlierMembers, source), "age %s, delay %s", age, delay)
		// Beyond the lookback the stored window should join too: see "Reused link targets" in the known issues.
		if age <= g.Lookback {
			require.Contains(t, traces, `"rare 0"`)
		}
		require.Equal(t, meansLater, slices.Contains(laterMembers, source), "age %s, delay %s", age, delay)
		// A source whose link means both windows connects the others with the later one too.
		require.Equal(t, meansLater || age <= g.Lookback && isConnected, strings.Contains(traces, reappeared.Name))
	}
}

func TestLinkBringsFurtherWindowIntoGroup(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Lookback: 3 * time.Second})
	g.sendSpans(g.makeRare(1), g.makeRepeat(2, 1))
	firstArrival := g.lastArrival
	g.WaitUntilTime(firstArrival.Add(g.Window + g.Lookback + time.Second))
	child := g.makeRepeat(1, 2)
	child.ID, child.Parent, child.Name = 2, 1, "reappeared"
	g.sendSpans(child)

	group := g.requireWholeGroup(1, 1, 2)
	require.NotContains(t, string(group.Traces), child.Name)
	require.Len(t, group.FurtherWindows, 1)
	further := group.FurtherWindows[0]
	require.Equal(t, g.getID(1), further.TraceID)
	require.True(t, further.WindowStart.Equal(g.lastArrival), "window_start is %s", further.WindowStart)
	require.Equal(t, 1, g.DecodeTraces(further.Traces).SpanCount())
	require.Contains(t, string(further.Traces), child.Name)

	for start, expectedName := range map[int64]string{0: "rare 1", g.lastArrival.UnixMicro(): child.Name} {
		path := fmt.Sprintf("/api/traces/%s?start=%d&end=%[2]d", further.TraceID, start)
		spans := getAPI[jaeger.Response[jaeger.Trace]](t, g.GetLiveNode(), path).Data[0].Spans
		require.Len(t, spans, 1)
		require.Equal(t, expectedName, spans[0].OperationName)
	}

	further.Traces = nil
	flowCount := 0
	for flow, err := range g.GetLiveNode().Client.ListFlows(t.Context(), g.GetBucketStart(firstArrival), nil) {
		require.NoError(t, err)
		if flow.Fingerprint == group.Fingerprint {
			require.Equal(t, []api.FurtherWindow{further}, flow.FurtherWindows)
			flowCount++
		}
	}
	require.Equal(t, 1, flowCount)
}

func TestLinkToOldStoredTraceDoesNotDependOnLaterWindows(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Lookback: 3 * time.Second})
	g.sendSpans(g.makeRare(10), g.makeRare(20))
	g.WaitUntilTime(g.lastArrival.Add(15 * time.Second))
	// Every trace of the repeated flow but one is stored only because its link means the earlier window.
	g.sendSpans(g.makeRepeat(11, 10, 12), g.makeRepeat(12), g.makeRepeat(21, 20, 22), g.makeRepeat(22))
	g.WaitUntilTime(g.lastArrival.Add(5 * time.Second))
	g.Nodes[0].Kill()
	g.sendSpans(g.makeRepeat(10))
	g.requireWholeGroup(10, 10, 11, 12)
	g.requireWholeGroup(20, 20, 21, 22)
}

func TestLinksThatJoinNothing(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Lookback: ampleLookback})
	g.sendSpans(g.makeRare(1, 99), g.makeRare(2))
	selfLinked := g.makeRare(3, 3, 0)
	selfLinked.Links[1] = [16]byte{}
	g.sendSpans(selfLinked)
	g.WaitUntilTime(g.lastArrival.Add(g.Window + time.Second))
	lateSpan := g.makeRare(2, 1)
	lateSpan.ID, lateSpan.Parent = 2, 1
	g.sendSpans(lateSpan)

	require.Equal(t, []int{99}, g.requireWholeGroup(1, 1).unresolved)
	g.requireWholeGroup(2, 2)
	require.Len(t, g.findRecord(3).TraceIDs, 1)
	require.Empty(t, g.findRecord(3).UnresolvedLinks)
	require.EqualValues(t, 1, g.GetStats().LinksUnresolved)
}

func TestLinksOfBatchConsumer(t *testing.T) {
	t.Parallel()
	const consumer, linkCount = 0, 5000
	g := startLinkGraph(t, harness.Options{Lookback: ampleLookback})
	for first := 1; first <= linkCount; first += 1000 {
		producers := []harness.Span{g.makeRare(first)}
		for _, number := range listNumbers(first+1, 999) {
			producers = append(producers, g.makeRepeat(number))
		}
		g.sendSpans(producers...)
	}
	g.sendSpans(g.makeRare(consumer, listNumbers(1, linkCount)...))
	g.waitUntilStored(consumer)
	g.Nodes[1].Kill()
	g.requireWholeGroup(consumer, listNumbers(0, linkCount+1)...)
	g.requireWholeGroup(1, listNumbers(0, linkCount+1)...)
}

func TestLinkChainOfMaximumDepthIsStoredWhole(t *testing.T) {
	t.Parallel()
	const depth, requestSize = 100_000, 1000
	g := startLinkGraph(t, harness.Options{Lookback: ampleLookback})
	for numbers := range slices.Chunk(listNumbers(1, depth-1), requestSize) {
		// An unlinked trace is the representative of the repeats, unless a bucket ends between the two requests.
		g.sendSpans(g.makeRepeat(depth + numbers[0]))
		var spans []harness.Span
		for _, number := range numbers {
			spans = append(spans, g.makeRepeat(number, number-1))
		}
		g.sendSpans(spans...)
	}
	g.sendSpans(g.makeRare(depth, depth-1))
	g.requireWholeGroup(depth, listNumbers(1, depth)...)
}

func TestLinkBudgetOfBucket(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Flags: []string{"--max-bucket-linked-traces=700"}})
	spans := []harness.Span{g.makeRare(0)}
	for _, number := range listNumbers(1, 2000) {
		spans = append(spans, g.makeRepeat(number, 0))
		if number <= 5 {
			spans[number] = g.makeRare(number, 0)
		}
	}
	g.sendSpans(spans...)
	g.requireWholeGroup(0, listNumbers(0, len(spans))...)
	budgetedCount := 0
	for _, record := range g.ReadRecords(g.lastArrival) {
		if record.TraceID != g.getID(0) {
			require.True(t, record.IsTruncated)
			require.GreaterOrEqual(t, len(record.TraceIDs), 1000)
			budgetedCount += len(record.TraceIDs) - 1000
		}
	}
	require.Equal(t, 700, budgetedCount)
	require.EqualValues(t, 6, g.GetStats().GroupsTruncated)
}
