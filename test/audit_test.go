//go:build long

package test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

type auditLine struct {
	Node, Event, Client, Method, Path string
	Parameters                        []string
	Change                            map[string]any
	Status                            int
}

// takeAuditLines returns the lines of the audit log at path, and removes that file as a rotation does.
func takeAuditLines(t *testing.T, path string) (lines []auditLine) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NotContains(t, string(content), confidentialText)
	for text := range strings.Lines(string(content)) {
		lines = append(lines, auditLine{})
		require.NoError(t, json.Unmarshal([]byte(text), &lines[len(lines)-1]))
	}
	return lines
}

func TestAuditLogNamesTheClientOfEachChangeAndEachReadOfSpans(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	c := startSecureCluster(t, "--audit-log", path)
	node, id, filter := c.Nodes[0], harness.NewTraceID(1).String(), `{ .card = "`+confidentialText+`" }`
	bucket := api.FormatTime(c.WaitUntilSealed(node.SendSpans(harness.Span{Trace: harness.NewTraceID(1)})).Start)
	lines := takeAuditLines(t, path)
	creation := auditLine{string(node.ID), "change", "anonymous", "POST", "/api/v1/cluster", nil, nil, 200}
	require.Contains(t, lines, creation)
	// `flowdedup up` repeats this request until the nodes have started. No other request has a line.
	for _, line := range lines {
		creation.Status = line.Status
		require.Equal(t, creation, line)
	}

	for _, route := range []string{
		"/api/v1/traces/" + id, "/api/v1/traces/" + id + "/late", "/api/v1/buckets/" + bucket + "/representatives",
		"/api/v1/buckets/" + bucket + "/traces", "/api/v1/keep/traces", "/api/v1/search", "/api/traces/" + id,
		"/api/v3/traces/" + id, "/tempo/api/v2/traces/" + id, "/tempo/api/search", "/tempo/api/search/tag/card/values",
	} {
		statusCode := c.getStatusCode(
			c.loadCertificate(""), "Bearer "+c.readFile("read/token"), "GET "+route+"?q="+url.QueryEscape(filter))
		require.Equal(t, http.StatusOK, statusCode, route)
		expected := auditLine{string(node.ID), "read", "read", "GET", route, []string{"q"}, nil, 0}
		require.Equal(t, []auditLine{expected}, takeAuditLines(t, path))
	}

	admin := []string{"--api", node.API, "--credentials", filepath.Join(c.directory, "admin")}
	harness.RunCommand(t, append([]string{"config", "set", "--max-group-traces=2000"}, admin...)...)
	harness.RunCommand(t, append([]string{"keep", "add", "cards", "--where", filter}, admin...)...)
	require.Equal(t, []auditLine{
		{string(node.ID), "change", "admin", "PATCH", "/api/v1/config", nil, map[string]any{"max_group_traces": 2000.0}, 200},
		{string(node.ID), "change", "admin", "POST", "/api/v1/keep/rules", nil, map[string]any{"name": "cards"}, 200},
	}, takeAuditLines(t, path))
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(node.LogFile)
		return strings.Count(string(log), `msg="change request" client=admin`) == 2
	}, time.Minute, 50*time.Millisecond)

	preview := append([]string{"erase", "--dry-run", "--where", filter}, admin...)
	harness.RunCommand(t, preview...)
	require.Equal(t, []auditLine{{string(node.ID), "read", "admin", "POST", "/api/v1/erasures/preview", nil, nil, 0}},
		takeAuditLines(t, path))

	require.NoError(t, os.Mkdir(path, 0o700))
	requireCommandFailure(t, "write to the audit log", preview...)
	statusCode, body := node.TryGet(t.Context(), "/api/v1/traces/"+id)
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "write to the audit log")
}
