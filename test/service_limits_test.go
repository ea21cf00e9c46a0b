//go:build long

package test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
)

func exportSpans(t *testing.T, node *harness.Node, contentType string, spans ...harness.Span) otlptest.Response {
	client := otlptest.Client{Address: node.OTLPHTTP, ContentType: contentType}
	marshaler := ptrace.Marshaler(new(ptrace.ProtoMarshaler))
	switch contentType {
	case otlptest.GRPC:
		client.Address = node.OTLPGRPC
	case otlptest.JSON:
		marshaler = new(ptrace.JSONMarshaler)
	}
	payload, err := marshaler.MarshalTraces(harness.BuildTraces(spans...))
	require.NoError(t, err)
	return client.Send(t, "gzip", otlptest.Compress(t, "gzip", payload))
}

func findService(t *testing.T, node *harness.Node, name string) api.Service {
	services := getAPI[api.ServiceList](t, node, "/api/v1/services").Services
	index := slices.IndexFunc(services, func(service api.Service) bool { return service.Name == name })
	require.GreaterOrEqual(t, index, 0, "no service is named %q", name)
	return services[index]
}

// The services pay and audit are in one trace, so that rejecting audit leaves a complete trace of another flow.
func TestRejectedSpansAreNeverSavedAndTheirTracesAreMarked(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[0]
	buildTrace := func(number int) []harness.Span {
		trace := harness.NewTraceID(number)
		return []harness.Span{
			{Trace: trace, ID: 2, Parent: 1, Service: "audit", Name: "write"},
			{Trace: trace, Service: "pay", Name: "charge"},
			{Trace: trace, ID: 3, Parent: 1, Service: "audit", Name: "flush"},
		}
	}
	whole := node.SendSpans(buildTrace(1)...)
	cluster.WaitUntilSealed(whole)

	cluster.WaitForNextBucket()
	runInspection(t, cluster, "services", "limit", "audit", "--spans-per-second=0")
	var torn time.Time
	for index, contentType := range []string{otlptest.GRPC, otlptest.Protobuf, otlptest.JSON} {
		const reason = `service "audit" is limited: an operator has limited it to 0 spans/s`
		spans := buildTrace(2 + index)
		exportSpans(t, node, contentType, spans[0]).RequireStatus(t, codes.Unavailable, 503, reason)
		response := exportSpans(t, node, contentType, spans...)
		response.RequireStatus(t, codes.OK, http.StatusOK, reason)
		require.EqualValues(t, 2, response.RejectedSpans)
		torn = response.Arrival
	}
	require.Contains(t, runInspection(t, cluster, "status"), `Service "audit" is limited`)
	runInspection(t, cluster, "services", "reset", "audit")
	records := cluster.ReadSealedRecords(torn, torn)
	require.Len(t, records, 1)
	require.NotContains(t, string(records[0].Traces), "audit")
	require.Equal(t, [3]bool{true, true, false}, [3]bool{records[0].IsComplete, records[0].MayBePartial, records[0].IsNew})
	require.Equal(t, &cluster.ReadRecords(whole)[0].Fingerprint, records[0].SubsetOf)
	require.False(t, cluster.ReadRecords(whole)[0].MayBePartial)
	getChanges := func(arrival time.Time) api.Changes {
		return getAPI[api.Changes](t, node, "/api/v1/changes?from="+api.FormatTime(cluster.GetBucketStart(arrival)))
	}
	require.Equal(t, 1, getChanges(torn).SubsetCount)
	audit := findService(t, cluster.Nodes[1], "audit")
	require.Equal(t,
		api.Service{Name: "audit", SpansAccepted: 2, SpansRefused: 9, RecordsStored: 1, Mode: "automatic"}, audit)

	arrival := node.SendSpans(buildTrace(10)[1])
	record := cluster.ReadSealedRecords(arrival, arrival)[0]
	require.False(t, record.MayBePartial || record.IsNew || record.SubsetOf != nil, "the flow is known")
	require.Empty(t, getChanges(arrival).New)
}

func TestRejectionJustBeforeACrashMarksItsTrace(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	runInspection(t, cluster, "services", "limit", "audit", "--spans-per-second=0")
	trace := harness.NewTraceID(1)
	arrival := cluster.Nodes[1].SendSpans(harness.Span{Trace: trace, Name: "charge"})
	exportSpans(t, cluster.Nodes[0], otlptest.Protobuf, harness.Span{Trace: trace, ID: 2, Parent: 1, Service: "audit"}).
		RequireStatus(t, codes.Unavailable, 503, "limited")
	cluster.Nodes[0].Kill()
	require.True(t, cluster.ReadSealedRecords(arrival, arrival)[0].MayBePartial)
}

func TestOrderlyStopDuringALimitMarksNoOtherTrace(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	runInspection(t, cluster, "services", "limit", "audit", "--spans-per-second=0")
	exportSpans(t, cluster.Nodes[0], otlptest.Protobuf, harness.Span{Trace: harness.NewTraceID(1), Service: "audit"}).
		RequireStatus(t, codes.Unavailable, 503, "limited")
	arrival := cluster.Nodes[1].SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "charge"})
	cluster.Nodes[0].Stop()
	var failure error
	if cluster.ReadSealedRecords(arrival, arrival)[0].MayBePartial {
		failure = errors.New("a trace without a rejected span or the limited service is marked may_be_partial")
	}
	knownissues.ExpectFailure(t, failure)
}

