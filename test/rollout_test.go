//go:build long

package test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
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

func getRolloutStatus(t *testing.T, c *simcluster.Cluster, index int) int {
	return getProbeStatus(t, c, index, "/rolloutz")
}

// getProbeStatus returns the status code of path on the node at index.
func getProbeStatus(t *testing.T, c *simcluster.Cluster, index int, path string) int {
	url := "http://" + net.JoinHostPort(c.Machines[index].String(), "4380") + path
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := c.Client.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// checkPartitionsAfterRestarts restarts each node once the previous one passes the probe at path. It returns an error
// if partitions are then still moving. Those count for both nodes.
func checkPartitionsAfterRestarts(t *testing.T, c *simcluster.Cluster, path string) error {
	for index := range 3 {
		c.StopNode(index)
		c.RestartNode(index)
		restartedAt := time.Now()
		for time.Sleep(100 * time.Millisecond); getProbeStatus(t, c, index, path) != http.StatusOK; {
			require.Less(t, time.Since(restartedAt), 20*time.Second)
			time.Sleep(20 * time.Millisecond)
		}
		for _, node := range getSimulatedStatus(t, c, index).Nodes {
			if node.PartitionCount != 256/3 && node.PartitionCount != 256/3+1 {
				return fmt.Errorf("%s passes while node %s has %d partitions", path, node.ID, node.PartitionCount)
			}
		}
	}
	return nil
}

func TestRolloutProbeWaitsForThePartitionsOfARestartedNode(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		require.NoError(t, checkPartitionsAfterRestarts(t, c, "/rolloutz"))
	})
}

func TestRestartsPacedByReadinessDoNotOverlap(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		knownissues.ExpectFailure(t, checkPartitionsAfterRestarts(t, c, "/readyz"))
	})
}

func TestRolloutProbeIgnoresReplicasThatNeedADownNode(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied=", isEmptied), func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				c.AddNode("d")
				time.Sleep(30 * time.Second)
				require.NotZero(t, getSimulatedStatus(t, c, 0).Nodes[3].ReplicaCount)
				for index := range 3 {
					c.StopNode(3)
					c.StopNode(index)
					if isEmptied {
						c.Machines[index].Crash()
						c.Machines[index].WipeDisk()
						c.Hosts[index] = c.Machines[index].Start()
					}
					c.RestartNode(index)
					time.Sleep(45 * time.Second)
					require.Equal(t, http.StatusOK, getRolloutStatus(t, c, index))
					c.RestartNode(3)
					time.Sleep(30 * time.Second)
				}
			})
		})
	}
}

func TestRolloutProbeFailsWhileANodeIsCutOffOrEvicted(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		require.Equal(t, http.StatusOK, getRolloutStatus(t, c, 2))
		cutOffNode(c, 2)
		time.Sleep(20 * time.Second)
		require.Equal(t, http.StatusServiceUnavailable, getRolloutStatus(t, c, 2))
		c.World.Heal()
		time.Sleep(20 * time.Second)
		require.Equal(t, http.StatusOK, getRolloutStatus(t, c, 2))

		c.Machines[2].SetSyncLatency(simhost.Latency{Min: time.Second, Max: time.Second})
		for number := 1; getSimulatedStatus(t, c, 0).Nodes[2].State == api.NodeUp; number++ {
			require.Less(t, number, 60)
			_ = trySendSpans(t, c, 2, harness.Span{Trace: harness.NewTraceID(number)})
		}
		time.Sleep(2 * time.Second) // Its lease has not ended yet.
		require.Equal(t, http.StatusServiceUnavailable, getRolloutStatus(t, c, 2))
		c.Machines[2].SetSyncLatency(simhost.Latency{})
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusOK, getRolloutStatus(t, c, 2))
	})
}

func TestRolloutProbeIgnoresAdditionsToGroupsThatNeedADownNode(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.AddNode("d")
		time.Sleep(30 * time.Second)
		require.NotZero(t, getSimulatedStatus(t, c, 0).Nodes[3].ReplicaCount)
		c.StopNode(3)
		// The first round blocks every group of the stopped node before its replacement is chosen.
		for range 2 {
			for index := range 3 {
				c.StopNode(index)
				c.RestartNode(index)
				time.Sleep(2 * time.Second)
			}
			time.Sleep(45 * time.Second)
		}
		for index := range 3 {
			require.Equal(t, http.StatusOK, getRolloutStatus(t, c, index))
		}
	})
}
