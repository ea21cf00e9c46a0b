//go:build long

package test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/jaeger"
	"flowdedup/test/harness"
)

func TestHistoryChangesAndDifferenceAfterADeployment(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	before := sendShopTraffic(cluster)
	id := harness.NewTraceID
	after := cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(
		harness.Span{Trace: id(11), Service: "shop", Name: "list"},
		harness.Span{Trace: id(12), Service: "shop", Name: "pay"},
		harness.Span{
			Trace: id(12), ID: 2, Parent: 1, Service: "bank", Name: "Charge", IsError: true,
			Attributes: map[string]any{"http.status_code": 503},
		},
		harness.Span{Trace: id(12), ID: 3, Parent: 2, Service: "bank", Name: "Retry"},
		harness.Span{Trace: id(13), Parent: 9, Service: "shop", Name: "another orphan"},
	))

	changes := runJSONInspection[api.Changes](t, cluster, "changes",
		"--from", api.FormatTime(after.Start), "--to", api.FormatTime(after.End))
	require.True(t, changes.IsFinal)
	require.Equal(t, 1, changes.NewCount, "an incomplete shape is never new")
	require.EqualValues(t, 1, changes.New[0].ErrorCount)
	require.Equal(t, 3, changes.VanishedCount)
	require.Equal(t, "pay", changes.Vanished[0].RootName)

	difference := runJSONInspection[api.Difference](t, cluster, "diff", changes.New[0].Fingerprint.String())
	require.Equal(t, changes.Vanished[0].Fingerprint, difference.Nearest.Fingerprint)
	var rows []string
	for _, span := range difference.Spans {
		require.InDelta(t, 0.001, *span.DurationSeconds, 0)
		require.Equal(t, span.Change == api.SpanAdded, span.PreviousDurationSeconds == nil)
		rows = append(rows, fmt.Sprint([]any{span.Change, span.Depth, span.Service, span.Name, span.Tags, span.PreviousTags}))
	}
	require.Equal(t, []string{
		"[unchanged 0 shop pay [] []]",
		"[changed 1 bank Charge [http.status_code=503 otel.status_code=ERROR] [http.status_code=200]]",
		"[added 2 bank Retry [] []]",
	}, rows)

	list := runJSONInspection[api.Record](t, cluster, "flows", "--operation", "list")
	require.False(t, list.IsNew)
	history := runJSONInspection[api.FlowHistory](t, cluster, "history", list.Fingerprint.String())
	require.Equal(t, []time.Time{before.Start, after.Start}, []time.Time{history.FirstSeen, history.LastSeen})
	require.Len(t, history.Buckets, 2)
	require.EqualValues(t, 3, history.Buckets[0].OccurrenceCount)
	require.Equal(t, []api.HistogramBin{{FromSeconds: 1e-3, ToSeconds: 1.1e-3, Count: 3}},
		history.Buckets[0].RootDuration.Bins)
}

