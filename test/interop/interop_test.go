//go:build interop

// Package interop runs unmodified OpenTelemetry clients against a cluster. The tests build the Go programs that
// tools/go.mod pins and install the packages that js/package-lock.json pins, so they need Node.js and both registries.
package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m)) }

// runProgram runs argv in directory, with environment added to this process's, and requires exit code 0.
func runProgram(t *testing.T, directory string, environment []string, argv ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Dir = directory
	command.Env = append(command.Environ(), environment...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v\n%s", argv, output)
	return string(output)
}

// buildTool builds a package of the tools module and returns the path of the binary.
func buildTool(t *testing.T, packagePath string) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	runProgram(t, "tools", nil, "go", "build", "-o", binary, packagePath)
	return binary
}

// collectRecords calls send with a node of a new cluster. It returns the final records, and requires
// that every trace arrived whole.
func collectRecords(t *testing.T, send func(*harness.Node)) []*api.Record {
	t.Helper()
	cluster := harness.Start(t, harness.Options{Window: 5 * time.Second, Bucket: 10 * time.Second})
	start := cluster.WaitUntilTime(time.Now())
	send(cluster.Nodes[0])
	records := cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now()))
	require.NotEmpty(t, records)
	for _, record := range records {
		require.True(t, record.IsComplete)
	}
	require.Zero(t, cluster.GetStats().SpansLate)
	return records
}

func countOccurrences(records []*api.Record) (count int) {
	for _, record := range records {
		count += int(record.OccurrenceCount)
	}
	return count
}

func decodeSpans(t *testing.T, unmarshaler ptrace.Unmarshaler, data []byte) (spans []ptrace.Span) {
	t.Helper()
	traces, err := unmarshaler.UnmarshalTraces(data)
	require.NoError(t, err)
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				spans = append(spans, span)
			}
		}
	}
	return spans
}
