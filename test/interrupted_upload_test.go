//go:build long

package test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

func TestInterruptedUploadGetsARetryableStatus(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[0]
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.OTLPHTTP)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection,
		"POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 20\r\n\r\n{")
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Contains(t, string(body), "the client has closed its side")
}
