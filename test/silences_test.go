package test

import (
	"errors"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

func TestTruncatedFlowHidesNoFlowOfAnotherRootDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		sendFlow := func(number int, root string, firstQuery int) time.Time {
			spans := []harness.Span{{Trace: harness.NewTraceID(number), Name: root}}
			for query := firstQuery; query < 1000; query++ {
				name := fmt.Sprint("SELECT * FROM table_", query)
				spans = append(spans, harness.Span{Trace: spans[0].Trace, ID: uint64(query + 2), Parent: 1, Name: name})
			}
			return c.SendSpans(spans...)
		}
		c.WaitUntilSealed(sendFlow(1, "report", 0))
		cutOffNode(c, 2)
		time.Sleep(30 * time.Second)
		sendFlow(2, "report", 999)
		flows := readFlowsByName(c, sendFlow(3, "checkout", 900))
		require.True(t, flows["report"].MayBePartial)
		require.True(t, flows["checkout"].IsNew)
		require.True(t, readFlowsByName(c, sendFlow(4, "audit", 1))["audit"].IsNew)
	})
}

func TestTornRepeatAnnouncesNoFlowDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := harness.NewTraceID(100)
		c.WaitUntilSealed(c.SendSpans(harness.Span{Trace: whole}, harness.Span{Trace: whole, ID: 2, Parent: 1, Name: "GET"}))
		cutOffNode(c, 2)
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(30 * time.Second)))
		for index, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			time.Sleep(2 * time.Second)
			sendSpansOfKind(t, c, kind, harness.Span{Trace: harness.NewTraceID(index), Parent: 9, Name: "GET"},
				harness.Span{Trace: harness.NewTraceID(10 + index), Parent: 9, Name: "POST"})
		}
		flows := readFlowsByName(c, time.Now())
		require.Contains(t, flows, "GET")
		require.False(t, flows["GET"].IsNew)
		require.True(t, flows["POST"].IsNew)
	})
}

func sendSpansOfKind(t *testing.T, c *simcluster.Cluster, kind ptrace.SpanKind, spans ...harness.Span) time.Time {
	traces := harness.BuildTraces(spans...)
	for _, resource := range traces.ResourceSpans().All() {
		for _, span := range resource.ScopeSpans().At(0).Spans().All() {
			span.SetKind(kind)
		}
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	_, err = localcluster.PostTraces(t.Context(), c.Client.HTTPClient.Do, "a:4318", body)
	require.NoError(t, err)
	return time.Now()
}

func TestFlowThatARepeatAnnouncesDuringASilenceHasFragments(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		cutOffNode(c, 2)
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(30 * time.Second)))
		top := harness.Span{Parent: 9, Name: "GET"}
		for index, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			time.Sleep(2 * time.Second)
			top.Trace = harness.NewTraceID(index)
			sendSpansOfKind(t, c, kind, top, harness.Span{Trace: top.Trace, ID: 2, Parent: 1})
		}
		require.True(t, readFlowsByName(c, time.Now())["GET"].IsNew)
		top.Trace = harness.NewTraceID(2)
		require.True(t, readFlowsByName(c, sendSpansOfKind(t, c, ptrace.SpanKindServer, top))["GET"].MayBePartial)
	})
}

func TestIdentityRulesDecideWhatMayBeAFragmentDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{
			MaxSiblingCount: new(1), NameRules: []model.NameRule{{Pattern: "^ignored$", IsIgnored: true}},
		})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		// Only the first call has its server span.
		sendLoop := func(callCount int) time.Time {
			trace := harness.NewTraceID(callCount)
			spans := []harness.Span{{Trace: trace, Name: "loop"}, {Trace: trace, ID: 2, Parent: 3, Name: "server"}}
			for index := range uint64(callCount) {
				spans = append(spans, harness.Span{Trace: trace, ID: 3 + index, Parent: 1, Name: "client"})
			}
			return c.SendSpans(spans...)
		}
		merged := harness.NewTraceID(3)
		c.SendSpans(harness.Span{Trace: merged}, harness.Span{Trace: merged, ID: 2, Parent: 1},
			harness.Span{Trace: merged, ID: 3, Parent: 1})
		c.WaitUntilSealed(sendLoop(1))
		cutOffNode(c, 2)
		time.Sleep(30 * time.Second)
		sendSpansOfKind(t, c, ptrace.SpanKindServer, harness.Span{Trace: harness.NewTraceID(4), Parent: 9, Name: "ignored"},
			harness.Span{Trace: harness.NewTraceID(5), Parent: 9, Name: "unrelated"})
		flows := readFlowsByName(c, sendLoop(2))
		assert.True(t, flows["loop"].MayBePartial)
		assert.True(t, flows["ignored"].MayBePartial)
		assert.True(t, flows["unrelated"].IsNew)
	})
}

// sendRoutes sends the roots of eight flows, each with a span of payment if isWhole.
func sendRoutes(c *simcluster.Cluster, firstNumber int, isWhole bool) time.Time {
	var spans []harness.Span
	for index := range 8 {
		chain := buildChain(firstNumber+index, harness.Span{Name: fmt.Sprint("route ", index)}, harness.Span{Name: "pay"})
		if spans = append(spans, chain[0]); isWhole {
			spans = append(spans, chain[1])
		}
	}
	return c.SendSpans(spans...)
}

