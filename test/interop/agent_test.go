//go:build interop

package interop

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// agentFixture is a cluster with an agent that exports to node.
type agentFixture struct {
	*harness.Cluster
	t           *testing.T
	node        *harness.Node
	agent       *localcluster.Process
	port        int
	credentials string
	argv        []string
	logFile     string
}

func startAgentFixture(t *testing.T, flags ...string) *agentFixture {
	cluster := harness.Start(t, harness.Options{})
	return startClusterAgent(t, cluster, cluster.EnableTLS(), flags...)
}

func startClusterAgent(t *testing.T, cluster *harness.Cluster, credentials string, flags ...string) *agentFixture {
	binary, port := buildTool(t, "./collector"), harness.ReservePorts(t, 2)
	f := &agentFixture{Cluster: cluster, t: t, node: cluster.Nodes[2], port: port, credentials: credentials}
	f.argv = []string{
		"/usr/bin/env", "FLOWDEDUP_ENDPOINT=" + f.node.OTLPGRPC, "FLOWDEDUP_CREDENTIALS=" + f.credentials + "/ingest",
		fmt.Sprint("OTLP_GRPC_ADDRESS=127.0.0.1:", port), fmt.Sprint("OTLP_HTTP_ADDRESS=127.0.0.1:", port+1),
		"QUEUE_DIRECTORY=" + t.TempDir(),
		binary, "--config=" + repositoryRoot + "/deploy/collector/agent.yaml", "--set=service.telemetry.metrics.level=none",
	}
	f.argv = append(f.argv, flags...)
	f.startAgent()
	return f
}

func (f *agentFixture) startAgent() {
	f.logFile = filepath.Join(f.t.TempDir(), "agent.log")
	agent, err := localcluster.StartProcess(f.argv, f.logFile)
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		_ = agent.Kill() // It may have exited.
		f.t.Log(agent.DescribeExit())
	})
	f.agent = agent
}

func (f *agentFixture) sendRequests(requests ...ptrace.Traces) {
	var file []byte
	for _, request := range requests {
		line, err := new(ptrace.JSONMarshaler).MarshalTraces(request)
		require.NoError(f.t, err)
		file = append(append(file, line...), '\n')
	}
	harness.RunCommand(f.t, "send", fmt.Sprint("--endpoint=127.0.0.1:", f.port), fmt.Sprint("--timeout=", harness.Timeout),
		writeTemporaryFile(f.t, file))
}

// sendTraces sends one request for each trace number from first to before end.
func (f *agentFixture) sendTraces(service string, first, end int) {
	var requests []ptrace.Traces
	for number := first; number < end; number++ {
		requests = append(requests,
			harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(number), Service: service, Name: fmt.Sprint(number)}))
	}
	f.sendRequests(requests...)
}

func (f *agentFixture) waitForDecidedTraces(expected int) {
	harness.WaitUntil(f.t, func(context.Context) error {
		if count := f.GetStats().TracesDecided; int(count) != expected {
			return fmt.Errorf("%d traces are decided, expected %d", count, expected)
		}
		return nil
	})
}

func (f *agentFixture) waitForText(expected string, readText func(context.Context) string) {
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		if !strings.Contains(readText(ctx), expected) {
			return fmt.Errorf("the text %q is missing", expected)
		}
		return nil
	})
}

func TestCollectorAgentKeepsItsQueueWhileItsCredentialIsUnknown(t *testing.T) {
	t.Parallel()
	f := startAgentFixture(t)
	f.sendTraces("checkout", 0, 1)
	f.waitForDecidedTraces(1)
	path := f.credentials + "/node/clients.yaml"
	clients, err := os.ReadFile(path)
	require.NoError(t, err)
	renamed := strings.Replace(string(clients), "common_name: ingest", "common_name: other", 1)
	require.NotEqual(t, string(clients), renamed)
	require.NoError(t, os.WriteFile(path, []byte(renamed), 0o600))
	traceCount := 1
	f.waitForText(`flowdedup_denied_requests_total{right="ingest"}`, func(ctx context.Context) string {
		f.sendTraces("checkout", traceCount, traceCount+1)
		traceCount++
		_, metrics := f.node.TryGet(ctx, "/metrics")
		return metrics
	})
	require.NoError(t, os.WriteFile(path, clients, 0o600))
	f.waitForDecidedTraces(traceCount)
}