func TestExplainCoversEveryOutcome(t *testing.T) {
	t.Parallel()
	explainTrace := func(t *testing.T, cluster *harness.Cluster, number int) api.Explanation {
		return runJSONInspection[api.Explanation](t, cluster, "explain", harness.NewTraceID(number).String())
	}
	t.Run("open", func(t *testing.T) {
		t.Parallel()
		cluster := harness.Start(t, harness.Options{Window: time.Minute, Bucket: time.Hour, Lookback: time.Minute})
		cluster.Nodes[1].SendSpans(harness.Span{Trace: harness.NewTraceID(1)})
		require.Equal(t, api.TraceOpen, explainTrace(t, cluster, 1).Status)
	})
	t.Run("decided", func(t *testing.T) {
		t.Parallel()
		cluster := harness.Start(t, harness.Options{Lookback: 5 * time.Minute})
		id := harness.NewTraceID
		// Traces 1 and 2 are one flow and both linked to trace 3. Traces 4 and 5 are another flow.
		cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(
			harness.Span{Trace: id(1), Name: "publish"}, harness.Span{Trace: id(2), Name: "publish"},
			harness.Span{Trace: id(3), Name: "consume", Links: []model.TraceID{id(1), id(2)}},
			harness.Span{Trace: id(4), Name: "list"}, harness.Span{Trace: id(5), Name: "list"},
		))
		require.ElementsMatch(t, []api.TraceStatus{api.TraceRepresentative, api.TraceLinked},
			[]api.TraceStatus{explainTrace(t, cluster, 1).Status, explainTrace(t, cluster, 2).Status})
		kept, repeat := explainTrace(t, cluster, 4), explainTrace(t, cluster, 5)
		if kept.Status == api.TraceRepeat {
			kept, repeat = repeat, kept
		}
		require.Equal(t, api.TraceRepresentative, kept.Status)
		require.Equal(t, api.TraceRepeat, repeat.Status)
		require.Equal(t, kept.TraceID, repeat.Windows[0].Records[0].TraceID)
		require.Equal(t, kept.Windows[0].Fingerprint, repeat.Windows[0].Fingerprint)
		require.Equal(t, api.TraceUnknown, explainTrace(t, cluster, 6).Status)
	})
}

func TestGrafanaJaegerRoutes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	bucket, node := sendShopTraffic(cluster), cluster.Nodes[2]
	require.Equal(t, []string{"bank", "shop", terminalControlName},
		getAPI[jaeger.Response[string]](t, node, "/api/services").Data)
	require.Equal(t, []string{"list", "orphan", "pay", "refund"},
		getAPI[jaeger.Response[string]](t, node, "/api/services/shop/operations").Data)
	require.Equal(t, []jaeger.Dependency{{Parent: "shop", Child: "bank", CallCount: 2}},
		getAPI[jaeger.Response[jaeger.Dependency]](t, node,
			fmt.Sprintf("/api/dependencies?endTs=%d&lookback=3600000", bucket.End.UnixMilli())).Data)

	for query, expectedCount := range map[string]int{
		"service=shop":                 4,
		"start=0&end=1":                0,
		"service=shop&limit=3":         3,
		"service=shop&operation=pay":   1,
		"service=shop&minDuration=2ms": 0,
		"service=bank&maxDuration=2ms": 1,
		"service=bank&tags=" + url.QueryEscape(`{"card":"visa","http.status_code":"200"}`): 1,
		"service=shop&tags=" + url.QueryEscape(`{"card":"visa"}`):                          0,
		"service=shop&tags=" + url.QueryEscape(`{"error":"true"}`):                         1,
		fmt.Sprintf("start=%d&end=%d", bucket.Start.UnixMicro(), bucket.End.UnixMicro()):   5,
		fmt.Sprintf("start=%d", bucket.End.UnixMicro()):                                    0,
	} {
		require.Len(t, getAPI[jaeger.Response[jaeger.Trace]](t, node, "/api/traces?"+query).Data, expectedCount, query)
	}

	// Grafana sends start and end in milliseconds here.
	record := runJSONInspection[api.Record](t, cluster, "flows", "--operation", "pay")
	id := record.TraceID.String()
	trace := getAPI[jaeger.Response[jaeger.Trace]](t, node, "/api/traces/"+id+"?start=1&end=2").Data[0]
	require.Equal(t, "bank", trace.Processes[trace.Spans[1].ProcessID].ServiceName)
	require.Contains(t, trace.Processes[trace.Spans[0].ProcessID].Tags,
		jaeger.Tag{Key: "flowdedup.fingerprint", Type: "string", Value: record.Fingerprint.String()})
	require.EqualValues(t, 1000, trace.Spans[1].Duration)
	require.Equal(t, []jaeger.Reference{{Type: "CHILD_OF", TraceID: id, SpanID: trace.Spans[0].SpanID}},
		trace.Spans[1].References)
}
