package harness

import (
	"context"
	"io"
	"net/http"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/credential"
	"flowdedup/internal/query/api"
)

// EnableTLS runs `flowdedup credentials create`, restarts every node with the result, and returns its directory.
// The harness then uses the certificate of the client "harness", which has every right.
func (c *Cluster) EnableTLS() string {
	c.t.Helper()
	directory := filepath.Join(c.t.TempDir(), "credentials")
	RunCommand(c.t, "credentials", "create", directory, "--hosts=127.0.0.1")
	RunCommand(c.t, "credentials", "add", directory, "harness", "--rights=ingest,read,metrics,admin")
	config, _, err := credential.ClientFlags{Credentials: filepath.Join(directory, "harness")}.Load()
	require.NoError(c.t, err)
	for _, node := range c.Nodes {
		node.Kill()
		node.Argv = append(node.Argv, "--credentials="+filepath.Join(directory, "node"))
		node.TLS, node.Client = config, api.NewTLSClient(node.API, config, "")
		node.Start()
	}
	for _, node := range c.Nodes {
		node.WaitUntilReady()
	}
	return directory
}

// TryRequest sends request on a new connection, since a pooled one would fail after a restart of the node. It
// replaces the URL's scheme if n.TLS is set.
func (n *Node) TryRequest(request *http.Request) (*http.Response, error) {
	if n.TLS != nil {
		request.URL.Scheme = "https"
	}
	return (&http.Transport{TLSClientConfig: n.TLS, DisableKeepAlives: true}).RoundTrip(request)
}

// TryGet returns the status code and body for path on the API address, or zero and the text of an error.
func (n *Node) TryGet(ctx context.Context, path string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.API+path, nil)
	if err != nil {
		return 0, err.Error()
	}
	response, err := n.TryRequest(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}
