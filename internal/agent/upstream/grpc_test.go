package upstream

import (
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
)

// dialTLSServer returns a session with a server whose name is ::1, and the path of the session's token file.
func dialTLSServer(t *testing.T, server *httptest.Server) (session Session, tokenPath string) {
	server.StartTLS()
	t.Cleanup(server.Close)
	directory := t.TempDir()
	flags := credential.ClientFlags{CAFile: filepath.Join(directory, "ca"), TokenFile: filepath.Join(directory, "token")}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(flags.CAFile, authority, 0o600))
	require.NoError(t, os.WriteFile(flags.TokenFile, []byte("first"), 0o600))
	dial := NewGRPCDialer(GRPCConfig{Network: host.NewSystemHost().Network, Credentials: flags})
	session, err := dial(t.Context(), server.Listener.Addr().String(), "::1")
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session, flags.TokenFile
}

func TestTLSSessionSendsAValidAuthorityAndNoticesNewCredentials(t *testing.T) {
	authorities := make(chan string, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		authorities <- request.Host
	}))
	server.EnableHTTP2 = true
	session, tokenPath := dialTLSServer(t, server)
	session.Export(t.Context(), Payload{}, 0)
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	require.Equal(t, "[::1]:"+port, <-authorities)
	require.False(t, session.HasOldCredentials())
	require.NoError(t, os.WriteFile(tokenPath, []byte("second"), 0o600))
	require.True(t, session.HasOldCredentials())
}

func TestFailedProbeNamesAServerWithoutALPN(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{NextProtos: []string{}}
	session, _ := dialTLSServer(t, server)
	_, err := session.Probe(t.Context(), 0)
	require.ErrorContains(t, err, "has not chosen h2")
}
