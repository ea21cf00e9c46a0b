//go:build long

package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// buildProxiedCall returns a trace that lacks the span between its root and child.
func buildProxiedCall(traceNumber int, root string, child harness.Span) []harness.Span {
	child.Trace, child.ID, child.Parent = harness.NewTraceID(traceNumber), 3, 2
	return []harness.Span{{Trace: child.Trace, Service: "gateway", Name: root}, child}
}

func TestCommandsListSubsetsAndIncompleteShapes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	storeBucket := func(traces ...[]harness.Span) api.Bucket {
		return cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(slices.Concat(traces...)...))
	}
	buildCheckout := func(number int) []harness.Span { return buildFan(number, "checkout", "charge", "fraud", "fraud") }
	charge := harness.Span{Service: "charges", Name: "create"}
	failedCharge := harness.Span{Service: "charges", Name: "create", IsError: true}
	storeBucket(buildCheckout(1), buildProxiedCall(2, "pay", charge))
	first := storeBucket(buildCheckout(3), buildFan(4, "checkout", "charge"), buildFan(5, "checkout", "charge"),
		buildProxiedCall(6, "pay", charge), buildProxiedCall(7, "pay", failedCharge))
	storeBucket(buildCheckout(8), buildFan(9, "checkout", "charge"))
	from := api.FormatTime(first.Start)

	changes := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from)
	require.Equal(t, []int{0, 1, 1, 1},
		[]int{changes.NewCount, changes.SubsetCount, changes.NewIncompleteCount, changes.OtherIncompleteCount})
	subset := changes.Subsets[0]
	assert.Equal(t, []uint64{3, 2}, []uint64{subset.TraceCount, subset.SupersetTraceCount})
	assert.Equal(t, 2, subset.MissingSpanCount)
	assert.Equal(t, []api.SpanLabel{{Service: "service", Name: "fraud", Tags: []string{}, Count: 2}}, subset.MissingSpans)
	table := runInspection(t, cluster, "changes", "--from", from)
	assert.Regexp(t, ` 3 +`+subset.SubsetOf.String()[:8]+` +2 +- +service +checkout +2 x "fraud" in service\n`, table)
	assert.Regexp(t, `gateway +pay +"create" in charges \(otel.status_code=ERROR\)\nOther .* left out: 1`, table)

	filtered := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from, "--service", "service")
	assert.Equal(t, []int{1, 0, 0},
		[]int{filtered.SubsetCount, filtered.NewIncompleteCount, filtered.OtherIncompleteCount})
	assert.Regexp(t, `(?s) 1 shown.*`+subset.Fingerprint.String()+`.* subset-of-`+subset.SubsetOf.String()[:8],
		runInspection(t, cluster, "flows", "--bucket", from, "--subset"))
	assert.Contains(t, runInspection(t, cluster, "history", subset.Fingerprint.String()), subset.SubsetOf.String())
}