func TestLimitedServiceDoesNotBlockTheCollectorAgent(t *testing.T) {
	t.Parallel()
	f := startAgentFixture(t)
	require.NoError(t, f.node.Client.SetServiceLimit(t.Context(),
		api.ServiceLimit{Service: "batch", Mode: "fixed", SpansPerSecond: new(0.0)}))
	// A read makes the node fetch the limit.
	_, err := f.node.Client.GetStats(t.Context())
	require.NoError(t, err)
	f.sendTraces("batch", 0, 50)
	f.sendTraces("checkout", 50, 55)
	f.waitForDecidedTraces(5)
}

func TestCollectorAgentLeavesASilentNodeBeforeItsRequestTimesOut(t *testing.T) {
	t.Parallel()
	f := startAgentFixture(t)
	f.sendTraces("checkout", 0, 1)
	f.waitForDecidedTraces(1)
	f.node.Pause()
	f.sendTraces("checkout", 1, 2)
	readLog := func(context.Context) string { return localcluster.ReadLogTail(f.logFile, 100) }
	f.waitForText("keepalive ping failed", readLog)
	require.NotContains(t, readLog(t.Context()), "DeadlineExceeded")
	f.node.Resume()
	f.waitForDecidedTraces(2)
}

func TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse(t *testing.T) {
	t.Parallel()
	expected := map[string]string{
		"2499 5000 3000 4111 1111 1111 1111": "****", "4111 1111 1111 1111 3782 822463 10005": "****",
		"45000000 41111111 11111111": "****", "4500 123456 4111 1111 1111 1111": "****",
	}
	for _, template := range []string{
		"#", "card_#", "card#", "cc#", "cache:#_token", "PAN#", "#exp", "%3Fpan%3D#", "pan%253D#", "%22#%22", `\n#`,
		`pan\u003d#`, "B#^DOE", "#D29122010000", "cards.#.json", "v1.#", "#.0", "#,#,#", "#_x_#x#",
		`0200\x1c#`, `\f#`, `\u2028#`,
	} {
		for _, card := range []string{
			"4111111111111111", "378282246310005", "4111+1111+1111+1111", "4111%201111%201111%201111", "4222 2222 2222 2",
			"3056 9309 0259 04", "3782 8224 6310 005", "3782-822463-10005", "6011_0009_9013_9424", "4222 222 222 222",
			"620550 0000000000004", "4222 2222 22222", "41111111 11111111", "3782 82246 310005", "3782 8224631 0005",
		} {
			expected[strings.ReplaceAll(template, "#", card)] = strings.ReplaceAll(template, "#", "****")
		}
	}
	for _, text := range []string{
		"took 13.436424411240122 s", "1767225600000000000", "41111111111111111111", "0af7c4111111111111111bd3e8f0a1c2",
		"ab124111-4111-4111-8111-1a2b3c4d5e6f", "3f2b8c1d-4123-4234-8123-123456789012",
	} {
		expected[text] = text
	}
	numbers := map[string]any{"sum": 0.30000000000000004, "array": []any{0.30000000000000004, -13.436424411240122}}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 100 {
		numbers[fmt.Sprint("ratio.", index)] = 100 * random.Float64()
	}
	requests := []ptrace.Traces{
		harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(0), Name: "numbers", Attributes: numbers}),
	}
	textsByService := map[string]string{}
	for text := range expected {
		service := fmt.Sprint("service-", len(requests))
		traces := harness.BuildTraces(harness.Span{
			Trace: harness.NewTraceID(len(requests)), Service: service, Name: text, Attributes: map[string]any{"text": text},
		})
		span := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0)
		span.Status().SetMessage(text)
		span.Events().AppendEmpty().SetName(text)
		requests, textsByService[service] = append(requests, traces), text
	}

	f := startAgentFixture(t)
	start := f.WaitUntilTime(time.Now())
	f.sendRequests(requests...)
	f.waitForDecidedTraces(len(requests))
	records := f.ReadSealedRecords(start, time.Now())
	require.Len(t, records, len(requests))
	for _, record := range records {
		span := decodeSpans(t, new(ptrace.JSONUnmarshaler), record.Traces)[0]
		text, isText := textsByService[record.RootService]
		if !isText {
			assert.Equal(t, numbers, span.Attributes().AsRaw())
			continue
		}
		masked := expected[text]
		assert.Equal(t, []any{masked, masked, masked, masked},
			[]any{span.Name(), span.Attributes().AsRaw()["text"], span.Status().Message(), span.Events().At(0).Name()}, text)
	}
}

