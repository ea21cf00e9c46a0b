//go:build interop

package interop

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

// fileCollectorConfig takes the path of a dump and the exporter's endpoint.
const fileCollectorConfig = `yaml:
receivers: {otlpjsonfile: {include: ["%s"], start_at: beginning}}
exporters: {otlp_grpc: {endpoint: "%s", tls: {insecure: true}}}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {traces: {receivers: [otlpjsonfile], exporters: [otlp_grpc]}}
`

func TestCollectorReadsDumpOfTraceAboveItsLineLimit(t *testing.T) {
	t.Parallel()
	const spanCount = 20_000
	binary, cluster := buildTool(t, "./collector"), harness.Start(t, harness.Options{})
	var spans []harness.Span
	for parent := range uint64(spanCount) {
		spans = append(spans, harness.Span{Trace: harness.NewTraceID(1), ID: parent + 1, Parent: parent, Name: markupName})
	}
	node := cluster.Nodes[0]
	cluster.WaitUntilSealed(node.SendSpans(spans...))
	path := filepath.Join(t.TempDir(), "dump.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(harness.RunCommand(t, "dump", "--api", node.API)), 0o600))

	startServer(t, binary, "--config", fmt.Sprintf(fileCollectorConfig, path, node.OTLPGRPC))
	harness.WaitUntil(t, func(context.Context) error {
		if count := cluster.GetStats().SpansAccepted - spanCount; count != spanCount {
			return fmt.Errorf("the Collector has sent %d spans, expected %d", count, spanCount)
		}
		return nil
	})
}
