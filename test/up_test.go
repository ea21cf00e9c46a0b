//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func requireCommandFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	result := harness.TryCommand(t, arguments...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, expectedMessage)
}

func TestUpResumesItsDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Flags: []string{"--tag-keys", ""}})
	span := harness.Span{Trace: harness.NewTraceID(1), Name: "undecided at shutdown"}
	arrival := cluster.AddNode().SendSpans(span)
	cluster.Restart()

	records := cluster.ReadSealedRecords(arrival, arrival)
	require.Len(t, records, 1)
	require.Equal(t, span.Trace, records[0].TraceID)
	config, err := cluster.Nodes[3].Client.GetConfig(t.Context())
	require.NoError(t, err)
	require.Empty(t, config.TagKeys)
}

func TestUpResumesWithoutARemovedNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	added, removed := cluster.AddNode(), cluster.Nodes[0].ID
	harness.RunCommand(t, "node", "drain", "--api", added.API, string(removed))
	harness.RunCommand(t, "node", "remove", "--api", added.API, string(removed))
	cluster.Restart()

	require.Len(t, cluster.Nodes, 3)
	require.NotEqual(t, removed, cluster.Nodes[0].ID)
	arrival := cluster.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "after the restart"})
	require.Len(t, cluster.ReadSealedRecords(arrival, arrival), 1)
}

func TestUpGrowsAfterAllFoundersWereRemoved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for range 3 {
		cluster.AddNode()
	}
	for _, command := range []string{"drain", "remove"} {
		harness.RunCommand(t, "node", command, "--api", cluster.Nodes[3].API, "node-0", "node-1", "node-2")
	}
	cluster.Restart() // The founders record their removal, so they answer no call after their next start.
	cluster.RestartWithNodeCount(7)

	require.Len(t, cluster.Nodes, 4)
	arrival := cluster.Nodes[3].SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "sent to the added node"})
	require.Len(t, cluster.ReadSealedRecords(arrival, arrival), 1)
}

func TestStartRefusesConflicts(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[0]
	requireServeFailure := func(expectedMessage string, flags ...string) {
		requireCommandFailure(t, expectedMessage, slices.Concat(node.Argv[1:], flags)...)
	}
	_, port, _ := strings.Cut(node.OTLPGRPC, ":")
	requireCommandFailure(t, "another cluster", "up", "--base-port", port, "--data-dir", filepath.Dir(node.DataDirectory))
	requireCommandFailure(t, "--base-port", "up", "--base-port", port, "--data-dir", t.TempDir())
	requireCommandFailure(t, "at least 3", "up", "--base-port", port, "--data-dir", t.TempDir(), "--nodes=2")
	requireServeFailure("another node")

	node.Stop()
	requireServeFailure("window", "--window=3s")
	requireServeFailure(`belongs to node "node-0"`, "--id=other")
	require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "node.json"), []byte(`{"version":99}`), 0o600))
	requireServeFailure("format version 99")
}

func TestStatusAnswersWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	node := cluster.Nodes[0]
	node.Start()
	var status *api.Status
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		status, err = node.Client.GetStatus(ctx)
		return err
	})
	require.Equal(t, api.HealthUnavailable, status.Health)
	require.False(t, node.IsReady(t.Context()))
}

func TestDemoShowsReductionAndNodesEndWithUp(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	logFile := filepath.Join(directory, "up.log")
	basePort := harness.ReservePorts(t, localcluster.MinNodeCount*localcluster.PortsPerNode)
	up, err := localcluster.StartProcess(
		[]string{harness.GetBinary(t), "up", "--demo", "--data-dir", directory, fmt.Sprint("--base-port=", basePort)},
		logFile)
	require.NoError(t, err)
	t.Cleanup(func() { _ = up.Stop() })
	harness.WaitUntil(t, func(context.Context) error {
		if output := localcluster.ReadLogTail(logFile, 10); !strings.Contains(output, "reduction") {
			return fmt.Errorf("the demo shows no reduction:\n%s", output)
		}
		return nil
	})
	if runtime.GOOS != "linux" {
		return // Only Linux ends a process when its parent is killed.
	}
	manifest, err := localcluster.ReadManifest(directory)
	require.NoError(t, err)
	require.NoError(t, up.Kill())
	for _, node := range manifest.Nodes {
		harness.WaitUntil(t, func(ctx context.Context) error {
			if _, err := api.NewClient(node.API).GetStatus(ctx); !errors.Is(err, syscall.ECONNREFUSED) {
				return fmt.Errorf("%s still accepts connections", node.ID)
			}
			return nil
		})
	}
}
