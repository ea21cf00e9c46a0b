//go:build long

package test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func (c secureCluster) waitForStatusCode(expected int, config *tls.Config, authorization string) {
	c.t.Helper()
	harness.WaitUntil(c.t, func(context.Context) error {
		if actual := c.getStatusCode(config, authorization, "GET /"); actual != expected {
			return fmt.Errorf("status code is %d, expected %d", actual, expected)
		}
		return nil
	})
}

// waitForNodeCertificate waits until every node presents the certificate that is now in the node directory.
func (c secureCluster) waitForNodeCertificate() {
	config := c.loadCertificate("node")
	for _, node := range c.Nodes {
		harness.WaitUntil(c.t, func(context.Context) error {
			conn, err := tls.Dial("tcp", node.Peer, config)
			require.NoError(c.t, err)
			defer conn.Close()
			if !conn.ConnectionState().PeerCertificates[0].Equal(config.Certificates[0].Leaf) {
				return fmt.Errorf("%s presents the previous certificate", node.ID)
			}
			return nil
		})
	}
}

func waitForMetric(t *testing.T, node *harness.Node, pattern string) {
	t.Helper()
	harness.WaitUntil(t, func(ctx context.Context) error {
		if _, metrics := node.TryGet(ctx, "/metrics"); !regexp.MustCompile("\n" + pattern).MatchString(metrics) {
			return fmt.Errorf("%s does not export %s", node.ID, pattern)
		}
		return nil
	})
}

func (c secureCluster) readProcedure(heading string) *harness.Procedure {
	procedure := harness.ReadProcedure(c.t, "../docs/security.md", heading)
	procedure.Directory = filepath.Dir(c.directory)
	return procedure
}

func TestClientsRotateWithoutRestart(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	anonymous := cluster.loadCertificate("")
	oldToken, oldCertificate := "Bearer "+cluster.readFile("ingest/token"), cluster.loadCertificate("ingest")
	procedure := cluster.readProcedure("Replace a token")
	procedure.RunNextBlock()
	newToken := "Bearer " + cluster.readFile("ingest-2/token")
	cluster.waitForStatusCode(http.StatusForbidden, anonymous, newToken)
	cluster.requireRights(anonymous, oldToken, []string{"ingest"})
	procedure.RunNextBlock()
	cluster.waitForStatusCode(http.StatusUnauthorized, anonymous, oldToken)
	cluster.requireRights(oldCertificate, oldToken, nil)
	cluster.requireRights(anonymous, newToken, []string{"ingest"})

	connected := api.NewTLSClient(cluster.Nodes[0].API, cluster.loadCertificate("read"), "")
	readToken := "Bearer " + cluster.readFile("read/token")
	_, err := connected.GetStatus(t.Context())
	require.NoError(t, err)
	harness.RunCommand(t, "credentials", "revoke", cluster.directory, "read")
	cluster.waitForStatusCode(http.StatusUnauthorized, anonymous, readToken)
	_, err = connected.GetStatus(t.Context())
	require.ErrorContains(t, err, "requires a valid token or client certificate")

	require.NoError(t, os.WriteFile(cluster.directory+"/node/clients.yaml", []byte("admin: {rights: [all]}"), 0o600))
	waitForMetric(t, cluster.Nodes[0], "flowdedup_credentials_reload_failing 1")
	cluster.requireRights(anonymous, newToken, []string{"ingest"})
	cluster.requireRights(anonymous, "", nil)
}

func TestCertificatesRotateWithoutRestart(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	first := cluster.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(100), Name: "before"})
	cluster.readProcedure("Renew certificates").RunNextBlock()
	cluster.waitForNodeCertificate()

	procedure := cluster.readProcedure("Replace the authority")
	procedure.RunNextBlock()
	oldCertificate := cluster.loadCertificate("admin")
	procedure.RunNextBlock()
	cluster.waitForNodeCertificate()
	connected := api.NewTLSClient(cluster.Nodes[0].API, oldCertificate, "")
	_, err := connected.GetStatus(t.Context())
	require.NoError(t, err)
	procedure.RunNextBlock()
	cluster.waitForStatusCode(0, oldCertificate, "")
	_, err = connected.GetStatus(t.Context())
	require.Error(t, err)

	var last time.Time
	for index, node := range cluster.Nodes {
		node.TLS = cluster.loadCertificate("harness")
		node.Client = api.NewTLSClient(node.API, node.TLS, "")
		traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(index), Name: string(node.ID)})
		harness.WaitUntil(t, func(ctx context.Context) (err error) { // The nodes may still be reconnecting.
			last, err = node.TrySendTraces(ctx, traces)
			return err
		})
	}
	require.Len(t, cluster.ReadSealedRecords(first, last), 1+len(cluster.Nodes))
}

func TestReplacementOfTheAuthorityWaitsUntilAgentsReloadTheirCertificates(t *testing.T) {
	findDuration := func(path, pattern, unit string) time.Duration {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		match := regexp.MustCompile(pattern).FindSubmatch(text)
		require.NotNil(t, match, "%s has no match of %s", path, pattern)
		duration, err := time.ParseDuration(string(match[1]) + unit)
		require.NoError(t, err)
		return duration
	}
	waitTime := findDuration("../docs/security.md", `(?s)### Replace the authority.*wait (\d+) minutes.*rm -r next`, "m")
	require.Greater(t, waitTime, findDuration("../deploy/collector/agent.yaml", `reload_interval: (\w+)`, ""))
}
