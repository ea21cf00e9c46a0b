//go:build interop

package interop

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.yaml.in/yaml/v4"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// startAgentOf returns an agent that has learned the cluster of node.
func startAgentOf(t *testing.T, node *harness.Node) *harness.Agent {
	agent := harness.StartAgent(t, "--endpoint="+node.OTLPGRPC)
	agent.WaitForMetric(2, "connection")
	return agent
}

// Retries are off, so the agent alone must hide the paused node.
func TestGoSDKThroughAnAgentDoesNotNoticeAPausedNode(t *testing.T) {
	t.Parallel()
	for protocol, newClient := range map[string]func(*harness.Agent) otlptrace.Client{
		"grpc": func(agent *harness.Agent) otlptrace.Client {
			return otlptracegrpc.NewClient(otlptracegrpc.WithEndpoint(agent.OTLPGRPC), otlptracegrpc.WithInsecure(),
				otlptracegrpc.WithRetry(otlptracegrpc.RetryConfig{}))
		},
		"http": func(agent *harness.Agent) otlptrace.Client {
			return otlptracehttp.NewClient(otlptracehttp.WithEndpoint(agent.OTLPHTTP), otlptracehttp.WithInsecure(),
				otlptracehttp.WithRetry(otlptracehttp.RetryConfig{}), otlptracehttp.WithCompression(otlptracehttp.GzipCompression))
		},
	} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			const batchCount, batchSize = 20, 50
			cluster := harness.Start(t, harness.Options{Window: 10 * time.Second, Bucket: 10 * time.Second})
			start, agent := cluster.WaitUntilTime(time.Now()), startAgentOf(t, cluster.Nodes[0])
			exporter, err := otlptrace.New(t.Context(), newClient(agent))
			require.NoError(t, err)
			provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter))
			var paused *harness.Node
			for batch := range batchCount {
				if batch == batchCount/2 {
					paused = agent.FindPrimary(cluster)
					paused.Pause()
				}
				for range batchSize {
					_, span := provider.Tracer("test").Start(t.Context(), "charge")
					span.SetAttributes(attribute.String("note", "card 4111 1111 1111 1111"), attribute.Int("pan", 378282246310005))
					span.End()
				}
				require.NoError(t, provider.ForceFlush(t.Context()))
			}
			require.NoError(t, provider.Shutdown(t.Context()))
			paused.Resume()
			paused.WaitUntilReady()
			records := cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now()))
			require.Equal(t, batchCount*batchSize, countOccurrences(records))
			require.Contains(t, string(records[0].Traces), "card **** **** **** ****")
			require.NotContains(t, string(records[0].Traces), "378282246310005")
		})
	}
}

func TestCollectorExamplePassesOnTheClustersAnswer(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	credentials, node, port := cluster.EnableTLS(), cluster.Nodes[0], harness.ReservePorts(t, 2)
	require.NoError(t, node.Client.SetServiceLimit(t.Context(),
		api.ServiceLimit{Service: "batch", Mode: "fixed", SpansPerSecond: new(0.0)}))
	start, address := cluster.WaitUntilTime(time.Now()), fmt.Sprint("127.0.0.1:", port+1)
	collector, err := localcluster.StartProcess([]string{
		"/usr/bin/env", "FLOWDEDUP_ENDPOINT=" + node.OTLPGRPC, "FLOWDEDUP_CREDENTIALS=" + credentials + "/ingest",
		fmt.Sprint("OTLP_GRPC_ADDRESS=127.0.0.1:", port), "OTLP_HTTP_ADDRESS=" + address,
		buildTool(t, "./collector"), "--config=" + repositoryRoot + "/deploy/collector/agent.yaml",
		"--set=service.telemetry.metrics.level=none",
	}, filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer func() { require.NoError(t, collector.Stop()) }()
	postSpan := func(service string) (statusCode int) {
		body := fmt.Sprintf(`{"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},
			"scopeSpans":[{"spans":[{"traceId":"%032x","spanId":"0102030405060708","name":"pay 4111111111111111"}]}]}]}`,
			service, len(service))
		harness.WaitUntil(t, func(context.Context) error {
			response, err := http.Post("http://"+address+"/v1/traces", "application/json", strings.NewReader(body))
			if err != nil {
				return err
			}
			statusCode = response.StatusCode
			return response.Body.Close()
		})
		return statusCode
	}
	require.Equal(t, []int{http.StatusServiceUnavailable, http.StatusOK}, []int{postSpan("batch"), postSpan("checkout")})
	records := cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now()))
	require.Len(t, records, 1)
	require.Equal(t, "pay ****************", records[0].RootName)
	node.Stop()
	require.Equal(t, http.StatusServiceUnavailable, postSpan("checkout"))
}

// requireValidAgentOptions requires that agent accepts configFile, and fails only on an empty credential directory.
func requireValidAgentOptions(t *testing.T, configFile string) {
	directory := t.TempDir()
	result := harness.TryCommand(t, "agent", "--credentials", directory, "--config", configFile)
	require.Contains(t, result.Stderr, directory+"/ca.crt: no such file")
}

func TestSystemdAgentConfiguration(t *testing.T) {
	t.Parallel()
	requireValidAgentOptions(t, repositoryRoot+"/deploy/systemd/agent.yaml")
}

func TestHelmChartAgent(t *testing.T) {
	t.Parallel()
	const chart = repositoryRoot + "/deploy/helm/flowdedup"
	const values = "--set=image=flowdedup:1,credentialsSecret=node,adminSecret=admin," +
		"agent.enabled=true,agent.credentialsSecret=ingest"
	for _, spool := range []string{"", "/var/lib/spool"} {
		runProgram(t, "", nil, "helm", "lint", "--strict", chart, values+",agent.spoolHostPath="+spool)
		output, err := exec.Command("helm", "template", chart, values+",agent.spoolHostPath="+spool,
			"--show-only=templates/agent.yaml").Output()
		require.NoError(t, err)
		var configMap struct{ Data map[string]string }
		require.NoError(t, yaml.NewDecoder(strings.NewReader(string(output))).Decode(&configMap))
		requireValidAgentOptions(t, writeTemporaryFile(t, []byte(configMap.Data["agent.yaml"])))
		require.Equal(t, spool != "", strings.Contains(configMap.Data["agent.yaml"], "spool-directory"))
		require.Contains(t, string(output), "internalTrafficPolicy: Local")
	}
}
