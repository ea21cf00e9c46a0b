//go:build long

package test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// delayedConn retains its output during a partition, as the send buffer of a TCP socket does.
type delayedConn struct {
	net.Conn
	mutex         sync.Mutex
	isPartitioned bool
	retained      [][]byte
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isPartitioned {
		return c.Conn.Write(data)
	}
	c.retained = append(c.retained, bytes.Clone(data))
	return len(data), nil
}

func (c *delayedConn) startPartition() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPartitioned = true
}

// endPartition delivers the retained writes one round trip apart, as TCP does after a retransmission timeout.
func (c *delayedConn) endPartition(t *testing.T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, data := range c.retained {
		_, err := c.Conn.Write(data)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
	c.isPartitioned = false
}

// The request reaches the node after its trace's window, and before its cancellation.
func TestRequestWhoseClientHasGoneMayBeSavedWholeAndCountsAsLate(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node, trace := cluster.Nodes[0], harness.NewTraceID(1)
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.OTLPGRPC)
	require.NoError(t, err)
	delayed := &delayedConn{Conn: socket}
	connection, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return delayed, nil }))
	require.NoError(t, err)
	defer connection.Close()
	exportSpans := func(timeout time.Duration, spans ...harness.Span) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		request := ptraceotlp.NewExportRequestFromTraces(harness.BuildTraces(spans...))
		_, err := ptraceotlp.NewGRPCClient(connection).Export(ctx, request)
		return err
	}
	require.NoError(t, exportSpans(time.Minute))
	opening := node.SendSpans(harness.Span{Trace: trace, Name: "awaited"})

	delayed.startPartition()
	require.Error(t, exportSpans(3*time.Second,
		harness.Span{Trace: trace, ID: 2, Parent: 1, Name: "abandoned"},
		harness.Span{Trace: trace, ID: 3, Parent: 1, Name: "abandoned"}))
	time.Sleep(100 * time.Millisecond) // The client writes RST_STREAM asynchronously.
	delayed.endPartition(t)

	last := node.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "awaited"})
	for _, record := range cluster.ReadSealedRecords(opening, last) {
		require.NotContains(t, string(record.Traces), "abandoned")
	}
	require.Contains(t, []uint64{0, 2}, getAPI[api.Stats](t, node, "/api/v1/stats").SpansLate)
}

func TestHTTPRequestThatIsAbandonedDuringAPauseIsNotSaved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[0]
	first := node.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "awaited"})
	node.Pause()
	for statusCode := http.StatusOK; statusCode == http.StatusOK; { // SIGSTOP is asynchronous.
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		statusCode, _ = node.TryGet(ctx, "/healthz")
		cancel()
	}
	traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(2), Name: "abandoned"})
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	client := &http.Client{Timeout: 500 * time.Millisecond}
	_, _, err = postBody(t.Context(), client, "http://"+node.OTLPHTTP+"/v1/traces", "application/x-protobuf", body)
	require.Error(t, err)
	time.Sleep(100 * time.Millisecond) // The client closes the connection asynchronously.
	node.Resume()

	last := node.SendSpans(harness.Span{Trace: harness.NewTraceID(3), Name: "awaited"})
	for _, record := range cluster.ReadSealedRecords(first, last) {
		require.Contains(t, string(record.Traces), "awaited")
	}
}
