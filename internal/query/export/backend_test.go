package export

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

func sendToHandler(t *testing.T, path string, requestCount int, handler http.HandlerFunc) (err error) {
	server := httptest.NewServer(handler)
	defer server.Close()
	backend, err := NewBackend(host.NewSystemHost().Network, server.URL+path, nil)
	require.NoError(t, err)
	defer backend.Close()
	for range requestCount {
		_, err = backend.sendRequest(t.Context(), nil)
	}
	return err
}

func TestRetryAfterIsRead(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		"7": 7 * time.Second, "Sat, 01 Jan 2000 00:01:00 GMT": time.Minute,
		"Saturday, 01-Jan-00 00:00:09 GMT": 9 * time.Second, "Fri, 31 Dec 1999 23:59:00 GMT": 0,
		"-1": 0, "soon": 0, "99999999999999999999": maxRetryAfter,
	} {
		err := sendToHandler(t, "", 1, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Date", "Sat, 01 Jan 2000 00:00:00 GMT")
			writer.Header().Set("Retry-After", value)
			writer.WriteHeader(http.StatusTooManyRequests)
		})
		require.Equal(t, expected, getRetryAfter(err), value)
	}
}

func TestBaseURLGetsTheTracesPath(t *testing.T) {
	for _, test := range []struct {
		configuredPath string
		// expectedPaths are those of two requests. The backend takes only the last.
		expectedPaths []string
	}{
		{"", []string{"/v1/traces", "/v1/traces"}},
		{"/", []string{"/v1/traces", "/v1/traces"}},
		{"/otlp", []string{"/otlp", "/otlp/v1/traces", "/otlp/v1/traces"}},
		{"/otlp/", []string{"/otlp/", "/otlp/v1/traces", "/otlp/v1/traces"}},
		{"/otlp/v1/traces", []string{"/otlp/v1/traces", "/otlp/v1/traces"}},
		{"/v2/trace/otlp", []string{"/v2/trace/otlp", "/v2/trace/otlp"}},
	} {
		var paths []string
		err := sendToHandler(t, test.configuredPath, 2, func(writer http.ResponseWriter, request *http.Request) {
			paths = append(paths, request.URL.Path)
			if request.URL.Path != test.expectedPaths[len(test.expectedPaths)-1] {
				writer.WriteHeader(http.StatusNotFound)
			}
		})
		require.NoError(t, err)
		require.Equal(t, test.expectedPaths, paths)
	}
	require.ErrorContains(t, sendToHandler(t, "/absent", 1, http.NotFound), `404 for the path "/absent/v1/traces"`)
}

func TestOnlyAnOTLPResponseAcknowledges(t *testing.T) {
	for response, isValid := range map[[2]string]bool{
		{"", ""}: true, {"application/x-protobuf", "\n\x00"}: true, {"application/json", `{"partialSuccess":{}}`}: true,
		{"text/html; charset=utf-8", ""}: true, {"text/plain", "ok"}: false, {"application/json", `{"data":[]}`}: false,
		{"text/html; charset=utf-8", "<p>"}: false, {"text/html", "\n\x00"}: false,
		{"application/json", `{"partialSuccess":{"added":1},"added":1}`}: true,
	} {
		_, err := decodeResponse(response[0], []byte(response[1]))
		require.Equal(t, isValid, err == nil, response)
	}
}

func TestInvalidEndpointIsRefusedWithoutItsSecret(t *testing.T) {
	for _, endpoint := range []string{
		"127.0.0.1:4317", "ftp://127.0.0.1", "https://user:secret@127.0.0.1", "grpc://127.0.0.1", "http://127.0.0.1:70000",
		"http://:4318",
	} {
		_, err := NewBackend(nil, endpoint, nil)
		require.ErrorContains(t, err, "SCHEME://HOST:PORT")
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestConnectionToAHungReplicaIsReplaced(t *testing.T) {
	hang := func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
	runWithBrokenFirstConnection(t, hang, func(t *testing.T, backend *Backend) {
		_, err := backend.sendRequest(t.Context(), nil)
		require.ErrorContains(t, err, "deadline exceeded")
		time.Sleep(minRetryDelay)
		_, err = backend.sendRequest(t.Context(), nil)
		require.NoError(t, err)
	})
}

func TestConnectionToAFailingReplicaIsReplaced(t *testing.T) {
	reject := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadRequest) }
	runWithBrokenFirstConnection(t, reject, func(t *testing.T, backend *Backend) {
		for range maxSocketFailures {
			_, err := backend.sendRequest(t.Context(), nil)
			require.ErrorIs(t, err, errRejected)
			time.Sleep(time.Second)
		}
		_, err := backend.sendRequest(t.Context(), nil)
		require.NoError(t, err)
	})
}

// runWithBrokenFirstConnection runs test for each protocol, with a backend whose first connection brokenHandler serves.
func runWithBrokenFirstConnection(t *testing.T, brokenHandler http.HandlerFunc, test func(*testing.T, *Backend)) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	type brokenKey struct{}
	for _, scheme := range []string{"grpc", "http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{t: t, listener: simhost.NewLoopback(), respond: func([]string, int) reply { return reply{} }}
				handler, listener, connectionCount := http.Handler(f), net.Listener(f.listener), 0
				switch scheme {
				case "grpc":
					server := grpc.NewServer()
					collectorpb.RegisterTraceServiceServer(server, f)
					handler = server
				case "https":
					listener = tls.NewListener(listener,
						&tls.Config{Certificates: certificateSource.TLS.Certificates, NextProtos: []string{"h2"}})
				}
				server := &http.Server{
					Protocols: new(http.Protocols),
					ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
						connectionCount++
						return context.WithValue(ctx, brokenKey{}, connectionCount == 1)
					},
					Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						if request.Context().Value(brokenKey{}).(bool) {
							brokenHandler(writer, request)
							return
						}
						handler.ServeHTTP(writer, request)
					}),
				}
				server.Protocols.SetHTTP1(true)
				server.Protocols.SetHTTP2(true)
				server.Protocols.SetUnencryptedHTTP2(true)
				go func() { _ = server.Serve(listener) }()
				defer server.Close()
				backend, err := NewBackend(f, scheme+"://example.com:4317", map[string]string{"Authorization": "Bearer test"})
				require.NoError(t, err)
				defer backend.Close()
				if scheme == "https" {
					backend.transport.TLSClientConfig = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
				}
				test(t, backend)
			})
		})
	}
}
