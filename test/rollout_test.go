package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

// waitUntilPodIsReady waits until node passes the readiness probe of the Helm chart.
func waitUntilPodIsReady(t *testing.T, node *harness.Node) {
	t.Helper()
	chart, err := os.ReadFile("../deploy/helm/flowdedup/templates/statefulset.yaml")
	require.NoError(t, err)
	path := regexp.MustCompile(`(?s)readinessProbe:.*?path: (/\w+)`).FindStringSubmatch(string(chart))[1]
	harness.WaitUntil(t, func(ctx context.Context) error {
		if statusCode, reason := node.TryGet(ctx, path); statusCode != http.StatusOK {
			return fmt.Errorf("%s of %s fails: %s", path, node.ID, reason)
		}
		return nil
	})
}

// Each pod loses its volume, so a probe that passes too early loses data.
func TestRolloutWaitsForCopies(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true})
	load := cluster.StartLoad()
	cluster.WaitUntilSealed(load.WaitForAcknowledgements(cluster.Nodes...))
	for _, node := range slices.Backward(cluster.Nodes) {
		node.Stop()
		node.WipeDisk()
		node.Start()
		waitUntilPodIsReady(t, node)
	}
	load.WaitForAcknowledgements(cluster.Nodes...)
	load.VerifyHistory()
}

func TestPodsAreReadyWhileOneIsDownOrAllRefuse(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	start := sendNamedFlow(cluster.Nodes[2], 1)
	cluster.Nodes[2].Kill()
	waitForMetric(t, cluster.Nodes[0], "flowdedup_cluster_members_down 1")
	waitUntilPodIsReady(t, cluster.Nodes[0])
	cluster.Nodes[2].Restart()
	cluster.WaitUntilSealed(start)

	restartWithBudget := func(node *harness.Node, diskBudget string) {
		node.Stop()
		node.Argv = append(node.Argv, "--disk-budget="+diskBudget)
		node.Start()
	}
	// A replica without space falls behind while the others have some, so a rollout would rightly stop at the first pod.
	for _, node := range cluster.Nodes {
		restartWithBudget(node, "1KiB")
	}
	waitForMetric(t, cluster.Nodes[0], "flowdedup_cluster_refusing 1")
	for _, diskBudget := range []string{"2KiB", "1GiB"} {
		for _, node := range cluster.Nodes {
			waitUntilPodIsReady(t, node)
		}
		for _, node := range slices.Backward(cluster.Nodes) {
			restartWithBudget(node, diskBudget)
			waitUntilPodIsReady(t, node)
		}
	}
	cluster.Nodes[0].WaitUntilReady()
	requireFlowNames(t, cluster, start, sendNamedFlow(cluster.Nodes[0], 2), "flow 1", "flow 2")
}