func TestCollectorAgentMasksCardNumbers(t *testing.T) {
	t.Parallel()
	f := startAgentFixture(t)
	const card, timestamp, order = "4111111111111111", "1767225600000", "41111111-1111-4111-a111-111111111111"
	attributes := map[string]any{
		"url.full": "https://shop/pay?pan=" + card + "&time=" + timestamp, "spaced": "5555 5555 5555 4444",
		"number": 378282246310005, "nested": []any{map[string]any{"pan": "2223-0031-2200-3222"}},
		"order": order, "count": 12, "ratio": math.NaN(), "ratios": []any{math.Inf(1)}, "empty": nil,
	}
	traces := harness.BuildTraces(
		harness.Span{Trace: harness.NewTraceID(1), Name: "GET /cards/" + card, Attributes: attributes})
	resource := traces.ResourceSpans().At(0)
	resource.Resource().Attributes().PutStr("process.command_line", "pay "+card)
	span := resource.ScopeSpans().At(0).Spans().At(0)
	span.Status().SetMessage("declined: " + card)
	event := span.Events().AppendEmpty()
	event.SetName("charge " + card)
	event.Attributes().PutStr("exception.message", "invalid card "+card)

	start := f.WaitUntilTime(time.Now())
	f.sendRequests(traces)
	f.waitForDecidedTraces(1)
	records := f.ReadSealedRecords(start, time.Now())
	require.Len(t, records, 1)
	stored := string(records[0].Traces)
	require.NotRegexp(t, card+"|5555 4444|378282246310005|2200-3222", stored)
	require.Equal(t, 9, strings.Count(stored, "****"), stored)
	for _, unchanged := range []string{timestamp, order, `"intValue":"12"`} {
		require.Contains(t, stored, unchanged)
	}
}

func TestCollectorAgentKeepsItsQueueAcrossACrash(t *testing.T) {
	t.Parallel()
	const traceCount = 50
	f := startAgentFixture(t)
	f.node.Stop()
	f.sendTraces("checkout", 0, traceCount)
	require.NoError(t, f.agent.Kill())
	<-f.agent.Done()
	f.node.Restart()
	start := f.WaitUntilTime(time.Now())
	f.startAgent()
	f.waitForDecidedTraces(traceCount)
	require.Len(t, f.ReadSealedRecords(start, time.Now()), traceCount)
}

func TestTwoCollectorAgentsNeedOnlyTheirOwnOTLPPortsAndQueues(t *testing.T) {
	t.Parallel()
	first := startAgentFixture(t)
	first.sendTraces("checkout", 0, 1)
	startClusterAgent(t, first.Cluster, first.credentials).sendTraces("checkout", 1, 2)
	first.waitForDecidedTraces(2)
}

// slowTraceServer stands for a pipeline that takes longer than the 30 s of an HTTP server's default write_timeout.
type slowTraceServer struct {
	collectorpb.UnimplementedTraceServiceServer
}

func (slowTraceServer) Export(
	ctx context.Context, _ *collectorpb.ExportTraceServiceRequest,
) (*collectorpb.ExportTraceServiceResponse, error) {
	return new(collectorpb.ExportTraceServiceResponse), host.Sleep(ctx, 35*time.Second)
}

