//go:build long

package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/test/harness"
)

// sendOrphan sends a trace with a span for each of kinds. The spans share their ID and their absent parent.
func sendOrphan(cluster *harness.Cluster, traceNumber int, name string, kinds ...ptrace.SpanKind) time.Time {
	traces := ptrace.NewTraces()
	for index, kind := range kinds {
		resources := harness.BuildTraces(harness.Span{
			Trace: harness.NewTraceID(traceNumber), Parent: 9, Service: fmt.Sprint("service-", index), Name: name,
		}).ResourceSpans()
		resources.At(0).ScopeSpans().At(0).Spans().At(0).SetKind(kind)
		resources.MoveAndAppendTo(traces.ResourceSpans())
	}
	return cluster.Nodes[0].SendTraces(traces)
}

func TestFlowIsNewInItsFirstRecordWithAnExternalParent(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for index, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer, ptrace.SpanKindServer} {
		arrival := sendOrphan(cluster, index, "GET", kind)
		records := cluster.ReadSealedRecords(arrival, arrival)
		require.Len(t, records, 1)
		require.Equal(t, index > 0, records[0].HasExternalParent)
		require.Equal(t, index == 1, records[0].IsNew, "record %d", index)
	}
}

func TestSharedSpanIDHasAnExternalParentOnlyIfAllItsSpansAreEntries(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	first := sendOrphan(cluster, 0, "entries", ptrace.SpanKindServer, ptrace.SpanKindConsumer)
	sendOrphan(cluster, 1, "client first", ptrace.SpanKindClient, ptrace.SpanKindServer)
	last := sendOrphan(cluster, 2, "server first", ptrace.SpanKindServer, ptrace.SpanKindClient)
	records := cluster.ReadSealedRecords(first, last)
	require.Len(t, records, 3)
	for _, record := range records {
		require.Equal(t, record.TraceID == harness.NewTraceID(0), record.HasExternalParent, record.TraceID)
	}
}

func TestExternalParentBehindAFragmentIsAnnounced(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Bucket: 15 * time.Second})
	var first, last time.Time
	number := 0
	// The first claim wins, so the fragment must be stored before the other trace of its bucket is sent.
	harness.WaitUntil(t, func(context.Context) error {
		first = sendOrphan(cluster, number, fmt.Sprint("GET ", number), ptrace.SpanKindClient)
		harness.WaitUntil(t, func(ctx context.Context) error {
			_, err := cluster.Nodes[0].Client.GetTrace(ctx, harness.NewTraceID(number), nil)
			return err
		})
		last = sendOrphan(cluster, number+1, fmt.Sprint("GET ", number), ptrace.SpanKindServer)
		if number += 2; !cluster.GetBucketStart(first).Equal(cluster.GetBucketStart(last)) {
			return fmt.Errorf("the arrivals %s and %s are in different buckets", first, last)
		}
		return nil
	})
	failure := fmt.Errorf("no record announces the flow of trace %s", harness.NewTraceID(number-1))
	for _, record := range cluster.ReadSealedRecords(first, last) {
		if record.IsNew && record.TraceID.Compare(harness.NewTraceID(number-2)) >= 0 {
			failure = nil
		}
	}
	require.NoError(t, failure)
}
