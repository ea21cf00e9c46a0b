//go:build long

package test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

// runRunbookProcedure calls perform with a function that runs the next commands below heading. It requires that
// the flows stored before are intact afterwards, and that every running node accepts new ones.
func runRunbookProcedure(t *testing.T, heading string, perform func(*harness.Cluster, func(...string) string)) {
	t.Parallel()
	cluster, flowCount := harness.Start(t, harness.Options{}), 0
	sendFlows := func() (arrival time.Time) {
		for _, node := range cluster.Nodes {
			if node.IsRunning() {
				flowCount++
				arrival = node.SendSpans(harness.Span{Trace: harness.NewTraceID(flowCount), Name: fmt.Sprint(flowCount)})
			}
		}
		return arrival
	}
	start := cluster.WaitUntilTime(time.Now())
	cluster.WaitUntilSealed(sendFlows())
	procedure := harness.ReadProcedure(t, "../docs/operations.md", heading)
	perform(cluster, func(variables ...string) string {
		return procedure.RunNextBlock(append(variables, "FLOWDEDUP_API="+cluster.GetLiveNode().API)...)
	})
	records := cluster.ReadSealedRecords(start, sendFlows())
	require.Len(t, records, flowCount)
}

func TestRunbookLostMachine(t *testing.T) {
	runRunbookProcedure(t, "Lost machine", func(cluster *harness.Cluster, runCommands func(...string) string) {
		cluster.Nodes[0].WipeDisk()
		waitForMetric(t, cluster.Nodes[1], "flowdedup_cluster_degraded_streams [1-9]")
		cluster.AddNode()
		require.NotContains(t, runCommands("NODES=node-0"), "may be lost")
		waitForMetric(t, cluster.Nodes[1], "flowdedup_cluster_degraded_streams 0")
	})
}

func TestRunbookLostQuorum(t *testing.T) {
	runRunbookProcedure(t, "Lost quorum", func(cluster *harness.Cluster, runCommands func(...string) string) {
		cluster.Nodes[0].WipeDisk()
		cluster.Nodes[1].WipeDisk()
		waitForStatusText(t, cluster, "^UNAVAILABLE")
		require.Contains(t, runCommands(), "declare-lost node-0 node-1")
		runCommands("NODES=node-0 node-1")
		cluster.AddNode()
		cluster.AddNode()
		runCommands()
	})
}

func TestRunbookFullDisk(t *testing.T) {
	runRunbookProcedure(t, "Full disk", func(cluster *harness.Cluster, runCommands func(...string) string) {
		node := cluster.Nodes[2]
		node.Stop()
		node.Argv = append(node.Argv, "--disk-budget=1KiB")
		node.Start()
		harness.WaitUntil(t, func(ctx context.Context) error {
			if _, reason := node.TryGet(ctx, "/readyz"); !strings.Contains(reason, "disk budget") {
				return fmt.Errorf("/readyz does not name the disk budget: %s", reason)
			}
			return nil
		})
		require.Regexp(t, "LOG +STORE", runCommands())
		require.Regexp(t, "retention +1h", runCommands("RETENTION=1h"))
		node.Argv[len(node.Argv)-1] = "--disk-budget=1GiB"
		node.Restart()
		runCommands()
	})
}

func TestRunbookOverload(t *testing.T) {
	runRunbookProcedure(t, "Overload", func(_ *harness.Cluster, runCommands func(...string) string) {
		require.Contains(t, runCommands(), "decision lag")
	})
}

func TestRunbookResizing(t *testing.T) {
	runRunbookProcedure(t, "Resizing", func(cluster *harness.Cluster, runCommands func(...string) string) {
		cluster.AddNode()
		cluster.AddNode()
		require.NotRegexp(t, "node-[12] +(up|drained)", runCommands("NODES=node-1 node-2"))
		cluster.Nodes[1].WipeDisk()
		cluster.Nodes[2].WipeDisk()
	})
}

func TestRunbookRollingUpgrade(t *testing.T) {
	runRunbookProcedure(t, "Rolling upgrade", func(cluster *harness.Cluster, runCommands func(...string) string) {
		for index, node := range cluster.Nodes {
			node.Stop()
			node.Restart()
			if index == 0 {
				runCommands()
			} else {
				harness.ReadProcedure(t, "../docs/operations.md", "Rolling upgrade").RunNextBlock("FLOWDEDUP_API=" + node.API)
			}
		}
	})
}
