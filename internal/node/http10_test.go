package node

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"flowdedup/internal/platform/host"

	"github.com/stretchr/testify/require"
)

func TestAbortedHTTP10ResponseEndsWithAReset(t *testing.T) {
	body := make([]byte, 1<<20)
	server := httptest.NewUnstartedServer(resetIncompleteResponses(http.HandlerFunc(
		func(writer http.ResponseWriter, request *http.Request) {
			if _, _ = writer.Write(body); request.URL.Path == "/aborted" {
				panic(http.ErrAbortHandler)
			}
		})))
	require.NoError(t, server.Listener.Close())
	listener, err := host.NewSystemHost().Network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	sockets := &socketListener{Listener: listener}
	server.Listener, server.Config.ConnContext = sockets, sockets.addSocket
	server.Start()
	defer server.Close()
	readResponse := func(path string) ([]byte, error) {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", sockets.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, "GET "+path+" HTTP/1.0\r\n\r\n")
		require.NoError(t, err)
		return io.ReadAll(connection)
	}

	response, err := readResponse("/whole")
	require.NoError(t, err)
	require.Greater(t, len(response), len(body))
	_, err = readResponse("/aborted")
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestNoTLSRecordOfAnHTTP10ResponseEndsAfterACompleteLine(t *testing.T) {
	var body []byte
	for size := range 1000 {
		body = fmt.Appendf(body, "{\"text\":%q}\n", strings.Repeat("a", size))
	}
	server := httptest.NewUnstartedServer(resetIncompleteResponses(http.HandlerFunc(
		func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/x-ndjson")
			for line := range bytes.Lines(body) {
				_, _ = writer.Write(line)
				_ = http.NewResponseController(writer).Flush()
			}
		})))
	sockets := &socketListener{Listener: server.Listener}
	server.Listener, server.Config.ConnContext = sockets, sockets.addSocket
	server.StartTLS()
	defer server.Close()
	dialer := tls.Dialer{Config: server.Client().Transport.(*http.Transport).TLSClientConfig}
	connection, err := dialer.DialContext(t.Context(), "tcp", sockets.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	var response []byte
	for record := make([]byte, 1<<20); !bytes.HasSuffix(response, body); {
		require.False(t, bytes.HasSuffix(response, []byte("\n")) || bytes.HasSuffix(response, []byte("}")), len(response))
		size, err := connection.Read(record)
		require.Positive(t, size, err)
		response = append(response, record[:size]...)
	}
}
