package test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

const testCardNumber = "4111111111111111"

func TestAgentAnswersLikeANode(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[0]
	agent := harness.StartAgent(t, "--endpoint="+node.OTLPGRPC)
	wrapSpans := func(spans string) string { return `{"resourceSpans":[{"scopeSpans":[{"spans":[` + spans + `]}]}]}` }
	const valid = `{"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0102030405060708"`
	const invalid = `{"traceId":"01","spanId":"0102030405060708"}`
	nested := strings.Repeat(`{"arrayValue":{"values":[`, 70) + strings.Repeat(`]}}`, 70)
	for name, request := range map[string]struct{ contentType, body string }{
		"valid":              {"application/json", wrapSpans(valid + "}")},
		"empty":              {"application/x-protobuf", ""},
		"one invalid span":   {"application/json", wrapSpans(valid + "}," + invalid)},
		"only invalid spans": {"application/json", wrapSpans(invalid)},
		"invalid value":      {"application/json", wrapSpans(valid + "}," + valid + `,"startTimeUnixNano":-1}`)},
		"misplaced spans":    {"application/json", `{"resourceSpans":[{"spans":[` + valid + `}]}]}`},
		"too deep":           {"application/json", wrapSpans(valid + `,"attributes":[{"key":"k","value":` + nested + `}]}`)},
		"malformed JSON":     {"application/json", `{"resourceSpans":`},
		"malformed protobuf": {"application/x-protobuf", "\x0a\x05\x12"},
		"unsupported type":   {"text/plain", "spans"},
		"too large":          {"application/x-protobuf", strings.Repeat("\x00", 64<<20+1)},
	} {
		expected := node.PostBody([]byte(request.body), request.contentType)
		actual := agent.PostBody([]byte(request.body), request.contentType)
		assert.Equal(t, []any{expected.StatusCode, expected.Body}, []any{actual.StatusCode, actual.Body}, name)
		assert.Equal(t, actual.StatusCode == http.StatusOK, actual.Header.Get("flowdedup-arrival-ms") != "", name)
	}
}

func TestVerifiedTrafficOfEveryEncodingPassesAnAgent(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true})
	agent := harness.StartAgent(t, "--endpoint="+cluster.Nodes[0].OTLPGRPC)
	verifyEveryEncoding(t, cluster, []*harness.Node{agent.Node})
}

func TestNodeRefusesARequestAfterItsArrivalDeadline(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	connection, err := grpc.NewClient(cluster.Nodes[0].OTLPGRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	exportWithDeadline := func(name string, deadline any) error {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "flowdedup-deadline-ms", fmt.Sprint(deadline))
		_, err := collectorpb.NewTraceServiceClient(connection).Export(ctx, buildRequest(&tracepb.Span{Name: name}))
		return err
	}
	start := cluster.WaitUntilTime(time.Now())
	err = exportWithDeadline("late", start.Add(-time.Second).UnixMilli())
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "deadline for its arrival has passed")
	require.Equal(t, codes.InvalidArgument, status.Code(exportWithDeadline("invalid", "soon")))
	require.NoError(t, exportWithDeadline("in time", start.Add(time.Hour).UnixMilli()))
	records := cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now()))
	require.Len(t, records, 1)
	require.Contains(t, string(records[0].Traces), "in time")
}

// buildRequest gives span a trace ID that its name determines.
func buildRequest(span *tracepb.Span) *collectorpb.ExportTraceServiceRequest {
	span.TraceId = fmt.Appendf(nil, "%16.16s", span.GetName())
	span.SpanId = span.GetTraceId()[8:]
	scopes := []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{span}}}
	return &collectorpb.ExportTraceServiceRequest{ResourceSpans: []*tracepb.ResourceSpans{{ScopeSpans: scopes}}}
}

