//go:build long

package test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
)

func TestAlertsDashboardAndManualNameExportedMetrics(t *testing.T) {
	t.Parallel()
	backend := httptest.NewServer(http.NotFoundHandler())
	defer backend.Close()
	cluster := startSecureCluster(t, "--export-endpoint="+backend.URL, "--archive-url=file://"+t.TempDir())
	// A metric with labels is exported only after its first event.
	cluster.requireRights(cluster.loadCertificate("read"), "", []string{"read"})
	cluster.GetStats()
	require.NoError(t, cluster.Nodes[0].Client.SetServiceLimit(t.Context(),
		api.ServiceLimit{Service: "blocked", Mode: "fixed", SpansPerSecond: new(0.0)}))
	var exported strings.Builder
	for _, node := range cluster.Nodes {
		_, metrics := node.TryGet(t.Context(), "/metrics")
		exported.WriteString(metrics)
	}
	const fullNamePattern = `\b((?:flowdedup|process)_\w+)`
	for path, pattern := range map[string]string{
		"../deploy/prometheus/alerts.yaml": fullNamePattern,
		"../deploy/grafana/dashboard.json": fullNamePattern,
		"../docs/operations.md":            "[|,] `([a-z]+_[a-z_]+)",
	} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1)
		require.NotEmpty(t, matches, path)
		for _, match := range matches {
			isExported := regexp.MustCompile(`\n(flowdedup_)?` + match[1] + `(_count)?[ {]`).MatchString(exported.String())
			require.True(t, isExported, "%s names %s, which no node exports", path, match[1])
		}
	}
}
