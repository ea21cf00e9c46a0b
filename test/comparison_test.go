//go:build long

package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestNoFlowVanishesBeforeABucketOfTheRangeIsSealed(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	bucket := cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1)}))
	start := bucket.End.Add(time.Hour)
	arguments := []string{"--from", api.FormatTime(start), "--to", api.FormatTime(start.Add(time.Minute))}
	require.Zero(t, runJSONInspection[api.Changes](t, cluster, append([]string{"changes"}, arguments...)...).VanishedCount)

	cluster.WaitUntilSealed(bucket.End)
	changes := runJSONInspection[api.Changes](t, cluster, "changes", "--from", api.FormatTime(bucket.End))
	require.Equal(t, 1, changes.VanishedCount)
}

func TestFailingFlowIsComparedWithOneThatSucceeds(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	var spans []harness.Span
	// Trace 1 succeeds. Traces 2 and 3 fail, and differ less from each other than from trace 1.
	for number, names := range [][]string{1: {"Charge", "Ship", "Email"}, 2: {"Charge"}, 3: {"Charge", "Retry"}} {
		for index, name := range names {
			id := harness.NewTraceID(number)
			spans = append(spans, harness.Span{Trace: id, Name: "pay"},
				harness.Span{Trace: id, ID: uint64(2 + index), Parent: 1, Name: name, IsError: number > 1 && index == 0})
		}
	}
	cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(spans...))
	retrying := runJSONInspection[api.Record](t, cluster, "flows", "--operation", "Retry")
	difference := runJSONInspection[api.Difference](t, cluster, "diff", retrying.Fingerprint.String())
	require.Equal(t, harness.NewTraceID(1), difference.Nearest.TraceID)
}

func TestLinkedTraceIsCountedAndShownWithoutItsRepresentativesFigures(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	id := harness.NewTraceID
	// At most one of traces 3 and 4 is the representative of their flow.
	cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(
		harness.Span{Trace: id(2), Name: "consume", Links: []model.TraceID{id(3), id(4)}},
		harness.Span{Trace: id(3), Name: "publish"}, harness.Span{Trace: id(4), Name: "publish"},
	))
	stats := getAPI[map[string]float64](t, cluster.Nodes[0], "/api/v1/stats")
	require.GreaterOrEqual(t, stats["linked_traces_stored"], 2.0)
	var linkedCount int
	for _, number := range []int{3, 4} {
		if runJSONInspection[api.Explanation](t, cluster, "explain", id(number).String()).Status == api.TraceLinked {
			linkedCount++
			output := harness.RunCommand(t, "explain", "--api", cluster.Nodes[0].API, id(number).String())
			require.Contains(t, output, id(2).String())
			require.NotContains(t, output, "P99")
		}
	}
	require.NotZero(t, linkedCount)
}
