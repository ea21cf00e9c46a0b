//go:build long

package test

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
)

const confidentialText = "card-4111111111111111"

// secureCluster is a cluster whose nodes use the credentials in directory.
type secureCluster struct {
	*harness.Cluster
	t         *testing.T
	directory string
}

func startSecureCluster(t *testing.T, flags ...string) secureCluster {
	cluster := harness.Start(t, harness.Options{Flags: flags})
	return secureCluster{Cluster: cluster, t: t, directory: cluster.EnableTLS()}
}

// loadCertificate returns a configuration that trusts the nodes and presents the certificate of client, if any, even
// to a server that does not list its authority.
func (c secureCluster) loadCertificate(client string) *tls.Config {
	flags := credential.ClientFlags{CAFile: filepath.Join(c.directory, "node", "ca.crt")}
	if client != "" {
		flags.Credentials = filepath.Join(c.directory, client)
	}
	config, _, err := flags.Load()
	require.NoError(c.t, err)
	for _, certificate := range config.Certificates {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	return config
}

func (c secureCluster) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(c.directory, name))
	require.NoError(c.t, err)
	return string(content)
}

// getStatusCode returns the status of route, such as "GET /metrics", or zero if the connection fails.
func (c secureCluster) getStatusCode(config *tls.Config, authorization, route string) int {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+c.Nodes[0].API+path, nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", authorization)
	return sendForStatusCode(&harness.Node{TLS: config}, request)
}

func sendForStatusCode(client *harness.Node, request *http.Request) int {
	response, err := client.TryRequest(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func encodeConfidentialSpan(t *testing.T) []byte {
	payload, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(harness.Span{
		Trace: harness.NewTraceID(1), Service: confidentialText, Name: confidentialText,
		Attributes: map[string]any{"error.type": confidentialText},
	}))
	require.NoError(t, err)
	return payload
}

func TestListenersOutsideLoopbackRequireCredentials(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--otlp-grpc", "--otlp-http", "--api", "--peer"} {
		for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
			requireCommandFailure(t, "requires --credentials", "serve", "--data-dir", os.DevNull,
				"--seeds=127.0.0.1:0", "--advertise-host=127.0.0.1", flag, address)
		}
	}
}

func TestEachRequestRequiresItsRight(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t, "--log-level=debug", "--log-json")
	anonymous, secrets := cluster.loadCertificate(""), []string{confidentialText, "PRIVATE KEY"}
	cluster.requireRights(anonymous, "", nil)
	cluster.requireRights(anonymous, "Bearer "+confidentialText, nil)
	cluster.requireRights(cluster.loadCertificate("node"), "", nil)
	for client, rights := range map[string][]string{
		"ingest": {"ingest"}, "read": {"read"}, "metrics": {"metrics"}, "admin": {"read", "metrics", "admin"},
	} {
		token := cluster.readFile(client + "/token")
		secrets = append(secrets, token)
		cluster.requireRights(anonymous, "Bearer "+token, rights)
		cluster.requireRights(cluster.loadCertificate(client), "", rights)
	}

	cluster.WaitUntilSealed(time.Now())
	for _, node := range cluster.Nodes {
		statusCode, metrics := node.TryGet(t.Context(), "/metrics")
		require.Equal(t, http.StatusOK, statusCode)
		node.Kill()
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.Regexp(t, `^(\{"time":.*\}\n)+$`, string(log))
		for _, secret := range secrets {
			require.NotContains(t, string(log)+metrics, secret)
		}
	}
}

