//go:build long

package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"golang.org/x/sync/errgroup"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	"flowdedup/test/harness"
)

func postBody(
	ctx context.Context, client *http.Client, url, contentType string, body []byte,
) (statusCode int, responseBody []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	return response.StatusCode, responseBody, err
}

// The dialer acts as a TCP load balancer, which sends each connection to the next node.
func TestOnlyHTTPClientsReconnectAndNoExportFails(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Flags: []string{"--max-connection-age=200ms"}})
	traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1), Name: "pay"})
	var grpcDialCount, httpDialCount atomic.Int64
	connection, err := grpc.NewClient("passthrough:///cluster", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", cluster.Nodes[grpcDialCount.Add(1)%3].OTLPGRPC)
		}))
	require.NoError(t, err)
	defer connection.Close()
	httpClient := &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", cluster.Nodes[httpDialCount.Add(1)%3].OTLPHTTP)
		},
	}}
	defer httpClient.CloseIdleConnections()
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)

	const expectedDialCount = 20
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	clients, ctx := errgroup.WithContext(ctx)
	for range 8 {
		clients.Go(func() (err error) {
			for err == nil && httpDialCount.Load() < expectedDialCount {
				_, err = ptraceotlp.NewGRPCClient(connection).Export(ctx, ptraceotlp.NewExportRequestFromTraces(traces))
			}
			return err
		})
	}
	clients.Go(func() error {
		for httpDialCount.Load() < expectedDialCount {
			statusCode, response, err := postBody(ctx, httpClient, "http://localhost/v1/traces", "application/x-protobuf", body)
			if statusCode != http.StatusOK {
				return errors.Join(err, fmt.Errorf("the status is %d: %s", statusCode, response))
			}
		}
		return nil
	})
	require.NoError(t, clients.Wait())
	require.EqualValues(t, 1, grpcDialCount.Load())
}

func TestSlowUploadsDoNotBlockOtherClients(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Flags: []string{"--memory-budget=1GiB"}})
	node := cluster.Nodes[0]
	const uploadCount, chunkSize, chunkCount = 120, 32 << 10, 60
	var uploads sync.WaitGroup
	for range uploadCount {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.OTLPHTTP)
		require.NoError(t, err)
		defer socket.Close()
		uploads.Go(func() {
			_, err := fmt.Fprintf(socket, "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\n"+
				"Content-Type: application/x-protobuf\r\nContent-Length: %d\r\n\r\n", 2<<20)
			for index := 0; index < chunkCount && err == nil; index++ {
				_, err = socket.Write(make([]byte, chunkSize))
				time.Sleep(150 * time.Millisecond)
			}
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		uploads.Wait()
		cancel()
	}()
	attributes := map[string]any{"padding": string(make([]byte, 200<<10))}
	for number := 1; ctx.Err() == nil; number++ {
		span := harness.Span{Trace: harness.NewTraceID(number), Name: "pay", Attributes: attributes}
		_, err := node.TrySendTraces(t.Context(), harness.BuildTraces(span))
		require.NoError(t, err)
		time.Sleep(20 * time.Millisecond)
	}
}

func TestMistakenPathIsNamed(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[0]
	body, err := new(ptrace.JSONMarshaler).MarshalTraces(
		harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1), Name: "pay"}))
	require.NoError(t, err)
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for path, expected := range map[string]int{
		"/v1/traces/v1/traces": 404, "/": 404, "/v1/metrics": 404, "//v1/traces": 200, "/v1/traces/": 200,
	} {
		statusCode, response, err := postBody(t.Context(), client, "http://"+node.OTLPHTTP+path, "application/json", body)
		require.NoError(t, err)
		require.Equal(t, expected, statusCode, path)
		if expected != http.StatusOK {
			var status statuspb.Status
			require.NoError(t, protojson.Unmarshal(response, &status), "%s", response)
			require.Contains(t, status.Message, "at /v1/traces")
		}
	}
}