func TestCollectorAgentAnswersAnHTTPRequestAfterSlowProcessing(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t, 1)))
	require.NoError(t, err)
	server := grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(server, slowTraceServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	f := startAgentFixture(t, "--set=exporters.otlp_grpc/slow.endpoint="+listener.Addr().String(),
		"--set=exporters.otlp_grpc/slow.tls.insecure=true", "--set=exporters.otlp_grpc/slow.timeout=0s",
		"--set=exporters.otlp_grpc/slow.sending_queue.enabled=false", "--set=exporters.otlp_grpc/slow.compression=none",
		"--set=service.pipelines.traces.exporters=[otlp_grpc/slow]")
	require.Equal(t, http.StatusOK, f.postJSON(harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1)})))
}

// postJSON returns the status code of an OTLP/HTTP request. The Collector decodes JSON of any depth.
func (f *agentFixture) postJSON(traces ptrace.Traces) (statusCode int) {
	body, err := new(ptrace.JSONMarshaler).MarshalTraces(traces)
	require.NoError(f.t, err)
	harness.WaitUntil(f.t, func(context.Context) error {
		url := fmt.Sprintf("http://127.0.0.1:%d/v1/traces", f.port+1)
		response, err := http.Post(url, "application/json", bytes.NewReader(body))
		if err != nil {
			return err
		}
		statusCode = response.StatusCode
		return response.Body.Close()
	})
	return statusCode
}

func nestInMaps(value any, depth int) any {
	for range depth {
		value = map[string]any{"a": value}
	}
	return value
}

// attributeCase has the attributes that an agent receives, and those that the cluster must store.
type attributeCase struct{ sent, expected map[string]any }

// checkStoredAttributes sends each case as the attributes of a resource, a scope, a span and an event.
func checkStoredAttributes(t *testing.T, cases map[string]attributeCase) {
	listAttributes := func(traces ptrace.Traces) []pcommon.Map {
		resource := traces.ResourceSpans().At(0)
		scope := resource.ScopeSpans().At(0)
		span := scope.Spans().At(0)
		return []pcommon.Map{
			resource.Resource().Attributes(), scope.Scope().Attributes(), span.Attributes(), span.Events().At(0).Attributes(),
		}
	}
	f := startAgentFixture(t)
	start := f.WaitUntilTime(time.Now())
	for number, name := range slices.Sorted(maps.Keys(cases)) {
		traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(number), Name: name})
		traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Events().AppendEmpty()
		for _, attributes := range listAttributes(traces) {
			require.NoError(t, attributes.FromRaw(cases[name].sent))
		}
		require.Equal(t, http.StatusOK, f.postJSON(traces), name)
	}
	f.waitForDecidedTraces(len(cases))
	records := f.ReadSealedRecords(start, time.Now())
	require.Len(t, records, len(cases))
	for _, record := range records {
		traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(record.Traces)
		require.NoError(t, err)
		name := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Name()
		for index, attributes := range listAttributes(traces) {
			assert.Equal(t, cases[name].expected, attributes.AsRaw(), "%s, attribute map %d", name, index)
		}
	}
}