// requireRights requires that a client can use exactly the routes of rights, which is nil for an unknown client.
func (c secureCluster) requireRights(config *tls.Config, authorization string, rights []string) {
	deniedMessage, deniedStatus := "lacks the ingest right", http.StatusForbidden
	if rights == nil {
		deniedMessage, deniedStatus = "valid token or client certificate with the ingest right", http.StatusUnauthorized
	}
	for right, routes := range map[string][]string{
		"":        {"GET /healthz"},
		"read":    {"GET /", "HEAD /assets/main.js", "GET /api/v1/status"},
		"metrics": {"GET /metrics"},
		"admin":   {"GET /debug/pprof/heap", "PATCH /api/v1/config", "POST /api/v1/nodes/declare-lost"},
	} {
		for _, route := range routes {
			expected := http.StatusOK
			if right != "" && !slices.Contains(rights, right) {
				expected = deniedStatus
			} else if strings.HasPrefix(route, "P") {
				expected = http.StatusBadRequest // The request has no body.
			}
			require.Equal(c.t, expected, c.getStatusCode(config, authorization, route), "%s with %v", route, rights)
		}
	}
	node := c.Nodes[0]
	for contentType, address := range map[string]string{otlptest.GRPC: node.OTLPGRPC, otlptest.Protobuf: node.OTLPHTTP} {
		client := otlptest.Client{Address: address, ContentType: contentType, Authorization: authorization, TLS: config}
		harness.WaitUntil(c.t, func(context.Context) error {
			switch response := client.Send(c.t, "identity", encodeConfidentialSpan(c.t)); {
			case !slices.Contains(rights, "ingest"):
				response.RequireStatus(c.t, codes.Unavailable, http.StatusServiceUnavailable, deniedMessage)
			case response.Code == codes.Unavailable:
				require.NotContains(c.t, response.Message, "ingest right")
				return localcluster.ErrRefused
			default:
				response.RequireStatus(c.t, codes.OK, http.StatusOK, "")
			}
			return nil
		})
	}
}

func TestListenersCloseUnauthenticatedConnections(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	node := cluster.Nodes[0]
	harness.RunCommand(t, "credentials", "create", filepath.Join(cluster.directory, "other"), "--hosts=127.0.0.1")
	openSocket := func(address string) net.Conn {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(harness.Timeout)))
		return socket
	}
	var plaintextSockets []net.Conn
	for _, address := range []string{node.OTLPGRPC, node.OTLPHTTP, node.API, node.Peer} {
		clients := []string{"other/node", "other/admin"}
		if address == node.Peer {
			clients = append(clients, "", "admin", "harness")
		}
		for _, client := range clients {
			config := cluster.loadCertificate(client)
			config.ServerName = credential.PeerName
			_, err := tls.Client(openSocket(address), config).Read(make([]byte, 1))
			require.ErrorContains(t, err, "remote error: tls:", "%q on %s", client, address)
		}
		idle, active := openSocket(address), openSocket(address)
		_, err := io.WriteString(active, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		plaintextSockets = append(plaintextSockets, idle, active)
	}
	for _, socket := range plaintextSockets {
		response, err := io.ReadAll(socket)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s keeps the connection open", socket.RemoteAddr())
		require.NotContains(t, string(response), "200 OK")
	}
	requireCommandFailure(t, "unknown authority", "status", "--api", node.API,
		"--credentials", filepath.Join(cluster.directory, "other/admin"))
}

func TestRemovedNodeLosesAccessToPeerPorts(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	survivor, lost := cluster.Nodes[0], cluster.Nodes[2]
	config := cluster.loadCertificate("node")
	config.ServerName = credential.PeerName
	lost.Kill()
	harness.WaitUntil(t, func(ctx context.Context) error {
		return survivor.Client.ChangeNodes(ctx, api.DeclareNodesLost, lost.ID)
	})
	conn, err := tls.Dial("tcp", survivor.Peer, config)
	require.NoError(t, err)
	defer conn.Close()
	// A TLS 1.3 client learns of a rejected certificate at its first read. Otherwise the node closes without an alert.
	require.NoError(t, conn.SetDeadline(time.Now().Add(harness.Timeout)))
	require.NoError(t, conn.CloseWrite())
	var failure error
	if _, err = conn.Read(make([]byte, 1)); !strings.Contains(fmt.Sprint(err), "remote error: tls:") {
		failure = fmt.Errorf("the key of %s is still accepted: the read has returned %w", lost.ID, err)
	}
	knownissues.ExpectFailure(t, failure)
}

