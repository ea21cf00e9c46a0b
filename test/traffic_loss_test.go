//go:build long

package test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

// readTrafficSamples returns the value of each series of GET /metrics/traffic.
func readTrafficSamples(t *testing.T, node *harness.Node) map[string]float64 {
	var text string
	harness.WaitUntil(t, func(ctx context.Context) error {
		var statusCode int
		statusCode, text = node.TryGet(ctx, "/metrics/traffic")
		if statusCode != http.StatusOK {
			return fmt.Errorf("status code %d: %s", statusCode, text)
		}
		return nil
	})
	samples := map[string]float64{}
	for line := range strings.Lines(text) {
		if series, valueText, isSample := strings.Cut(strings.TrimSpace(line), "} "); isSample {
			value, err := strconv.ParseFloat(valueText, 64)
			require.NoError(t, err)
			samples[series] = value
		}
	}
	return samples
}

// countRequests sends spanCount spans of one operation, and returns the samples once they include those.
func countRequests(t *testing.T, cluster *harness.Cluster, firstNumber, spanCount int) map[string]float64 {
	var spans []harness.Span
	for number := firstNumber; number < firstNumber+spanCount; number++ {
		spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), Name: "request"})
	}
	cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(spans...))
	return readTrafficSamples(t, cluster.Nodes[0])
}

func requireNoDecrease(t *testing.T, scrapes ...map[string]float64) {
	highest := map[string]float64{}
	for index, samples := range scrapes {
		require.NotEmpty(t, samples)
		for series, value := range samples {
			require.GreaterOrEqual(t, value, highest[series], "scrape %d: %s}", index, series)
			highest[series] = value
		}
	}
}

func TestNoTrafficCounterDecreasesAfterDeclareLost(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	lagging := cluster.Nodes[2]
	first := countRequests(t, cluster, 1, 10)
	lagging.Stop()
	countRequests(t, cluster, 11, 10)
	// The second bucket releases the reports of the first, so that no node repeats them.
	second := countRequests(t, cluster, 21, 1)
	for _, node := range cluster.Nodes[:2] {
		node.Kill()
		node.WipeDisk()
	}
	for _, node := range cluster.Nodes {
		node.Start()
	}
	for _, subject := range []string{"The metadata has", "15) have"} {
		followBlockedGroupRemedy(t, lagging, subject+" no intact replica that is known to be current", "node-0 node-1")
	}
	third := countRequests(t, cluster, 31, 1)
	requireNoDecrease(t, first, second, third)
	require.Equal(t, third, readTrafficSamples(t, lagging))
}

func TestNoTrafficCounterDecreasesAfterRestore(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	first := countRequests(t, cluster, 1, 10)
	var snapshots []string
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		snapshots = append(snapshots, node.TakeSnapshot())
	}
	cluster.StartNodes()
	second := countRequests(t, cluster, 11, 10)
	require.Len(t, second, len(first))
	for series := range first {
		require.Contains(t, second, series, "a restart keeps the labels")
	}
	for index, node := range cluster.Nodes {
		node.RestoreSnapshot(snapshots[index])
		harness.RunCommand(t, "restore", "--data-dir", node.DataDirectory, "--incarnation", "second")
	}
	cluster.StartNodes()
	third := countRequests(t, cluster, 21, 1)
	requireNoDecrease(t, first, second, third)
	require.Equal(t, third, readTrafficSamples(t, cluster.Nodes[2]))
}
