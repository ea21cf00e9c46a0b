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

func TestAbandonedRequestsAreNotSaved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[0]
	buildTraces := func(number int, name string) ptrace.Traces {
		return harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(number), Name: name})
	}
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.OTLPGRPC)
	require.NoError(t, err)
	delayed := &delayedConn{Conn: socket}
	connection, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return delayed, nil }))
	require.NoError(t, err)
	defer connection.Close()
	exportTraces := func(traces ptrace.Traces, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := ptraceotlp.NewGRPCClient(connection).Export(ctx, ptraceotlp.NewExportRequestFromTraces(traces))
		return err
	}
	first := node.SendTraces(buildTraces(1, "awaited"))
	require.NoError(t, exportTraces(buildTraces(2, "awaited"), time.Minute))

	delayed.startPartition()
	require.Error(t, exportTraces(buildTraces(3, "gRPC during a partition"), time.Second))
	time.Sleep(100 * time.Millisecond) // The client writes RST_STREAM asynchronously.
	delayed.endPartition(t)

	node.Pause()
	for statusCode := http.StatusOK; statusCode == http.StatusOK; { // SIGSTOP is asynchronous.
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		statusCode, _ = node.TryGet(ctx, "/healthz")
		cancel()
	}
	require.Error(t, exportTraces(buildTraces(4, "gRPC during a pause"), 500*time.Millisecond))
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(buildTraces(5, "HTTP during a pause"))
	require.NoError(t, err)
	client := &http.Client{Timeout: 500 * time.Millisecond}
	_, _, err = postBody(t.Context(), client, "http://"+node.OTLPHTTP+"/v1/traces", "application/x-protobuf", body)
	require.Error(t, err)
	time.Sleep(100 * time.Millisecond) // The client closes the connection asynchronously.
	node.Resume()

	harness.WaitUntil(t, func(context.Context) error { return exportTraces(buildTraces(6, "awaited"), time.Minute) })
	for _, record := range cluster.ReadSealedRecords(first, node.SendTraces(buildTraces(7, "awaited"))) {
		require.Contains(t, string(record.Traces), "awaited")
	}
}
