//go:build long

package test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestRejectedRequestChangesNothing(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		expected := decodePath[api.Config](t, c, "/api/v1/config")
		_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{
			Retention: new(api.Duration(time.Hour)), NameRules: []model.NameRule{{Pattern: "added"}},
			ExpectedNameRules: []model.NameRule{{Pattern: "absent"}},
		})
		require.ErrorContains(t, err, "rejected")
		require.Equal(t, expected, decodePath[api.Config](t, c, "/api/v1/config"))
	})
}

func TestRejectedDrainOfSeveralNodesDrainsNone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 4})
	client := cluster.Nodes[0].Client
	require.ErrorContains(t, client.ChangeNodes(t.Context(), api.DrainNodes, cluster.Nodes[3].ID, "absent"), "absent")
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, api.NodeUp, status.Nodes[3].State)
}

func TestZeroIsNotTakenForTheDefaultOfASetting(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--retention=0", "--window=0s", "--max-group-traces=0"} {
		// The second flag ends the command also if the first is accepted.
		assert.Contains(t, harness.TryCommand(t, "serve", flag, "--memory-budget=invalid").Stderr, "is not a positive", flag)
	}
}

func TestNameRuleWithoutAnActionIsRefused(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	result := harness.TryCommand(t, "config", "name-rule", "add", "--api", server.URL, "--pattern=GET", "--ignore=false")
	require.Contains(t, result.Stderr, "needs --replacement")
}

func TestDrainDoesNotEndWithAStatusThatHasNoLeader(t *testing.T) {
	t.Parallel()
	responses := make(chan string, 3)
	responses <- `{"nodes":["d"]}`
	responses <- `{"health":"unavailable","nodes":[]}`
	responses <- `{"leader":"a","nodes":[{"id":"d","state":"drained"}]}`
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, <-responses)
	}))
	defer server.Close()
	harness.RunCommand(t, "node", "drain", "--api", server.URL, "d")
	require.Empty(t, responses)
}

func TestMemoryBudgetThatCannotWorkIsRefused(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"serve", "--seeds=127.0.0.1:1"}, {"up"}} {
		result := harness.TryCommand(t, append(command, "--data-dir", t.TempDir(), "--memory-budget=255MiB")...)
		assert.Contains(t, result.Stderr, "memory budget of 255 MiB is below the minimum of 256 MiB", command)
	}
}
