package ingest

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/test/knownissues"
)

// A gRPC client sends no request before the server's settings, which a paused process does not send.
func TestClientThatTimesOutInTheHandshakeIsReportedAsAbandoned(t *testing.T) {
	var isReported atomic.Bool
	f := startFixture(t, otlptest.GRPC, Config{RecordAbandonedRequest: func() { isReported.Store(true) }}, nil)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.client.Address)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, errors.Join(err, http2.NewFramer(connection, nil).WriteSettings()))
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	_, _ = io.Copy(io.Discard, connection) // The server can close the connection or reset it.
	f.cancel()
	require.NoError(t, f.waitForExit())
	var failure error
	if !isReported.Load() {
		failure = errors.New("RecordAbandonedRequest was not called, so a short pause marks no record")
	}
	knownissues.ExpectFailure(t, failure)
}