func TestCollectorAgentRewritesOnlyCollectionsThatItCannotQueueOrMask(t *testing.T) {
	t.Parallel()
	infinity := math.Inf(1) // Like NaN, it has no JSON encoding, but it equals itself.
	withinLimit := map[string]any{"body": nestInMaps(nil, 30), "text": `\"` + strings.Repeat("[{", 40), "empty": ""}
	withoutCard := map[string]any{"ratios": []any{infinity, 0.30000000000000004}, "body": nestInMaps("leaf", 10)}
	checkStoredAttributes(t, map[string]attributeCase{
		"within the limit": {withinLimit, withinLimit},
		"without a card":   {withoutCard, withoutCard},
		"too deep": {
			map[string]any{"body": nestInMaps(1, 31), "count": 12},
			map[string]any{"body": strings.Repeat(`{"a":`, 31) + "1" + strings.Repeat("}", 31), "count": int64(12)},
		},
		"too deep beside a key that is also a path": {
			map[string]any{"body": nestInMaps(1, 31), "a.b": 1, "a": map[string]any{"b": 2}, "c.0": []any{3}, "c": []any{4}},
			map[string]any{
				"body": strings.Repeat(`{"a":`, 31) + "1" + strings.Repeat("}", 31),
				"a.b":  int64(1), "a": `{"b":2}`, "c.0": "[3]", "c": "[4]",
			},
		},
		"too deep without JSON": {
			map[string]any{"body": nestInMaps(infinity, 40)}, map[string]any{"body" + strings.Repeat(".a", 40): infinity},
		},
		"too deep beside an infinity": {
			map[string]any{"body": nestInMaps("leaf", 40), "ratio": infinity},
			map[string]any{"body" + strings.Repeat(".a", 40): "leaf", "ratio": infinity},
		},
		"card without JSON": {
			map[string]any{"values": []any{"4111111111111111", infinity, map[string]any{"pan": 378282246310005}}},
			map[string]any{"values.0": "****", "values.1": infinity, "values.2.pan": "****"},
		},
	})
}

func TestCollectorAgentAcknowledgesOnlyNestingThatItDelivers(t *testing.T) {
	t.Parallel()
	f := startAgentFixture(t)
	f.sendTraces("checkout", 0, 1)
	acknowledgedCount := 1
	// An array adds two protobuf messages and a map three, so this covers every depth around the decoder's limit of 100.
	for number := range 60 {
		value := any("leaf")
		if number%2 == 1 {
			value = map[string]any{"key": value}
		}
		for range 40 + number/2 {
			value = []any{value}
		}
		span := harness.Span{Trace: harness.NewTraceID(1 + number), Name: "nested", Attributes: map[string]any{"body": value}}
		if f.postJSON(harness.BuildTraces(span)) == http.StatusOK {
			acknowledgedCount++
		}
	}
	require.Greater(t, acknowledgedCount, 10)
	f.waitForDecidedTraces(acknowledgedCount)
}

func TestCollectorAgentAcknowledgesOnlyGRPCNestingThatItDelivers(t *testing.T) {
	t.Parallel()
	f := startAgentFixture(t)
	f.sendTraces("checkout", 0, 1)
	connection, err := grpc.NewClient(fmt.Sprint("127.0.0.1:", f.port),
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	// The Collector encodes an absent value as an empty message, which adds a level.
	acknowledgedCount, attributes := 1, []*commonpb.KeyValue{{Key: "absent"}}
	for number := range 40 {
		value := &commonpb.AnyValue_KvlistValue{KvlistValue: &commonpb.KeyValueList{Values: attributes}}
		attributes = []*commonpb.KeyValue{{Key: "child", Value: &commonpb.AnyValue{Value: value}}}
		id := bytes.Repeat([]byte{byte(1 + number)}, 16)
		scopes := []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{{TraceId: id, SpanId: id[:8], Attributes: attributes}}}}
		request := &collectorpb.ExportTraceServiceRequest{ResourceSpans: []*tracepb.ResourceSpans{{ScopeSpans: scopes}}}
		if _, err := collectorpb.NewTraceServiceClient(connection).Export(t.Context(), request); err == nil {
			acknowledgedCount++
		}
	}
	require.Greater(t, acknowledgedCount, 30)
	f.waitForDecidedTraces(acknowledgedCount)
}

func TestCollectorAgentMasksCardNumbersInKeysAndArrays(t *testing.T) {
	t.Parallel()
	const card = "4111111111111111"
	f := startAgentFixture(t)
	start := f.WaitUntilTime(time.Now())
	f.sendRequests(harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1), Attributes: map[string]any{
		"attempts." + card: 1, "keys": []any{"transfer_" + card + "_" + card}, "lines": []any{"\f" + card, "\u2028" + card},
	}}))
	f.waitForDecidedTraces(1)
	records := f.ReadSealedRecords(start, time.Now())
	require.Len(t, records, 1)
	require.NotContains(t, string(records[0].Traces), card)
	require.Contains(t, string(records[0].Traces), "attempts.****")
}
