//go:build long

package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// dividedSpanCount is the size of a trace from which a read builds several shapes.
const dividedSpanCount = 270_000

func listCauses(t *testing.T, c *simcluster.Cluster, bucket api.Bucket) (causes []string) {
	for _, cause := range readChangesSince(t, c, bucket).Causes {
		causes = append(causes, fmt.Sprintf("%s %s %.6s", cause.Kind, cause.Service, cause.Name))
	}
	return causes
}

// buildLoop returns a trace whose root lasts for duration, and has childCount children with the name "item".
func buildLoop(traceNumber int, rootName string, childCount int, duration time.Duration) ptrace.Traces {
	traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(traceNumber), Name: rootName})
	spans := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans()
	spans.EnsureCapacity(1 + childCount)
	root := spans.At(0)
	root.SetEndTimestamp(root.StartTimestamp() + pcommon.Timestamp(duration))
	for index := range childCount {
		child := spans.AppendEmpty()
		child.SetTraceID(root.TraceID())
		child.SetSpanID(pcommon.SpanID{1, byte(index >> 16), byte(index >> 8), byte(index)})
		child.SetParentSpanID(root.SpanID())
		child.SetName("item")
		child.SetStartTimestamp(root.StartTimestamp())
		child.SetEndTimestamp(root.StartTimestamp() + 1)
	}
	return traces
}

func joinTraces(parts ...ptrace.Traces) ptrace.Traces {
	joined := ptrace.NewTraces()
	for _, part := range parts {
		part.ResourceSpans().MoveAndAppendTo(joined.ResourceSpans())
	}
	return joined
}

func changeIdentityAndWait(t *testing.T, c *simcluster.Cluster, change api.ConfigChange) {
	_, err := c.Client.ChangeConfig(t.Context(), change)
	require.NoError(t, err)
	time.Sleep(time.Minute)
}

func TestCausesIncludeTheSpansThatShapesOmit(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		refund := harness.Span{Service: "ledger", Name: "refund"}
		insert := harness.Span{Service: "ledger", Name: "insert" + strings.Repeat("x", 2000)}
		storeSpans(t, c, slices.Concat(buildDeepChain(1, insert), buildChain(2, refund))...)
		failing := buildDeepChain(3, insert)
		for index := range failing {
			failing[index].IsError = true
		}
		bucket := storeSpans(t, c, slices.Concat(
			failing, buildChain(4, refund, insert), buildDeepChain(5, harness.Span{Service: "audit", Name: "append"}))...)
		require.ElementsMatch(t, []string{"error ledger insert", "call ledger insert", "span audit append"},
			listCauses(t, c, bucket))
	})
}

func TestCausesCompareTheWholeStructureOfLargeFlows(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const childCount = 10_000
		changeIdentityAndWait(t, c, api.ConfigChange{DurationThresholds: []api.Duration{api.Duration(time.Second)}})
		withLast := buildLoop(1, "mixed", childCount, time.Millisecond)
		last := withLast.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(childCount)
		last.SetName("last")
		last.SetStartTimestamp(last.EndTimestamp())
		storeTraces(t, c, joinTraces(withLast,
			buildLoop(2, "slower", childCount, time.Millisecond), buildLoop(3, "longer", childCount, time.Millisecond)))
		bucket := storeTraces(t, c, joinTraces(buildLoop(4, "mixed", 2, time.Millisecond),
			buildLoop(5, "slower", childCount, time.Minute), buildLoop(6, "longer", childCount+1, time.Millisecond)))
		require.ElementsMatch(t,
			[]string{"combination service mixed", "duration service slower", "repetition service longer"},
			listCauses(t, c, bucket))
	})
}

func TestFlowThatExceedsOneShapeKeepsItsShiftAndGivesNoWrongCause(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		changeIdentityAndWait(t, c, api.ConfigChange{
			DurationThresholds: []api.Duration{api.Duration(time.Second)}, MaxSiblingCount: new(1),
		})
		// The first trace is the representative, and the others are repeats of its flow.
		storeLoops := func(firstNumber, firstChildCount int, duration time.Duration) api.Bucket {
			time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5100 * time.Millisecond)))
			postTraces(t, c, buildLoop(firstNumber, "import", firstChildCount, duration))
			time.Sleep(2 * time.Second)
			var traces []ptrace.Traces
			for offset := range 20 {
				traces = append(traces, buildLoop(firstNumber+1+offset, "import", 2, duration))
			}
			return storeTraces(t, c, joinTraces(traces...))
		}
		baseline := storeLoops(100, 2, 300*time.Millisecond)
		bucket := storeLoops(200, dividedSpanCount, 3*time.Second)
		require.Greater(t, c.ReadRecords(bucket)["import"].SpanCount, dividedSpanCount)
		changes := readChangesSince(t, c, bucket)
		require.Len(t, changes.Shifted, 1)
		require.InDelta(t, 10, changes.Shifted[0].Ratio, 1)
		require.Equal(t, 1, changes.NewCount)
		require.Empty(t, changes.Causes)

		reversed := readChangesSince(t, c, baseline, "to", api.FormatTime(baseline.End),
			"baseline_from", api.FormatTime(bucket.Start), "baseline_to", api.FormatTime(bucket.End))
		require.Len(t, reversed.Shifted, 1)
		require.Empty(t, reversed.Causes)
	})
}

func TestCausesReadABoundedNumberOfBaselineSpans(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		for number := range 6 {
			storeTraces(t, c, buildLoop(1+number, "job", 180_000+number, time.Millisecond))
		}
		bucket := storeSpans(t, c, append(buildChain(10, harness.Span{Name: "job"}, harness.Span{Name: "added"}),
			harness.Span{Trace: harness.NewTraceID(11), Service: "audit", Name: "append"})...)
		require.Equal(t, []string{"span audit append"}, listCauses(t, c, bucket))
	})
}
