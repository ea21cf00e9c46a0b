package ingest

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/security"
	"flowdedup/internal/testkit/simhost"
)

// countDeniedConnections returns the number of connections that 100 denied requests use, one each second.
func countDeniedConnections(t *testing.T, contentType string, certificates []tls.Certificate) int64 {
	var dialCount atomic.Int64
	loopback := simhost.NewLoopback()
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Protocols: new(http.Protocols),
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dialCount.Add(1)
			return loopback.DialContext(ctx)
		},
	}
	defer transport.CloseIdleConnections()
	config := Config{
		Authorize: func(string, *tls.ConnectionState, *security.Grant) error { return errors.New("unknown token") },
		GetLoad:   func() admission.Load { return admission.Load{} },
		GetTime:   func() model.Time { return model.Time(time.Now().UnixMilli()) },
		// The default age can end an HTTP connection after 90 s.
		MaxConnectionAge: time.Hour,
	}
	isGRPC := contentType == otlptest.GRPC
	transport.Protocols.SetHTTP1(!isGRPC)
	transport.Protocols.SetHTTP2(isGRPC)
	transport.Protocols.SetUnencryptedHTTP2(isGRPC)
	field, protocol, path, scheme := &config.HTTPListener, "http/1.1", tracesPath, "http"
	if isGRPC {
		field, protocol, path = &config.GRPCListener, "h2", otlp.ExportMethod
	}
	*field = loopback
	if certificates != nil {
		*field = tls.NewListener(loopback, &tls.Config{Certificates: certificates, NextProtos: []string{protocol}})
		scheme = "https"
	}
	receiver, done := New(config), make(chan error)
	go func() { done <- receiver.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	for range 100 {
		request, err := http.NewRequestWithContext(
			t.Context(), http.MethodPost, scheme+"://node"+path, bytes.NewReader(make([]byte, 5)))
		require.NoError(t, err)
		request.Header.Set("Content-Type", contentType)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		time.Sleep(time.Second)
	}
	require.EqualValues(t, 100, receiver.counters.requests[unauthenticated].Load())
	return dialCount.Load()
}

func TestDeniedClientReconnectsOnlyForAHandshakeEvery30Seconds(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	for _, contentType := range []string{otlptest.GRPC, otlptest.Protobuf} {
		for expectedCount, certificates := range map[int64][]tls.Certificate{1: nil, 4: certificateSource.TLS.Certificates} {
			synctest.Test(t, func(t *testing.T) {
				count := countDeniedConnections(t, contentType, certificates)
				require.Equal(t, expectedCount, count, contentType)
			})
		}
	}
}
