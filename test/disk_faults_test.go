//go:build long

package test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

// damageFiles replaces the content of every non-empty stream and Raft file of node with damage(content).
func damageFiles(t *testing.T, node *harness.Node, damage func(content []byte) []byte) {
	t.Helper()
	for _, directory := range []string{"streams", "raft"} {
		fileCount := 0
		damageFile := func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			if err != nil || len(content) == 0 {
				return err
			}
			fileCount++
			return os.WriteFile(path, damage(content), 0o600)
		}
		require.NoError(t, filepath.WalkDir(filepath.Join(node.DataDirectory, directory), damageFile))
		require.Positive(t, fileCount, directory)
	}
}

func damageIdentity(t *testing.T, node *harness.Node) {
	require.NoError(t, os.Truncate(filepath.Join(node.DataDirectory, "node.json"), 20))
}

func invertRandomBytes(content []byte) []byte {
	random := rand.New(rand.NewPCG(1, uint64(len(content))))
	for range 1 + len(content)/1024 {
		content[random.IntN(len(content))] ^= 0xff
	}
	return content
}

// Every node has the fault in turn, so a copy that is not restored in between ends in lost data.
func TestNodesRejoinWithFaultyDisks(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(t *testing.T, node *harness.Node, snapshot string){
		"empty":             func(_ *testing.T, node *harness.Node, _ string) { node.WipeDisk() },
		"rolled back":       func(_ *testing.T, node *harness.Node, snapshot string) { node.RestoreSnapshot(snapshot) },
		"corrupt":           func(t *testing.T, node *harness.Node, _ string) { damageFiles(t, node, invertRandomBytes) },
		"damaged node.json": func(t *testing.T, node *harness.Node, _ string) { damageIdentity(t, node) },
		"truncated": func(t *testing.T, node *harness.Node, _ string) {
			damageFiles(t, node, func(content []byte) []byte { return content[:len(content)/2] })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{})
			load := cluster.StartLoad()
			for _, node := range cluster.Nodes {
				snapshot := node.TakeSnapshot()
				waitForRecovery(t, cluster, load)
				node.Kill()
				applyFault(t, node, snapshot)
				node.Restart()
			}
			waitForRecovery(t, cluster, load)
			load.VerifyHistory()
		})
	}
}

func TestSmallDiskBudgetRefusesReclaimsAndResumes(t *testing.T) {
	t.Parallel()
	const diskBudget = 64 << 20
	cluster := harness.Start(t, harness.Options{
		Flags: []string{fmt.Sprint("--disk-budget=", diskBudget)}, IsCPUIntensive: true,
	})
	load := cluster.StartLoad(func(config *loadgen.Config, _ *verify.Config) {
		config.Rate, config.OnceOnlyFraction, config.RetryTimeout = 60_000, 0.001/3, time.Millisecond
	})
	for _, node := range cluster.Nodes {
		load.WaitForRefusal(node, "disk budget")
	}
	// A sixth of each acknowledged byte is stored, twice. So this fills the whole budgets once more.
	expectedBytes := int64(3 * diskBudget * len(cluster.Nodes))
	harness.WaitUntil(t, func(context.Context) error {
		if actualBytes := load.GetSummary().AcknowledgedBytes; actualBytes < expectedBytes {
			return fmt.Errorf("%d bytes are acknowledged, expected %d", actualBytes, expectedBytes)
		}
		return nil
	})
	load.VerifyHistory()
	for _, node := range cluster.Nodes {
		node.WaitUntilReady()
	}
}

func TestDamagedIdentitiesOfAllNodesLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	load := cluster.StartLoad()
	waitForRecovery(t, cluster, load)
	for _, node := range cluster.Nodes {
		node.Kill()
		damageIdentity(t, node)
	}
	cluster.StartNodes()
	waitForRecovery(t, cluster, load)
	load.VerifyHistory()
}
