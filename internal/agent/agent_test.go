package agent

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/host"
)

// startProxy answers exports of up to maxSize bytes like a node without a topology, and larger ones like nginx.
func startProxy(t *testing.T, maxSize int64, onRequest func(*http.Request)) (port string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		onRequest(request)
		if _, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxSize)); err != nil {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
		} else if request.URL.Path != otlp.ExportMethod {
			writer.WriteHeader(http.StatusNotFound)
		} else {
			writer.Header().Set("Grpc-Status", "0")
			_, _ = writer.Write(make([]byte, 5))
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	_, port, _ = net.SplitHostPort(server.Listener.Addr().String())
	return port
}

func startEmbedded(t *testing.T, endpoint string) Embedded {
	embedded := NewEmbedded(Config{Host: host.NewSystemHost(), Endpoints: []string{endpoint}})
	var running sync.WaitGroup
	running.Go(func() { embedded.Run(t.Context()) })
	t.Cleanup(running.Wait)
	require.Eventually(t, func() bool { return embedded.CheckReadiness() == nil }, time.Minute, time.Millisecond)
	return embedded
}

func TestRequestThatIsTooLargeForAProxyIsRejectedWithoutARetry(t *testing.T) {
	embedded := startEmbedded(t, "127.0.0.1:"+startProxy(t, 20, func(*http.Request) {}))
	request := otlptest.EncodeField(1, otlptest.EncodeResource("shop"), otlptest.EncodeField(2, otlptest.EncodeSpan(1, 1)))
	_, err := embedded.Export(t.Context(), request)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.EqualValues(t, 1, embedded.GetStatus().AttemptCount)
}

func TestAuthorityHasTheNameAndThePortOfTheEndpoint(t *testing.T) {
	var authority atomic.Value
	endpoint := "localhost:" + startProxy(t, 1<<10, func(request *http.Request) { authority.Store(request.Host) })
	startEmbedded(t, endpoint)
	require.Equal(t, endpoint, authority.Load())
}
