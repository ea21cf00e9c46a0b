//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/jaeger"
	"flowdedup/test/harness"
)

var isJaegerEnabled = flag.Bool("jaeger", false, "build Jaeger, which takes about 14 CPU-minutes, and export to it")

const jaegerModule, jaegerVersion = "github.com/jaegertracing/jaeger", "v1.75.0"

// jaegerConfig stores spans on disk before it acknowledges them. Its arguments are the data directory and the ports
// for OTLP/gRPC, HTTP queries and gRPC queries.
const jaegerConfig = `yaml:
extensions:
  jaeger_storage: {backends: {disk: {badger: {ephemeral: false, directories: {keys: "%[1]s", values: "%[1]s"}}}}}
  jaeger_query: {storage: {traces: disk}, http: {endpoint: "127.0.0.1:%[3]d"}, grpc: {endpoint: "127.0.0.1:%[4]d"}}
receivers: {otlp: {protocols: {grpc: {endpoint: "127.0.0.1:%[2]d"}}}}
exporters: {jaeger_storage_exporter: {trace_storage: disk}}
service:
  extensions: [jaeger_storage, jaeger_query]
  telemetry: {metrics: {level: none}}
  pipelines: {traces: {receivers: [otlp], exporters: [jaeger_storage_exporter]}}
`

func TestHotRODThroughCollectorToJaegerWithFailures(t *testing.T) {
	t.Parallel()
	if !*isJaegerEnabled {
		t.Skip("run with -jaeger")
	}
	binaries, port := buildJaeger(t), harness.ReservePorts(t, 8)
	jaegerArgv := []string{
		"/usr/bin/env", "OTEL_TRACES_SAMPLER=always_off", // Jaeger would otherwise send traces of itself.
		filepath.Join(binaries, "jaeger"), "--config", fmt.Sprintf(jaegerConfig, t.TempDir(), port, port+1, port+2),
	}
	backend := startServer(t, jaegerArgv...)
	cluster := harness.Start(t, harness.Options{Flags: []string{fmt.Sprint("--export-endpoint=grpc://127.0.0.1:", port)}})
	collectorAddress := fmt.Sprint("127.0.0.1:", port+3)
	startServer(t, buildTool(t, "./collector"), "--config",
		fmt.Sprintf(collectorConfig, collectorAddress, "otlp_grpc", cluster.Nodes[0].OTLPGRPC))
	requestRides := startHotROD(t, filepath.Join(binaries, "hotrod"), collectorAddress, port+4)

	start := time.Now()
	requestRides(3 * cluster.Bucket)
	require.NoError(t, backend.Kill())
	requestRides(2 * cluster.Bucket)
	cluster.Nodes[1].Kill()
	requestRides(2 * cluster.Bucket)
	startServer(t, jaegerArgv...)
	requestRides(2 * cluster.Bucket)

	records := cluster.ReadSealedRecords(start, time.Now().Add(cluster.Window))
	require.NotEmpty(t, records)
	spanCount := 0
	for _, record := range records {
		stored := readJaegerTrace(t, cluster.Nodes[0].API, record)
		exported := readJaegerTrace(t, fmt.Sprint("127.0.0.1:", port+1), record)
		requireEqualSpans(t, exported, stored)
		require.Subset(t, exported.Processes["p1"].Tags, []jaeger.Tag{
			{Key: "flowdedup.fingerprint", Type: "string", Value: record.Fingerprint.String()},
			{Key: "flowdedup.bucket", Type: "string", Value: api.FormatTime(record.Bucket)},
		})
		spanCount += record.SpanCount
	}
	t.Logf("Jaeger has all %d representatives (%d spans) of %d traces",
		len(records), spanCount, cluster.GetStats().TracesDecided)
}

// buildJaeger returns a directory with the binaries jaeger and hotrod.
func buildJaeger(t *testing.T) string {
	directory, server, hotrod := t.TempDir(), jaegerModule+"/cmd/jaeger", jaegerModule+"/examples/hotrod"
	runProgram(t, directory, nil, "go", "mod", "init", "jaegerbuild")
	runProgram(t, directory, nil, "go", "get", "-tool", server+"@"+jaegerVersion, hotrod+"@"+jaegerVersion)
	runProgram(t, directory, nil, "go", "build", "-o", directory, server, hotrod)
	return directory
}

// startServer runs argv until t ends, and logs the end of its output if t has failed.
func startServer(t *testing.T, argv ...string) *localcluster.Process {
	logFile := filepath.Join(t.TempDir(), "server.log")
	process, err := localcluster.StartProcess(argv, logFile)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := process.Stop(); t.Failed() {
			t.Log(argv, err, localcluster.ReadLogTail(logFile, 10))
		}
	})
	return process
}

// startHotROD uses four ports. Its result orders rides, some for an unknown customer, for a duration.
func startHotROD(t *testing.T, binary, collectorAddress string, firstPort int) func(time.Duration) {
	argv := []string{
		"/usr/bin/env", "OTEL_EXPORTER_OTLP_ENDPOINT=http://" + collectorAddress, "OTEL_BSP_SCHEDULE_DELAY=200",
		binary, "all",
	}
	for index, service := range []string{"frontend", "customer", "driver", "route"} {
		argv = append(argv, "--"+service+"-service-hostname=127.0.0.1",
			"--"+service+"-service-port="+strconv.Itoa(firstPort+index))
	}
	startServer(t, argv...)
	return func(duration time.Duration) {
		for index, end := 0, time.Now().Add(duration); time.Now().Before(end); index++ {
			url := fmt.Sprintf("http://127.0.0.1:%d/dispatch?customer=%d", firstPort, []int{123, 392, 1}[index%3])
			harness.WaitUntil(t, func(context.Context) error {
				response, err := http.Get(url)
				if err != nil {
					return err
				}
				return response.Body.Close()
			})
		}
	}
}

// readJaegerTrace waits until the Jaeger API at address has every span of record's representative.
func readJaegerTrace(t *testing.T, address string, record *api.Record) jaeger.Trace {
	var body jaeger.Response[jaeger.Trace]
	harness.WaitUntil(t, func(context.Context) error {
		response, err := http.Get("http://" + address + "/api/traces/" + record.TraceID.String())
		if err != nil {
			return err
		}
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&body)
		if len(body.Data) == 0 || len(body.Data[0].Spans) < record.SpanCount {
			return fmt.Errorf("%s lacks spans of trace %s: HTTP status %d", address, record.TraceID, response.StatusCode)
		}
		return err
	})
	return body.Data[0]
}

// requireEqualSpans also makes Jaeger the oracle of the conversion that flowdedup serves to Grafana.
func requireEqualSpans(t *testing.T, expected, actual jaeger.Trace) {
	require.Len(t, actual.Spans, len(expected.Spans))
	expectedSpans := map[string]jaeger.Span{}
	for _, span := range expected.Spans {
		expectedSpans[span.SpanID] = span
	}
	for _, span := range actual.Spans {
		other := expectedSpans[span.SpanID]
		require.ElementsMatch(t, other.Tags, span.Tags)
		require.Equal(t, expected.Processes[other.ProcessID].ServiceName, actual.Processes[span.ProcessID].ServiceName)
		require.Len(t, span.Logs, len(other.Logs))
		for index := range span.Logs {
			require.ElementsMatch(t, other.Logs[index].Fields, span.Logs[index].Fields)
		}
		span.Tags, span.ProcessID, span.Logs = other.Tags, other.ProcessID, other.Logs
		require.Equal(t, other, span)
	}
}