func TestIncompleteShapeIsListedOnlyAsTheFirstWithALabel(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		id := harness.NewTraceID
		deepest := harness.Span{Service: "archive", Name: "put"}
		storeSpans(t, c, buildDeepChain(1, deepest)...)
		waitForBucketStart()
		c.SendSpans(slices.Concat(buildFan(2, "deployed", "first", "second"), buildProxiedCall(3, "proxied", deepest))...)
		time.Sleep(time.Second)
		bucket := storeSpans(t, c,
			// Torn traces of a flow of the range, of an incomplete shape, and of a span that a stored shape omits.
			harness.Span{Trace: id(4), Parent: 9, Name: "second"},
			harness.Span{Trace: id(5), Parent: 9, Service: "gateway", Name: "proxied"},
			harness.Span{Trace: id(6), Parent: 9, Service: deepest.Service, Name: deepest.Name},
			// The other kinds of incomplete shapes.
			harness.Span{Trace: id(7), Name: "two roots"}, harness.Span{Trace: id(7), ID: 2, Name: "two roots"},
			harness.Span{Trace: id(8), Parent: 2, Name: "cycle"}, harness.Span{Trace: id(8), ID: 2, Parent: 1, Name: "cycle"},
			harness.Span{Trace: id(9), Parent: 9, Name: "orphan"})

		changes := readChangesSince(t, c, bucket)
		var names []string
		for _, listed := range changes.NewIncomplete {
			require.Len(t, listed.NewSpans, 1, listed.RootName)
			names = append(names, listed.NewSpans[0].Name)
		}
		assert.ElementsMatch(t, []string{"proxied", "two roots", "cycle", "orphan"}, names)
		assert.Equal(t, []int{1, 4, 3}, []int{changes.NewCount, changes.NewIncompleteCount, changes.OtherIncompleteCount})
		assert.Equal(t, changes.NewIncomplete[1:3], readChangesSince(t, c, bucket, "offset", "1", "limit", "2").NewIncomplete)
	})
}

func TestSubsetOfALargeFlowNamesTheSpanThatItsShapeOmits(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeSpans(t, c, buildDeepChain(1, harness.Span{Service: "archive", Name: "put"})...)
		chain := buildDeepChain(2, harness.Span{})
		changes := readChangesSince(t, c, storeSpans(t, c, chain[:len(chain)-1]...))
		require.Len(t, changes.Subsets, 1)
		assert.Equal(t, []api.SpanLabel{{Service: "archive", Name: "put", Tags: []string{}, Count: 1}},
			changes.Subsets[0].MissingSpans)
		assert.Zero(t, changes.Subsets[0].SupersetTraceCount)
	})
}

func TestTornTraceIsNeverListedAsNewWhileItWaitsForItsVerdict(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := storeSpans(t, c, buildFan(1, "checkout", "charge")...)
		for _, machine := range c.Machines { // The verdict is then committed well after the record.
			machine.SetSyncLatency(simhost.Latency{Min: 100 * time.Millisecond, Max: 100 * time.Millisecond})
		}
		c.SendSpans(buildFan(2, "checkout")...)
		var states [][3]int
		for range 2000 {
			changes := readChangesSince(t, c, api.Bucket{Start: whole.End}, "brief", "true")
			states = append(states, [3]int{changes.NewCount, changes.UnjudgedCount, changes.SubsetCount})
			if changes.SubsetCount > 0 {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		assert.Equal(t, [][3]int{{0, 0, 0}, {0, 1, 0}, {0, 0, 1}}, slices.Compact(states))
	})
}

func TestTornTraceIsListedAsASubsetAfterItsFirstRecordHasExpired(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{Retention: new(api.Duration(time.Minute))})
		require.NoError(t, err)
		storeSpans(t, c, buildFan(1, "checkout", "charge", "fraud")...)
		first := storeSpans(t, c, slices.Concat(buildFan(2, "checkout", "charge"), buildFan(3, "refund"))...)
		time.Sleep(15 * time.Second)
		whole := storeFlow(c, buildFan(4, "checkout", "charge", "fraud"))
		last := storeSpans(t, c, slices.Concat(buildFan(5, "checkout", "charge"), buildFan(6, "refund"))...)
		time.Sleep(time.Until(first.End.Add(70 * time.Second)))

		changes := readChangesSince(t, c, last)
		require.True(t, changes.BaselineFrom.After(first.Start), "the first records have not expired")
		require.Equal(t, []int{1, 1}, []int{changes.NewCount, changes.SubsetCount})
		assert.Equal(t, "refund", changes.New[0].RootName)
		assert.Equal(t, &whole.Fingerprint, changes.Subsets[0].SubsetOf)
		assert.Equal(t, []api.SpanLabel{{Service: "service", Name: "fraud", Tags: []string{}, Count: 1}},
			changes.Subsets[0].MissingSpans)
	})
}
