//go:build long

package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

// boundedFlows lists distinct flows under a max_sibling_count of 2 and the duration thresholds 1.25 s and 10 s, each
// with traces that have it. The first two have the fingerprints of goldenFlows, because neither setting affects them.
var boundedFlows = []struct {
	fingerprint      string
	thresholdSeconds float64
	// shapeSize is the number of spans that count.
	shapeSize int
	traces    []string
}{
	{"6d6a43f7d87a2b27e129ab295b8889bc", 0, 1, []string{"1<0:a", "1<0:a,nearly-slow"}},
	{"9c457e50041726497690ba25b6109394", 0, 4, []string{
		"1<0:a 2<1:b 3<1:c 4<1:c", "1<0:a 2<1:b,slow 3<1:c 4<1:c 5<1:c 6<1:c",
	}},
	{"cb289dc3fcab56c0fd65bbc5f458bf22", 0, 3, []string{"1<0:a 2<1:c 3<1:c 4<1:c"}},
	{"1c6de5ed61dee365249d47866bc4d600", 1.25, 1, []string{"1<0:a,slow"}},
	{"ac45680420a870add3e37f1217f73f1b", 1.25, 1, []string{"1<9:a,slow"}},
	// The subtrees become equal only once their own children are limited.
	{"02830707ad2b248a8915b68154a19098", 0, 7, []string{
		"1<0:a 2<1:b 3<2:c 4<2:c 5<1:b 6<5:c 7<5:c",
		"1<0:a 2<1:b 3<2:c 4<2:c 5<1:b 6<5:c 7<5:c 8<5:c 9<1:b 10<9:c 11<9:c 12<9:c 13<9:c",
	}},
	// Orphans are not the children of a node, and several have no duration.
	{"5e3e61ac99751f7ffa062bfe3ae51253", 0, 2, []string{"1<9:a 2<9:a", "1<9:a,slow 2<9:a,slow"}},
	{"e073786e4ba322638bf84f8b156362cc", 0, 3, []string{"1<9:a 2<9:a 3<9:a"}},
}

func TestSiblingLimitAndDurationThresholdsHaveTheirGoldenFingerprints(t *testing.T) {
	t.Parallel()
	flags := []string{"--max-sibling-count=2", "--duration-thresholds=10s,1.25s"}
	cluster := harness.Start(t, harness.Options{Flags: flags})
	request, flowIndexes, spanCounts := ptrace.NewTraces(), map[model.TraceID]int{}, map[model.TraceID]int{}
	for index, flow := range boundedFlows {
		for variant, trace := range flow.traces {
			id := harness.NewTraceID(10*index + variant)
			flowIndexes[id], spanCounts[id] = index, len(strings.Fields(trace))
			buildTrace(t, id, strings.Fields(trace)).ResourceSpans().MoveAndAppendTo(request.ResourceSpans())
		}
	}
	arrival := cluster.Nodes[0].SendTraces(request)
	records := cluster.ReadSealedRecords(arrival, arrival)
	require.Len(t, records, len(boundedFlows))
	for _, record := range records {
		flow := boundedFlows[flowIndexes[record.TraceID]]
		require.Equal(t, flow.fingerprint, record.Fingerprint.String(), flow.traces[0])
		require.EqualValues(t, len(flow.traces), record.OccurrenceCount, flow.traces[0])
		require.InDelta(t, flow.thresholdSeconds, record.DurationThresholdSeconds, 0, flow.traces[0])
		spanCount := spanCounts[record.TraceID]
		require.Equal(t, spanCount, record.SpanCount)
		require.Equal(t, spanCount, cluster.DecodeTraces(record.Traces).SpanCount(), "the stored trace is whole")

		difference, err := cluster.Nodes[1].Client.GetDifference(t.Context(), record.Fingerprint,
			map[string][]string{"against": {record.Fingerprint.String()}})
		require.NoError(t, err)
		require.Len(t, difference.Spans, flow.shapeSize, flow.traces[0])
		require.False(t, difference.IsTruncated)
	}
	require.Regexp(t, `max_sibling_count +2\nduration_thresholds +1.25s,10s\n`, runInspection(t, cluster, "config"))
}

func TestInvalidIdentitySettingsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for expected, change := range map[string]api.ConfigChange{
		"max_sibling_count is -1": {MaxSiblingCount: new(-1)},
		"0s is not positive":      {DurationThresholds: []api.Duration{0}},
		"use 1m40s":               {DurationThresholds: []api.Duration{api.Duration(100_001 * time.Millisecond)}},
	} {
		_, err := cluster.Nodes[0].Client.ChangeConfig(t.Context(), change)
		require.ErrorContains(t, err, expected)
	}
	for flag, expected := range map[string]string{
		"--max-sibling-count=-1": "neither a positive number", "--duration-thresholds=1s,5": `"5" is not a duration`,
	} {
		require.Contains(t, harness.TryCommand(t, "up", "--data-dir", t.TempDir(), flag).Stderr, expected)
	}
}

func TestIdentitySettingsChangeUnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	load := cluster.StartLoad(func(config *loadgen.Config, _ *verify.Config) {
		config.Profile, config.Rate, config.Flows = loadgen.ProfileLoops, 3000, 16
	})
	var expected []api.Identity
	for index, flags := range [][]string{
		{"--max-sibling-count=2", "--duration-thresholds=20ms,100ms"},
		{"--max-sibling-count=0", "--duration-thresholds="},
	} {
		config := runJSONInspection[api.Config](t, cluster, append([]string{"config", "set"}, flags...)...)
		expected = append(expected, config.GetLatestIdentity())
		boundary := expected[index].From
		require.Equal(t, cluster.GetBucketStart(boundary), boundary)
		// The node's successors assemble traces on both sides of the boundary.
		cluster.WaitUntilTime(boundary)
		cluster.Nodes[index].Kill()
		cluster.WaitUntilSealed(boundary)
		cluster.Nodes[index].Start()
		waitForRecovery(t, cluster, load)
	}
	load.VerifyHistory()

	require.Equal(t, expected, runJSONInspection[api.Config](t, cluster, "config").Applied[1:])
	require.Equal(t, 2, expected[0].MaxSiblingCount)
	require.Empty(t, expected[1].DurationThresholds)
	for index, identity := range expected {
		thresholds := map[float64]bool{}
		for _, record := range cluster.ReadRecords(identity.From) {
			thresholds[record.DurationThresholdSeconds] = true
		}
		require.Len(t, thresholds, 1+len(expected[index].DurationThresholds))
	}
}
