//go:build long

package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

const (
	faultsPerCluster = 25
	maxFaultDuration = 6 * time.Second
)

var (
	faultCount = flag.Int("fault-count", 5, "number of faults of TestRandomFaults")
	faultSeed  = flag.Uint64("fault-seed", 1, "seed of the first cluster of TestRandomFaults")
)

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for firstFault := 0; firstFault < *faultCount; firstFault += faultsPerCluster {
		seed := *faultSeed + uint64(firstFault/faultsPerCluster)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			cluster := harness.Start(t, harness.Options{NodeCount: 3 + int(seed%3)})
			load := cluster.StartLoad(func(config *loadgen.Config, _ *verify.Config) {
				config.Seed, config.Rate, config.OnceOnlyFraction = seed, 3000, 0.02
			})
			for range min(faultsPerCluster, *faultCount-firstFault) {
				injectRandomFault(t, cluster, load, random)
			}
			load.VerifyHistory()
		})
	}
}

// injectRandomFault returns when the fault has ended and every node acknowledges requests again.
func injectRandomFault(t *testing.T, cluster *harness.Cluster, load *harness.Load, random *rand.Rand) {
	t.Helper()
	kinds := []string{"kill", "kill", "pause", "pause", "stop", "kill all", "wipe", "rollback", "corrupt"}
	node := cluster.Nodes[random.IntN(len(cluster.Nodes))]
	duration := time.Duration(random.Int64N(int64(maxFaultDuration)))
	kind := kinds[random.IntN(len(kinds))]
	t.Log("fault:", time.Now().Format(time.TimeOnly), kind, node.ID, duration)
	switch kind {
	case "kill":
		node.Kill()
	case "stop":
		node.Stop()
	case "pause":
		node.Pause()
	case "kill all":
		restartAllNodes(cluster)
	default:
		injectDiskFault(t, cluster, load, node, kind)
		return
	}
	time.Sleep(duration)
	if node.IsRunning() {
		node.Resume()
	} else {
		node.Start()
	}
	load.WaitForAcknowledgements(cluster.Nodes...)
}

// injectDiskFault waits for recovery before and after the fault, since only one disk may lose data at a time.
func injectDiskFault(t *testing.T, cluster *harness.Cluster, load *harness.Load, node *harness.Node, kind string) {
	t.Helper()
	snapshot := node.TakeSnapshot()
	waitForRecovery(t, cluster, load)
	node.Kill()
	switch kind {
	case "wipe":
		node.WipeDisk()
	case "rollback":
		node.RestoreSnapshot(snapshot)
	case "corrupt":
		damageFiles(t, node, invertRandomBytes)
	}
	node.Restart()
	waitForRecovery(t, cluster, load)
}
