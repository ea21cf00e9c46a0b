package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

func TestShardedGenVerifiesEveryEncoding(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true})
	verifyEveryEncoding(t, cluster, cluster.Nodes)
}

// verifyEveryEncoding sends to receivers. Each shard uses another protocol and compression, and all must add up to
// exact counts.
func verifyEveryEncoding(t *testing.T, cluster *harness.Cluster, receivers []*harness.Node) {
	encodings := []string{"grpc none", "grpc zstd", "grpc snappy", "http snappy", "json gzip"}
	results, ledgers := make([]harness.CommandResult, len(encodings)), make([]string, len(encodings))
	var shards sync.WaitGroup
	for index, encoding := range encodings {
		protocol, compression, _ := strings.Cut(encoding, " ")
		ledgers[index] = filepath.Join(t.TempDir(), "ledger")
		arguments := []string{
			"gen", "--verify", "--seed=1", "--rate=1500", "--duration=4s", "--flows=30", "--batch-size=64",
			"--stragglers=0.15", "--late=0.02", "--duplicates=0.1", "--pair-links=0.5",
			"--protocol=" + protocol, "--compression=" + compression,
			"--ledger=" + ledgers[index], "--time-series=" + ledgers[index] + ".jsonl",
			fmt.Sprint("--shard-index=", index), fmt.Sprint("--shard-count=", len(encodings)),
		}
		for _, node := range cluster.Nodes {
			arguments = append(arguments, "--api="+node.API)
		}
		for _, node := range receivers {
			endpoint := node.OTLPHTTP
			if protocol == "grpc" {
				endpoint = node.OTLPGRPC
			}
			arguments = append(arguments, "--endpoint="+endpoint)
		}
		shards.Go(func() { results[index] = harness.TryCommand(t, arguments...) })
	}
	shards.Wait()
	for index, result := range results {
		require.Zero(t, result.ExitCode, "%s\n%s\n%s", encodings[index], result.Stdout, result.Stderr)
	}

	var merged struct{ Verification verify.Report }
	output := harness.RunCommand(t, append([]string{"gen", "--merge", "--json"}, ledgers...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &merged))
	require.Positive(t, merged.Verification.LinkedTraces)
	require.Positive(t, merged.Verification.CountedLateSpans)
	timeSeries, err := os.ReadFile(ledgers[0] + ".jsonl")
	require.NoError(t, err)
	require.Contains(t, string(timeSeries), `"acknowledged_spans"`)
}

func TestGenExitsNonZeroOnAViolation(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[0]
	// The cluster's window is longer than the one stated here, so it stores spans that the verifier expects to be late.
	result := harness.TryCommand(t, "gen", "--verify", "--endpoint="+node.OTLPGRPC, "--api="+node.API,
		"--seed=1", "--rate=500", "--duration=2s", "--flows=10", "--late=0.3", "--window=500ms")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "violations of P5")
}

func TestShardedGenVerifiesTheTargetProfile(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{IsCPUIntensive: true}).Nodes[0]
	ledgers := []string{filepath.Join(t.TempDir(), "ledger"), filepath.Join(t.TempDir(), "ledger")}
	results := make([]harness.CommandResult, len(ledgers))
	var shards sync.WaitGroup
	for index, ledger := range ledgers {
		shards.Go(func() {
			results[index] = harness.TryCommand(t, "gen", "--verify", "--profile=target", "--seed=1", "--rate=8000",
				"--duration=3s", "--flows=50", "--hosts=4", "--long=0.1", "--batch-links=0.3", "--duplicates=0.1",
				"--api="+node.API, "--endpoint="+node.OTLPGRPC, "--ledger="+ledger, "--shard-count=2",
				fmt.Sprint("--shard-index=", index))
		})
	}
	shards.Wait()
	for _, result := range results {
		require.Zero(t, result.ExitCode, "%s\n%s", result.Stdout, result.Stderr)
	}
	harness.RunCommand(t, append([]string{"gen", "--merge"}, ledgers...)...)
}
