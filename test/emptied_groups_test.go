package test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

var emptiedGroupRemedy = regexp.MustCompile("lost every replica.*?declare-lost ([^`]+)`")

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
		founder.Argv = append(founder.Argv, "--creation-delay=1m")
		founder.Start()
	}
	for _, group := range []string{"The metadata has", "16 shards have"} {
		var nodes string
		harness.WaitUntil(t, func(context.Context) error {
			output := strings.Join(strings.Fields(harness.TryCommand(t, "status", apiFlag).Stdout), " ")
			match := emptiedGroupRemedy.FindStringSubmatch(output)
			if match == nil || !strings.Contains(output, group) {
				return fmt.Errorf("status has no remedy for %q: %s", group, output)
			}
			nodes = match[1]
			return nil
		})
		require.Equal(t, "node-0 node-1 node-2", nodes)
		harness.ReadProcedure(t, "../docs/operations.md", "Emptied group").
			RunNextBlock("NODES="+nodes, "FLOWDEDUP_API="+survivor.API)
	}
	require.True(t, cluster.WaitUntilSealed(lostArrival).MayHaveLostSpans)
	require.Len(t, cluster.ReadRecords(storeFlows(cluster, founders[0], 101)), 100)
	require.Contains(t, harness.TryCommand(t, "node", "declare-lost", apiFlag, "node-0").Stderr, "is running")
}