func newAttribute(key string, value any) *commonpb.KeyValue {
	converted := new(commonpb.AnyValue)
	switch value := value.(type) {
	case string:
		converted.Value = &commonpb.AnyValue_StringValue{StringValue: value}
	case []byte:
		converted.Value = &commonpb.AnyValue_BytesValue{BytesValue: value}
	case float64:
		converted.Value = &commonpb.AnyValue_DoubleValue{DoubleValue: value}
	case []*commonpb.KeyValue:
		converted.Value = &commonpb.AnyValue_KvlistValue{KvlistValue: &commonpb.KeyValueList{Values: value}}
	}
	return &commonpb.KeyValue{Key: key, Value: converted}
}

// buildCardSpan returns a span with number in every kind of value, beside content that a Collector would change.
func buildCardSpan(number string) *tracepb.Span {
	type attributes = []*commonpb.KeyValue
	deep := newAttribute("leaf", number)
	for range 60 {
		deep = newAttribute("child", attributes{deep})
	}
	return &tracepb.Span{
		Name: "pay", Status: &tracepb.Status{Message: "declined " + number},
		Events: []*tracepb.Span_Event{{Name: "charge " + number}},
		Links:  []*tracepb.Span_Link{{Attributes: attributes{deep}}},
		Attributes: attributes{
			newAttribute("body", []byte("pan="+number)), newAttribute("attempts."+number, "1"),
			newAttribute("duplicate", attributes{newAttribute("k", number), newAttribute("k", "other")}),
			newAttribute("duplicate", attributes{deep}),
			newAttribute("item", attributes{newAttribute("ratio", math.Inf(1)), newAttribute("pan", number)}),
			newAttribute("item.ratio", "a key that is also a path"),
			newAttribute("order.id", testCardNumber), newAttribute("no.checksum", "4111111111111112"),
			newAttribute("prompt", "Today is 2027-01-10 09:00. "+strings.Repeat("iVBORw0KGgoAAAANSUhEUg", 100_000)),
		},
	}
}

func TestAgentMasksCardNumbersBeforeItsSpoolAndChangesNothingElse(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := harness.Start(t, harness.Options{})
	start, node := cluster.WaitUntilTime(time.Now()), cluster.Nodes[0]
	postSpan := func(receiver *harness.Node, traceID string, span *tracepb.Span) harness.Answer {
		request := buildRequest(span)
		span.TraceId, span.Name = []byte(traceID), traceID
		body, err := proto.Marshal(request)
		require.NoError(t, err)
		answer := receiver.PostBody(body, "application/x-protobuf")
		require.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
		return answer
	}
	flags := []string{"--mask-exempt-keys=order.id", "--spool-directory=" + directory}
	offline := harness.StartAgent(t, append(flags, fmt.Sprint("--endpoint=127.0.0.1:", harness.ReservePorts(t, 1)))...)
	answer := postSpan(offline.Node, "through a spool.", buildCardSpan(testCardNumber))
	require.Equal(t, "true", answer.Header.Get("flowdedup-spooled"))
	require.InDelta(t, 1, offline.GetMetric("masked_values_total", `key="body"`), 0)
	offline.Kill()

	agent := harness.StartAgent(t, append(flags, "--endpoint="+node.OTLPGRPC, "--mask=none")...)
	postSpan(agent.Node, "without masking.", buildCardSpan(testCardNumber))
	postSpan(node, "direct, masked..", buildCardSpan(strings.Repeat("*", len(testCardNumber))))
	postSpan(node, "direct, unmasked", buildCardSpan(testCardNumber))
	agent.WaitForMetric(0, "spool_files")

	stored := map[string]string{}
	for _, record := range cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now())) {
		name := string(record.TraceID[:])
		stored[name] = strings.NewReplacer(name, "", record.TraceID.String(), "").Replace(string(record.Traces))
	}
	require.Len(t, stored, 4)
	require.Equal(t, 1, strings.Count(stored["through a spool."], testCardNumber))
	// A difference of the megabytes themselves would be unreadable.
	require.Zero(t, strings.Compare(stored["direct, masked.."], stored["through a spool."]))
	require.Zero(t, strings.Compare(stored["direct, unmasked"], stored["without masking."]))
}

