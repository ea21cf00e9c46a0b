//go:build long

package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestConfigurationIsReadFromPipe(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node, path := cluster.Nodes[2], filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte("zone: piped\n"), 0o600))
	node.Stop()
	node.Argv = slices.Concat([]string{"/usr/bin/env", "bash", "-c", `exec "$@" --config <(cat "$0")`, path}, node.Argv)
	node.Restart()
	status, err := node.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "piped", status.Nodes[2].Zone)
}

func TestChangedOptionsApplyOnceAndNeverShortenRetention(t *testing.T) {
	t.Parallel()
	const day = api.Duration(24 * time.Hour)
	cluster := harness.Start(t, harness.Options{Flags: []string{"--retention=7d"}})
	node := cluster.Nodes[1]
	originalArgv := node.Argv
	restartWithFlags := func(flags ...string) *api.Config {
		node.Argv = slices.Concat(originalArgv, flags)
		node.Restart()
		config, err := node.Client.GetConfig(t.Context())
		require.NoError(t, err)
		return config
	}

	flags := []string{"--retention=90d", "--tag-keys=tenant", "--max-group-traces=5000"}
	require.Equal(t, 90*day, restartWithFlags(flags...).Retention)
	flags = append(flags, "--max-sibling-count=2", "--duration-thresholds=1s")
	config := restartWithFlags(flags...)
	require.Equal(t, 90*day, config.Retention)
	require.Equal(t, []string{"tenant"}, config.GetLatestIdentity().TagKeys)
	require.Equal(t, 2, config.GetLatestIdentity().MaxSiblingCount)
	require.Equal(t, []api.Duration{api.Duration(time.Second)}, config.GetLatestIdentity().DurationThresholds)
	require.Equal(t, 5000, config.MaxGroupTraces)

	harness.RunCommand(t, "config", "set", "--api", node.API, "--retention=30d", "--yes", "--tag-keys=region",
		"--max-sibling-count=0", "--duration-thresholds=")
	node.WipeDisk()
	config = restartWithFlags(flags...)
	require.Equal(t, 30*day, config.Retention)
	require.Equal(t, []string{"region"}, config.GetLatestIdentity().TagKeys)

	flags[0] = "--retention=1d"
	require.Equal(t, 30*day, restartWithFlags(flags...).Retention)
	output := harness.RunCommand(t, "status", "--wait", "--api", node.API)
	require.Contains(t, output, "uses retention 720h0m0s, but these nodes were started with 24h0m0s: node-1.")
	require.Contains(t, output, "started with 168h0m0s: node-0 node-2.")
	require.Contains(t, output, `flowdedup config set --tag-keys "tenant"`)
	require.Contains(t, output, `flowdedup config set --max-sibling-count 2`)
	require.Contains(t, output, `flowdedup config set --duration-thresholds "1s"`)
	log, err := os.ReadFile(node.LogFile)
	require.NoError(t, err)
	require.Regexp(t, "WARN.*option=retention value=24h0m0s cluster_value=720h0m0s", string(log))

	cluster.Restart()
	harness.WaitUntil(t, func(context.Context) error {
		output, err := os.ReadFile(filepath.Join(filepath.Dir(node.DataDirectory), "up.log"))
		if err == nil && !bytes.Contains(output, []byte("uses retention 720h0m0s")) {
			return fmt.Errorf("up does not name the retention: %s", output)
		}
		return err
	})
}
