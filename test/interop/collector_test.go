//go:build interop

package interop

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/test/harness"
)

// collectorConfig leaves the batch processor (8,192 spans) and the exporter (gzip, queue, retries) at their defaults.
// Its arguments are the receiver's address, the exporter's name and the exporter's endpoint.
const collectorConfig = `yaml:
receivers: {otlp: {protocols: {http: {endpoint: "%[1]s"}}}}
processors: {batch: {}}
exporters: {%[2]s: {endpoint: "http://%[3]s", tls: {insecure: true}}}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {traces: {receivers: [otlp], processors: [batch], exporters: [%[2]s]}}
`

const collectorBatchSize = 8192

func TestCollector(t *testing.T) {
	t.Parallel()
	binary := buildTool(t, "./collector")
	workload, err := loadgen.NewWorkload(loadgen.Config{Rate: 1000, Flows: 300})
	require.NoError(t, err)
	for _, exporter := range []string{"otlp_grpc", "otlp_http"} {
		t.Run(exporter, func(t *testing.T) {
			t.Parallel()
			var traceCount int
			records := collectRecords(t, func(node *harness.Node) {
				endpoint := map[string]string{"otlp_grpc": node.OTLPGRPC, "otlp_http": node.OTLPHTTP}[exporter]
				address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t, 1))
				argv := []string{binary, "--config", fmt.Sprintf(collectorConfig, address, exporter, endpoint)}
				logFile := filepath.Join(t.TempDir(), "collector.log")
				collector, err := localcluster.StartProcess(argv, logFile)
				require.NoError(t, err)
				// The Collector drains its queue when it stops.
				defer func() { require.NoError(t, collector.Stop(), localcluster.ReadLogTail(logFile, 20)) }()
				traceCount = sendFullBatches(t, workload, address)
			})
			require.Equal(t, traceCount, countOccurrences(records))
			for _, record := range records {
				trace, isGenerated := workload.FindTrace(record.TraceID)
				require.True(t, isGenerated)
				require.ElementsMatch(t, decodeSpans(t, &ptrace.ProtoUnmarshaler{}, workload.EncodeTrace(trace)),
					decodeSpans(t, &ptrace.JSONUnmarshaler{}, record.Traces))
			}
		})
	}
}

// sendFullBatches sends three requests that each fill a batch to the Collector at address. It returns the trace count.
func sendFullBatches(t *testing.T, workload *loadgen.Workload, address string) int {
	var nextTrace loadgen.TraceNumber
	for range 3 {
		var body []byte // Concatenated protobuf messages are one message.
		for spanCount := 0; spanCount < collectorBatchSize; nextTrace++ {
			trace := workload.EncodeTrace(nextTrace)
			spanCount += len(decodeSpans(t, &ptrace.ProtoUnmarshaler{}, trace))
			body = append(body, trace...)
		}
		harness.WaitUntil(t, func(context.Context) error {
			response, err := http.Post("http://"+address+"/v1/traces", "application/x-protobuf", bytes.NewReader(body))
			if err != nil {
				return err // The Collector is not listening yet.
			}
			require.Equal(t, http.StatusOK, response.StatusCode)
			return response.Body.Close()
		})
	}
	return int(nextTrace)
}