// startSilence cuts a node off, and returns just after the start of a bucket that follows its lease.
func startSilence(c *simcluster.Cluster) {
	cutOffNode(c, 2)
	time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(30100 * time.Millisecond)))
}

// countChanges returns the numbers of new and of possibly partial flows from the bucket of first to that of last.
func countChanges(t *testing.T, c *simcluster.Cluster, first, last time.Time) [2]int {
	c.WaitUntilSealed(last)
	changes, err := c.Client.GetChanges(t.Context(), url.Values{"from": {api.FormatTime(first.Truncate(5 * time.Second))}})
	require.NoError(t, err)
	return [2]int{changes.NewCount, changes.PossiblyPartialCount}
}

func TestFragmentIsMarkedIfItsWholeFlowIsFirstStoredInTheSameBucket(t *testing.T) {
	for _, delay := range []time.Duration{0, 4500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				startSilence(c)
				first := sendRoutes(c, 10, false)
				time.Sleep(delay)
				require.Equal(t, [2]int{8, 8}, countChanges(t, c, first, sendRoutes(c, 20, true)))
			})
		})
	}
}

func TestTornRepeatIsMarkedIfItsWholeFlowIsFirstStoredInTheSameBucket(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		startSilence(c)
		for index, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			sendSpansOfKind(t, c, kind, harness.Span{Trace: harness.NewTraceID(index), Parent: 9, Name: "GET"})
			time.Sleep(2 * time.Second)
		}
		flows := readFlowsByName(c, c.SendSpans(buildChain(5, harness.Span{Name: "whole"}, harness.Span{Name: "GET"})...))
		require.True(t, flows["whole"].IsNew)
		require.True(t, flows["GET"].MayBePartial && !flows["GET"].IsNew)
	})
}

func TestFlowOfConsecutiveBucketsIsNewOnceDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		startSilence(c)
		var arrival time.Time
		for number := range 30 {
			arrival = c.SendSpans(harness.Span{Trace: harness.NewTraceID(number), Name: "steady"})
			time.Sleep(time.Second / 2)
		}
		for index, bucket := range c.WaitUntilSealed(arrival) {
			record := c.ReadRecords(bucket)["steady"]
			require.Equal(t, [2]bool{index == 0, false}, [2]bool{record.IsNew, record.MayBePartial})
		}
	})
}

// renameRoutesDuringSilence stores the whole flows of sendRoutes, starts a silence, and renames their roots.
func renameRoutesDuringSilence(t *testing.T, c *simcluster.Cluster) {
	c.WaitUntilSealed(sendRoutes(c, 10, true))
	startSilence(c)
	renameRoutes(t, c, "path")
}

func TestFragmentIsMarkedAfterAnIdentityChangeDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		renameRoutesDuringSilence(t, c)
		first := sendRoutes(c, 20, false)
		time.Sleep(3 * time.Second)
		require.Equal(t, [2]int{8, 8}, countChanges(t, c, first, sendRoutes(c, 30, true)))
	})
}

// checkRoutesAreNotNew sends the torn traces of sendRoutes, and returns an error if one is announced.
func checkRoutesAreNotNew(t *testing.T, c *simcluster.Cluster) error {
	if arrival := sendRoutes(c, 20, false); countChanges(t, c, arrival, arrival)[0] > 0 {
		return errors.New("the torn trace is announced as a new flow")
	}
	return nil
}

func TestFragmentOfAFlowThatIsStoredOnlyUnderEarlierRulesIsMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		renameRoutesDuringSilence(t, c)
		require.NoError(t, checkRoutesAreNotNew(t, c))
	})
}

func TestRenameReplacesTheFilterOfAnEarlierSearchForFragments(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		renameRoutesDuringSilence(t, c)
		require.NoError(t, checkRoutesAreNotNew(t, c))
		renameRoutes(t, c, "page")
		arrival := sendRoutes(c, 30, false)
		require.Equal(t, [2]int{0, 8}, countChanges(t, c, arrival, arrival))
	})
}

func TestFragmentOfAFlowThatHasNeverArrivedIsMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		startSilence(c)
		knownissues.ExpectFailure(t, checkRoutesAreNotNew(t, c))
	})
}

func TestFragmentOfAFlowThatIsStoredOnlyUnderARemovedRuleIsMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		renameRoutes(t, c, "page")
		renameRoutesDuringSilence(t, c)
		knownissues.ExpectFailure(t, checkRoutesAreNotNew(t, c))
	})
}

// renameRoutes replaces the name rules with one for the roots of sendRoutes, and waits until it applies.
func renameRoutes(t *testing.T, c *simcluster.Cluster, replacement string) {
	_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{
		NameRules: []model.NameRule{{Pattern: "^route", Replacement: replacement}},
	})
	require.NoError(t, err)
	time.Sleep(20 * time.Second)
}
