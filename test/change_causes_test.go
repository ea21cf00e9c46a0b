//go:build long

package test

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func readChangesSince(t *testing.T, c *simcluster.Cluster, first api.Bucket, parameters ...string) api.Changes {
	return decodePath[api.Changes](t, c, "/api/v1/changes", append(parameters, "from", api.FormatTime(first.Start))...)
}

func TestMarkedRecordCountsForTheBaseline(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		cart, pay, added := harness.Span{Name: "cart"}, harness.Span{Name: "pay"}, harness.Span{Name: "added"}
		storeSpans(t, c, slices.Concat(buildChain(1, cart), buildChain(2, pay))...)
		cutOffNode(c, 2)
		time.Sleep(5 * time.Second)
		baseline := storeSpans(t, c, slices.Concat(buildChain(3, cart), buildChain(4, pay))...)
		require.True(t, c.ReadRecords(baseline)["cart"].MayBePartial)
		c.World.Heal()
		time.Sleep(time.Minute)

		current := storeSpans(t, c, slices.Concat(buildChain(6, cart), buildChain(7, added))...)
		changes := readChangesSince(t, c, current, "baseline_from", api.FormatTime(baseline.Start))
		require.Equal(t, []int{1, 1}, []int{changes.NewCount, changes.VanishedCount})
		require.Equal(t, "pay", changes.Vanished[0].RootName)
		require.Equal(t, `"added" in service is a new span`, changes.Causes[0].Description)
	})
}

func TestCauseIsTheFailureAndCountsTheWholeRange(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		pay, insert, audit := harness.Span{Name: "pay"}, harness.Span{Name: "insert"}, harness.Span{Name: "audit"}
		storeSpans(t, c, buildChain(1, pay, insert)...)
		insert.IsError = true
		first := storeSpans(t, c, slices.Concat(buildChain(2, pay, insert, audit), buildChain(3, pay, insert, audit))...)
		time.Sleep(10 * time.Second)
		storeSpans(t, c, slices.Concat(buildChain(4, pay, insert, audit), buildChain(5, pay, audit))...)

		traceCounts := map[string]uint64{}
		for _, cause := range readChangesSince(t, c, first).Causes {
			traceCounts[cause.Kind+" "+cause.Name] = cause.TraceCount
		}
		require.Equal(t, map[string]uint64{"error insert": 3, "span audit": 1}, traceCounts)
	})
}

func TestCauseNamesASpanWhoseChangeTheShapeOmits(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeVersion := func(version int, statusCode any) api.Bucket {
			root, attributes := harness.Span{Name: "root"}, map[string]any{"http.status_code": statusCode}
			return storeSpans(t, c, slices.Concat(
				buildChain(10*version, root, harness.Span{Service: "typed", Attributes: attributes}),
				buildChain(10*version+1, root, harness.Span{Service: "long", Name: strings.Repeat("x", 2000+version)}),
				buildDeepChain(10*version+2, harness.Span{Service: "deep", IsError: version == 2}))...)
		}
		storeVersion(1, "200")
		kinds := map[string]string{}
		for _, cause := range readChangesSince(t, c, storeVersion(2, 200)).Causes {
			kinds[cause.Service] = cause.Kind
			difference, err := c.Client.GetDifference(t.Context(), cause.Fingerprints[0], url.Values{})
			require.NoError(t, err)
			if !difference.IsTruncated {
				assert.Equal(t, api.SpanUnchanged, difference.Spans[0].Change)
				assert.Equal(t, api.SpanChanged, difference.Spans[1].Change)
			}
		}
		require.Equal(t, map[string]string{"typed": "span", "long": "span", "deep": "error"}, kinds)
	})
}

func TestFailureIsComparedWithALaterSuccess(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		var bucket api.Bucket
		for number, isError := range []bool{true, false, true} {
			bucket = storeSpans(t, c, buildChain(number, harness.Span{Name: "pay", IsError: isError})...)
		}
		difference, err := c.Client.GetDifference(t.Context(), c.ReadRecords(bucket)["pay"].Fingerprint, nil)
		require.NoError(t, err)
		require.NotNil(t, difference.Nearest)
		require.Zero(t, difference.Nearest.ErrorCount)
	})
}

func TestFlowWithAnExternalParentIsAChangeAfterAFragment(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		var bucket api.Bucket
		for number, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(number), Parent: 9})
			getSpanAt(traces, 0).SetKind(kind)
			bucket = storeTraces(t, c, traces)
		}
		require.Equal(t, 1, readChangesSince(t, c, bucket).NewCount)
	})
}

func TestFragmentIsListedAsNoFlowWhetherOrNotItIsMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeOrphan := func(traceNumber int, kind ptrace.SpanKind) api.Bucket {
			traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(traceNumber), Parent: 9})
			getSpanAt(traces, 0).SetKind(kind)
			return storeTraces(t, c, traces)
		}
		unmarked := storeOrphan(1, ptrace.SpanKindClient)
		cutOffNode(c, 2)
		time.Sleep(5 * time.Second)
		marked := storeOrphan(2, ptrace.SpanKindClient)
		c.World.Heal()
		time.Sleep(time.Minute)
		storeOrphan(3, ptrace.SpanKindServer)
		for index, bucket := range []api.Bucket{unmarked, marked} {
			changes := readChangesSince(t, c, bucket, "to", api.FormatTime(bucket.End))
			require.Equal(t, []int{1 - index, index}, []int{changes.NewIncompleteCount, changes.OtherIncompleteCount})
			require.Zero(t, changes.NewCount+changes.SubsetCount+changes.UnjudgedCount)
		}
	})
}