func TestCommandsAndWebPageUseCredentials(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	node, directory := cluster.Nodes[0], cluster.directory
	harness.RunCommand(t, "gen", "--verify", "--duration=3s", "--rate=500", "--endpoint", node.OTLPGRPC, "--api", node.API,
		"--credentials", directory+"/ingest", "--api-token-file", directory+"/read/token")

	file := filepath.Join(t.TempDir(), "request.pb")
	require.NoError(t, os.WriteFile(file, encodeConfidentialSpan(t), 0o600))
	send := []string{"send", file, "--endpoint", node.OTLPGRPC, "--tls-ca", directory + "/ingest/ca.crt", "--token-file"}
	requireCommandFailure(t, "lacks the ingest right", append(send, directory+"/read/token")...)
	require.Contains(t, harness.RunCommand(t, append(send, directory+"/ingest/token")...), "sent 1 spans")
	change := []string{"config", "set", "--retention=2d", "--yes", "--api", node.API, "--credentials"}
	requireCommandFailure(t, "lacks the admin right", append(change, directory+"/read")...)
	require.Regexp(t, "retention +(48h|2d)", harness.RunCommand(t, append(change, directory+"/admin")...))

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+node.API, nil)
	require.NoError(t, err)
	request.SetBasicAuth("anyone", cluster.readFile("read/token"))
	require.Equal(t, http.StatusOK, sendForStatusCode(&harness.Node{TLS: cluster.loadCertificate("")}, request))
}

func TestLoopbackClusterRefusesOtherOrigins(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[0]
	sendRequest := func(method, address, path, hostHeader, contentType string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+path, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Host = hostHeader
		request.Header.Set("Content-Type", cmp.Or(contentType, otlptest.JSON))
		return sendForStatusCode(node, request)
	}
	for hostHeader, expected := range map[string]int{
		"localhost": http.StatusOK, "LocalHost.:80": http.StatusOK, "127.0.0.1:80": http.StatusOK, "[::1]:80": http.StatusOK,
		"rebound.example:80": http.StatusForbidden, "localhost.example": http.StatusForbidden,
	} {
		require.Equal(t, expected, sendRequest(http.MethodGet, node.API, "/api/v1/status", hostHeader, ""), hostHeader)
		require.Equal(t, expected, sendRequest(http.MethodGet, node.API, "/metrics", hostHeader, ""), hostHeader)
		require.Equal(t, expected, sendRequest(http.MethodPost, node.OTLPHTTP, "/v1/traces", hostHeader, ""), hostHeader)
	}
	// A page can send text/plain without a preflight request, and any other type only if that request succeeds.
	require.Equal(t, http.StatusUnsupportedMediaType,
		sendRequest(http.MethodPost, node.OTLPHTTP, "/v1/traces", "", "text/plain"))
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(http.MethodOptions, node.OTLPHTTP, "/v1/traces", "", ""))
	origin := http.Header{"Origin": {"https://page.example"}}
	read := requestAPI(t, node, http.MethodGet, "/api/v1/status", "", origin)
	require.Empty(t, read.header.Get("Access-Control-Allow-Origin"))
	change := requestAPI(t, node, http.MethodPost, "/api/v1/nodes/drain", `{"nodes":["node-0"]}`, origin)
	require.Equal(t, http.StatusForbidden, change.statusCode)
}

func TestSendAndGenDoNotRetryARefusedCredential(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	node, file := cluster.Nodes[0], t.TempDir()+"/request"
	require.NoError(t, os.WriteFile(file, encodeConfidentialSpan(t), 0o600))
	for _, arguments := range [][]string{
		{"send", "--timeout=1h", "--endpoint=" + node.OTLPGRPC, file},
		{"gen", "--duration=1h", "--endpoint=" + node.OTLPGRPC},
		{"gen", "--duration=1h", "--endpoint=" + node.OTLPHTTP, "--protocol=http"},
	} {
		result := harness.TryCommand(t, append(arguments, "--credentials="+cluster.directory+"/read")...)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, "lacks the ingest right")
	}
}
