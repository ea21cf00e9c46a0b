//go:build long

package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

var blockedGroupRemedy = regexp.MustCompile("run with empty, old or damaged disks.*?declare-lost ([^`]+)`")

// followBlockedGroupRemedy waits until the status of operator has description, and runs the runbook's command for the
// nodes that it names.
func followBlockedGroupRemedy(t *testing.T, operator *harness.Node, description, expectedNodes string) {
	var nodes string
	harness.WaitUntil(t, func(context.Context) error {
		output := strings.Join(strings.Fields(harness.TryCommand(t, "status", "--api="+operator.API).Stdout), " ")
		match := blockedGroupRemedy.FindStringSubmatch(output)
		if match == nil || !strings.Contains(output, description) {
			return fmt.Errorf("status has no remedy for %q: %s", description, output)
		}
		nodes = match[1]
		return nil
	})
	require.Equal(t, expectedNodes, nodes)
	harness.ReadProcedure(t, "../docs/operations.md", "Blocked group").
		RunNextBlock("NODES="+nodes, "FLOWDEDUP_API="+operator.API)
}

// storeFlows sends 100 new flows to node, and returns their arrival time once they are sealed.
func storeFlows(cluster *harness.Cluster, node *harness.Node, firstNumber int) time.Time {
	var spans []harness.Span
	for number := firstNumber; number < firstNumber+100; number++ {
		spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), Name: fmt.Sprint("flow-", number)})
	}
	arrival := node.SendSpans(spans...)
	cluster.WaitUntilSealed(arrival)
	return arrival
}

// The founders hold the metadata and every shard, and the fourth node keeps the state in memory.
func TestRunbookEmptiedGroup(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	founders, survivor := cluster.Nodes[:3], cluster.AddNode()
	apiFlag := "--api=" + survivor.API
	harness.RunCommand(t, "node", "drain", apiFlag, string(survivor.ID))
	lostArrival := storeFlows(cluster, survivor, 1)
	for _, founder := range founders {
		founder.Kill()
	}
	for _, founder := range founders {
		founder.WipeDisk()
		founder.Start()
	}
	for _, group := range []string{"The metadata has", "16 shards ("} {
		followBlockedGroupRemedy(t, survivor, group, "node-0 node-1 node-2")
	}
	require.True(t, cluster.WaitUntilSealed(lostArrival).MayHaveLostSpans)
	require.Len(t, cluster.ReadRecords(storeFlows(cluster, founders[0], 101)), 100)
	require.Contains(t, harness.TryCommand(t, "node", "declare-lost", apiFlag, "node-0").Stderr, "is running")
}

// overwriteRaftStore replaces the content of every file in the Raft store of node, which is stopped, with zeros.
func overwriteRaftStore(t *testing.T, node *harness.Node) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "raft", "pebble", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if !info.IsDir() {
			require.NoError(t, os.WriteFile(path, make([]byte, info.Size()), 0o600))
		}
	}
}

func TestRunbookGroupWithTwoDamagedReplicas(t *testing.T) {
	t.Parallel()
	checkLossOfTwoReplicas(t, func(node *harness.Node) { overwriteRaftStore(t, node) })
}

func TestRunbookGroupWithTwoEmptiedReplicas(t *testing.T) {
	t.Parallel()
	checkLossOfTwoReplicas(t, (*harness.Node).WipeDisk)
}

// checkLossOfTwoReplicas applies destroyStore to the only two nodes that have the latest records.
func checkLossOfTwoReplicas(t *testing.T, destroyStore func(*harness.Node)) {
	cluster := harness.Start(t, harness.Options{})
	damaged, lagging := cluster.Nodes[:2], cluster.Nodes[2]
	keptArrival := storeFlows(cluster, lagging, 1)
	lagging.Stop()
	laterArrival := storeFlows(cluster, damaged[0], 101)
	for _, node := range damaged {
		node.Kill()
		destroyStore(node)
	}
	for _, node := range cluster.Nodes {
		node.Start()
	}
	for _, subject := range []string{"The metadata has", "15) have"} {
		followBlockedGroupRemedy(t, lagging, subject+" no intact replica that is known to be current", "node-0 node-1")
	}
	require.Len(t, cluster.ReadRecords(keptArrival), 100)
	if !cluster.WaitUntilSealed(laterArrival).MayHaveLostSpans {
		require.Len(t, cluster.ReadRecords(laterArrival), 100)
	}
	require.Len(t, cluster.ReadRecords(storeFlows(cluster, damaged[0], 201)), 100)
}
