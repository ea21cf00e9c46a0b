package export

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/store/registry"
)

// grpcBackend has gRPC's default size limit, requires a token, and rejects spans named "invalid" or "nested".
type grpcBackend struct {
	collectorpb.UnimplementedTraceServiceServer

	mutex     sync.Mutex
	spanNames []string
	// failureCount is the number of requests with spans that an outage still fails.
	failureCount int
}

func (b *grpcBackend) Export(ctx context.Context, request *exportRequest) (*exportResponse, error) {
	if len(metadata.ValueFromIncomingContext(ctx, "authorization")) == 0 {
		return nil, status.Error(codes.Unauthenticated, "no token")
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var names []string
	for _, resource := range request.GetResourceSpans() {
		for _, span := range resource.GetScopeSpans()[0].GetSpans() {
			if names = append(names, span.GetName()); span.GetName() == "invalid" {
				return nil, status.Error(codes.InvalidArgument, "invalid span")
			} else if span.GetName() == "nested" || b.failureCount > 0 {
				b.failureCount = max(b.failureCount-1, 0)
				return nil, status.Error(codes.Internal, "cannot process the request")
			}
		}
	}
	b.spanNames = append(b.spanNames, names...)
	return &exportResponse{}, nil
}

func (b *grpcBackend) listSpanNames() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.spanNames)
}

func (b *grpcBackend) setFailureCount(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.failureCount = count
}

func startGRPCBackend(t *testing.T) (backend *grpcBackend, endpoint string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	backend, server := new(grpcBackend), grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(server, backend)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return backend, "grpc://" + listener.Addr().String()
}

func newTestWorker(t *testing.T, endpoint string, headers map[string]string) *worker {
	backend, err := NewBackend(host.NewSystemHost().Network, endpoint, headers)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, backend.Close()) })
	config := Config{Backend: backend, Registry: new(registry.Service), Logger: slog.New(slog.DiscardHandler)}
	return &worker{Service: New(config)}
}

// buildParts returns the export form of one trace for each list of span names.
func buildParts(t *testing.T, traces ...[]string) (parts [][]byte) {
	for _, names := range traces {
		scope := new(tracepb.ScopeSpans)
		for _, name := range names {
			scope.Spans = append(scope.Spans, &tracepb.Span{Name: name})
		}
		resource := &tracepb.ResourceSpans{ScopeSpans: []*tracepb.ScopeSpans{scope}}
		data, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{resource}})
		require.NoError(t, err)
		require.NoError(t, otlp.StoredTrace{Data: data}.VisitParts(maxPartSize, func(part []byte) error {
			parts = append(parts, annotatePart(part, &registry.Addition{}))
			return nil
		}))
	}
	return parts
}

func TestLargeTraceIsSplitAndOnlyRejectedTracesAreSkipped(t *testing.T) {
	backend, endpoint := startGRPCBackend(t)
	exporter := newTestWorker(t, endpoint, map[string]string{"Authorization": "Bearer test"})
	large := slices.Repeat([]string{strings.Repeat("x", 1000)}, 10_000)
	oversizedSpan := []string{strings.Repeat("x", 5<<20)}
	parts := buildParts(t, []string{"first"}, []string{"invalid"}, large, oversizedSpan, []string{"last"})
	require.NoError(t, exporter.sendParts(t.Context(), parts))
	require.Equal(t, slices.Concat([]string{"first"}, large, []string{"last"}), backend.listSpanNames())
	require.InDelta(t, 2, testutil.ToFloat64(exporter.rejectedTraces), 0)
}

func TestTraceThatCausesAnInternalErrorIsSkipped(t *testing.T) {
	backend, endpoint := startGRPCBackend(t)
	exporter := newTestWorker(t, endpoint, map[string]string{"Authorization": "Bearer test"})
	parts := buildParts(t, []string{"first"}, []string{"nested"}, []string{"last"})
	require.NoError(t, exporter.sendParts(t.Context(), parts))
	require.Equal(t, []string{"first", "export probe", "last"}, backend.listSpanNames())
	require.InDelta(t, 1, testutil.ToFloat64(exporter.rejectedTraces), 0)
}

func TestOutageWithInternalErrorsSkipsNothing(t *testing.T) {
	for failureCount := range 10 {
		backend, endpoint := startGRPCBackend(t)
		backend.setFailureCount(failureCount)
		exporter := newTestWorker(t, endpoint, map[string]string{"Authorization": "Bearer test"})
		parts := buildParts(t, []string{"first"}, []string{"second"}, []string{"last"})
		for attempt := 0; exporter.sendParts(t.Context(), parts) != nil; attempt++ {
			require.Less(t, attempt, failureCount)
		}
		require.Subset(t, backend.listSpanNames(), []string{"first", "second", "last"})
	}
}

func TestTraceThatKeepsBreakingTheConnectionIsSkippedButAThrottledOneIsNot(t *testing.T) {
	var lastCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch body, _ := io.ReadAll(request.Body); {
		case bytes.Contains(body, []byte("crash")):
			panic(http.ErrAbortHandler)
		case bytes.Contains(body, []byte("throttled")):
			writer.WriteHeader(http.StatusTooManyRequests)
		case bytes.Contains(body, []byte("last")):
			lastCount.Add(1)
		}
	}))
	defer server.Close()
	exporter, parts := newTestWorker(t, server.URL, nil), buildParts(t, []string{"crash"}, []string{"last"})
	exporter.failingSince = time.Now().Add(-maxRetryTime / 2)
	require.Error(t, exporter.sendParts(t.Context(), parts))

	exporter.failingSince = time.Now().Add(-2 * maxRetryTime)
	require.NoError(t, exporter.sendParts(t.Context(), parts))
	require.EqualValues(t, 1, lastCount.Load())
	require.Error(t, exporter.sendParts(t.Context(), buildParts(t, []string{"throttled"})))
	require.InDelta(t, 1, testutil.ToFloat64(exporter.rejectedTraces), 0)
}

func TestMisconfigurationSkipsNothing(t *testing.T) {
	_, grpcEndpoint := startGRPCBackend(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Retry-After", "7")
		writer.WriteHeader(map[string]int{"/v1/traces": 429, "/wrong": 404, "/rejects-all": 400}[request.URL.Path])
	}))
	defer server.Close()
	for _, endpoint := range []string{grpcEndpoint, server.URL + "/wrong", server.URL + "/rejects-all", server.URL} {
		exporter := newTestWorker(t, endpoint, nil)
		err := exporter.sendParts(t.Context(), buildParts(t, []string{"span"}))
		require.Error(t, err, endpoint)
		require.Zero(t, testutil.ToFloat64(exporter.rejectedTraces))
		if endpoint == server.URL {
			require.Equal(t, 7*time.Second, getRetryAfter(err))
		}
	}
}

func TestInvalidEndpointIsRefusedWithoutItsSecret(t *testing.T) {
	for _, endpoint := range []string{"127.0.0.1:4317", "ftp://127.0.0.1", "https://user:secret@127.0.0.1"} {
		_, err := NewBackend(nil, endpoint, nil)
		require.ErrorContains(t, err, "SCHEME://HOST:PORT")
		require.NotContains(t, err.Error(), "secret")
	}
}