func TestManyFlowsFirstSeenDuringARejectionAreNewOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	const flowCount = 200
	runInspection(t, cluster, "services", "limit", "audit", "--spans-per-second=0")
	// A rejection at the end of a bucket would rightly mark the next round too.
	cluster.WaitForNextBucket()
	var buckets []string
	for round, expected := range []int{flowCount, 0, 0} {
		var spans []harness.Span
		for flow := range flowCount {
			trace := harness.NewTraceID(round*flowCount + flow)
			if spans = append(spans, harness.Span{Trace: trace, Name: strconv.Itoa(flow)}); round == 0 {
				spans = append(spans, harness.Span{Trace: trace, ID: 2, Parent: 1, Service: "audit"})
			}
		}
		arrival := cluster.Nodes[0].SendSpans(spans...)
		records := cluster.ReadSealedRecords(arrival, arrival)
		require.Len(t, records, flowCount)
		require.Len(t, slices.DeleteFunc(records, func(record *api.Record) bool { return !record.IsNew }), expected)
		buckets = append(buckets, api.FormatTime(cluster.GetBucketStart(arrival)))
		countFlows := func(filter string) int {
			path := "/api/v1/buckets/" + buckets[round] + "/flows?" + filter
			return strings.Count(requestAPI(t, cluster.Nodes[1], http.MethodGet, path, "", nil).body, "\n")
		}
		require.Equal(t, expected, countFlows("new=true"))
		require.Equal(t, expected, countFlows("new_since="+buckets[round]))
		require.Equal(t, flowCount, countFlows("new_since="+buckets[0]))
	}
}

func TestFloodOfOneServiceIsLimitedUntilItsCauseEnds(t *testing.T) {
	t.Parallel()
	for cause, buildSpans := range map[string]func(request int) []harness.Span{
		"unique span names": func(request int) (spans []harness.Span) {
			for number := 200 * request; number < 200*(request+1); number++ {
				spans = append(spans, harness.Span{
					Trace: harness.NewTraceID(1e9 + number), Service: "flood", Name: fmt.Sprint(number, strings.Repeat("x", 1000)),
				})
			}
			return spans
		},
		"large spans": func(request int) []harness.Span {
			return []harness.Span{{
				Trace: harness.NewTraceID(1e9 + request), Service: "flood", Name: "upload",
				Attributes: map[string]any{"body": drawText(request, 500_000)},
			}}
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{
				Lookback: 5 * time.Minute, Flags: []string{"--disk-budget=400MiB"}, IsCPUIntensive: true,
			})
			request := 0
			sendRequest := func(flood []harness.Span) otlptest.Response {
				request++
				time.Sleep(50 * time.Millisecond)
				healthy := harness.Span{Trace: harness.NewTraceID(request), Service: "healthy", Name: "pay"}
				response := exportSpans(t, cluster.Nodes[request%3], otlptest.Protobuf, append(flood, healthy)...)
				require.Equal(t, codes.OK, response.Code, response.Message)
				return response
			}
			for deadline := time.Now().Add(2 * time.Minute); sendRequest(buildSpans(request)).RejectedSpans == 0; {
				require.True(t, time.Now().Before(deadline), "the flood is not limited")
			}
			time.Sleep(time.Second) // The other nodes learn of the limit.
			for range 200 {
				flood := buildSpans(request)
				response := sendRequest(flood)
				require.EqualValues(t, len(flood), response.RejectedSpans)
				require.Contains(t, response.Message, cause)
			}
			require.Contains(t, findService(t, cluster.Nodes[0], "flood").Limited, cause)
			require.Empty(t, findService(t, cluster.Nodes[0], "healthy").Limited)
			require.Contains(t, runInspection(t, cluster, "services"), "The limit then ends by itself.")
			_, metrics := cluster.Nodes[0].TryGet(t.Context(), "/metrics")
			require.Regexp(t, `\nflowdedup_service_limited\{.*service="flood"\} 1\n`, metrics)

			harness.WaitUntil(t, func(context.Context) error {
				repaired := harness.Span{Trace: harness.NewTraceID(2e9 + request), Service: "flood", Name: "repaired"}
				if response := sendRequest([]harness.Span{repaired}); response.RejectedSpans > 0 {
					return errors.New(response.Message)
				}
				return nil
			})
		})
	}
}

// drawText returns text that compresses by a quarter at most.
func drawText(seed, size int) string {
	data := make([]byte, size*3/4)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return base64.StdEncoding.EncodeToString(data)
}

func TestStatusNamesAClientThatSendsTheObsoleteHeader(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	require.NotContains(t, runInspection(t, cluster, "status"), "flowdedup-on-limit")
	client := otlptest.Client{
		Address: cluster.Nodes[1].OTLPGRPC, ContentType: otlptest.GRPC,
		Headers: map[string]string{"Flowdedup-On-Limit": "reject"},
	}
	client.Send(t, "identity", nil).RequireStatus(t, codes.OK, http.StatusOK, "")
	require.Regexp(t, `(?s)flowdedup-on-limit.*127\.0\.0\.1.*flowdedup agent`, runInspection(t, cluster, "status"))
}
