//go:build long

package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/test/harness"
)

func TestSendFailsIfContentIsNotSaved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	line, err := new(ptrace.JSONMarshaler).MarshalTraces(
		harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1), Name: "pay"}))
	require.NoError(t, err)
	path, misspelled := t.TempDir()+"/traces.jsonl", strings.Replace(string(line), "scopeSpans", "ScopeSpans", 1)
	require.NoError(t, os.WriteFile(path, append(line, "\n"+misspelled...), 0o600))
	result := harness.TryCommand(t, "send", "--endpoint", cluster.Nodes[0].OTLPGRPC, path)
	require.NotZero(t, result.ExitCode)
	require.Regexp(t, `line 2: .*ScopeSpans.*not saved`, result.Stderr)
}