func setLimitOnAllNodes(t *testing.T, cluster *harness.Cluster, limit api.ServiceLimit) {
	require.NoError(t, cluster.Nodes[0].Client.SetServiceLimit(t.Context(), limit))
	for _, node := range cluster.Nodes {
		_, err := node.Client.GetStats(t.Context()) // A read makes the node fetch the limit.
		require.NoError(t, err)
	}
}

func buildServiceTraces(firstNumber int, services ...string) ptrace.Traces {
	var spans []harness.Span
	for index, service := range services {
		number := firstNumber + index
		spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), Service: service, Name: fmt.Sprint(number)})
	}
	return harness.BuildTraces(spans...)
}

func TestAgentPassesOnLimitsAndItsSpoolKeepsLimitedServices(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	start, endpoint := cluster.WaitUntilTime(time.Now()), "--endpoint="+cluster.Nodes[0].OTLPGRPC
	for _, service := range []string{"batch", "flood"} {
		setLimitOnAllNodes(t, cluster, api.ServiceLimit{Service: service, Mode: "fixed", SpansPerSecond: new(0.0)})
	}
	agent := harness.StartAgent(t, endpoint, "--client-timeout=3s")
	answer := agent.PostJSON(buildServiceTraces(0, "batch"))
	require.Equal(t, http.StatusServiceUnavailable, answer.StatusCode)
	require.Contains(t, answer.Body, `service \"batch\" is limited`)
	require.Greater(t, agent.GetMetric("attempts_total", `"limited"`), 1.0)
	answer = agent.PostJSON(buildServiceTraces(1, "batch", "checkout"))
	require.Equal(t, http.StatusOK, answer.StatusCode)
	require.Regexp(t, `"rejectedSpans": *"1".*batch`, answer.Body)

	directory := "--spool-directory=" + t.TempDir()
	offline := harness.StartAgent(t, directory, fmt.Sprint("--endpoint=127.0.0.1:", harness.ReservePorts(t, 1)))
	require.Equal(t, http.StatusOK, offline.PostJSON(buildServiceTraces(3, "batch", "checkout", "flood")).StatusCode)
	offline.Stop()
	agent = harness.StartAgent(t, directory, endpoint)
	agent.WaitForMetric(2, "spool_files")
	require.Regexp(t, `(?s)SERVICE.*batch +1 .*flood +1 `, harness.RunCommand(t, "spool", "list", directory))
	require.Contains(t, harness.RunCommand(t, "spool", "drop", directory, "flood"), "Deleted 1 requests")
	agent.WaitForMetric(1, "spool_files")
	setLimitOnAllNodes(t, cluster, api.ServiceLimit{Service: "batch", Mode: "unlimited"})
	agent.WaitForMetric(0, "spool_files")

	var names []string
	for _, record := range cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now())) {
		names = append(names, record.RootService+" "+record.RootName)
	}
	require.ElementsMatch(t, []string{"checkout 2", "batch 3", "checkout 4"}, names)
}

func TestAgentLearnsNodesOverTLSAndOutlastsARefusedCredential(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	credentials, tokenFile := cluster.EnableTLS(), filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte("unknown"), 0o600))
	agent := harness.StartAgent(t, "--endpoint="+cluster.Nodes[0].OTLPGRPC, "--client-timeout=1s",
		"--tls-ca="+credentials+"/ingest/ca.crt", "--token-file="+tokenFile)
	harness.WaitUntil(t, func(ctx context.Context) error {
		if _, reason := agent.TryGet(ctx, "/readyz"); !strings.Contains(reason, "token") {
			return fmt.Errorf("the agent is not ready because of %q", reason)
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, agent.PostJSON(buildServiceTraces(0, "checkout")).StatusCode)
	require.NoError(t, os.Rename(credentials+"/ingest/token", tokenFile))
	agent.WaitForMetric(2, "connection")
	cluster.Nodes[0].Kill()
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := agent.TrySendTraces(ctx, buildServiceTraces(0, "checkout"))
		return err
	})
}
