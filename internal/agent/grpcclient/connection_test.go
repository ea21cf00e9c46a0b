package grpcclient

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const testMethod = "/test.Service/Call"

type bytesCodec struct{}

func (bytesCodec) Name() string { return "proto" }

func (bytesCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(message.([]byte))}, nil
}

func (bytesCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*[]byte) = data.Materialize()
	return nil
}

// connectToServer starts a server of grpc-go, with small windows and few streams.
func connectToServer(t *testing.T, handle func(context.Context, []byte) ([]byte, error)) (*Connection, *grpc.Server) {
	server := grpc.NewServer(grpc.ForceServerCodecV2(bytesCodec{}), grpc.MaxConcurrentStreams(4),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			var request []byte
			if err := stream.RecvMsg(&request); err != nil {
				return err
			}
			response, err := handle(stream.Context(), request)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	headers := []hpack.HeaderField{{Name: "token", Value: strings.Repeat("~", 20<<10)}}
	c := NewConnection(socket, Config{Scheme: "http", Authority: "test", Headers: headers})
	t.Cleanup(c.Close)
	return c, server
}

func TestConcurrentCallsOfAnySizeGetTheirResponses(t *testing.T) {
	c, _ := connectToServer(t, func(ctx context.Context, request []byte) ([]byte, error) {
		header := metadata.Pairs("echo", strings.Join(metadata.ValueFromIncomingContext(ctx, "name"), ""))
		return request[len(request)/2:], grpc.SetHeader(ctx, header)
	})
	_, err := c.Invoke(t.Context(), Request{Method: testMethod}) // The settings arrive.
	require.NoError(t, err)
	var calls sync.WaitGroup
	for index := range 84 {
		calls.Go(func() {
			message, name := make([]byte, 1<<(index%21)-1), strings.Repeat("n", index)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(message)
			response, err := c.Invoke(t.Context(), Request{
				Method: testMethod, Headers: [2]hpack.HeaderField{{Name: "name", Value: name}},
				Message: [2][]byte{message[:len(message)/3], message[len(message)/3:]},
			})
			assert.True(t, bytes.Equal(message[len(message)/2:], response.Message), "error: %v", err)
			assert.Equal(t, name, response.GetField("echo"))
		})
	}
	calls.Wait()
}

func TestFailureKeepsItsCodeMessageAndDetails(t *testing.T) {
	expected, _ := status.New(codes.Unavailable, "100% of \"é\"").WithDetails(&errdetails.ErrorInfo{Reason: "REASON"})
	c, _ := connectToServer(t, func(_ context.Context, request []byte) ([]byte, error) {
		if len(request) > 0 {
			return make([]byte, maxResponseSize), nil
		}
		return nil, expected.Err()
	})
	response, err := c.Invoke(t.Context(), Request{Method: testMethod})
	require.ErrorIs(t, err, expected.Err())
	require.False(t, response.IsUnsent)
	_, err = c.Invoke(t.Context(), Request{Method: testMethod, Message: [2][]byte{{1}}})
	require.ErrorContains(t, err, "the response exceeds")
	response, err = c.Invoke(t.Context(), Request{Method: testMethod, Message: [2][]byte{make([]byte, 16<<20)}})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.True(t, response.IsUnsent)
}

func TestCancellationAndTimeoutReachTheServer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	hasEnded := make(chan struct{})
	c, _ := connectToServer(t, func(ctx context.Context, _ []byte) ([]byte, error) {
		deadline, _ := ctx.Deadline()
		assert.WithinDuration(t, time.Now().Add(time.Hour), deadline, time.Minute)
		cancel()
		<-ctx.Done()
		close(hasEnded)
		return nil, nil
	})
	response, err := c.Invoke(ctx, Request{Method: testMethod})
	require.Equal(t, codes.Canceled, status.Code(err))
	require.False(t, response.IsUnsent)
	<-hasEnded
}

func TestDrainingServerFinishesItsCallsAndTakesNoOther(t *testing.T) {
	hasStarted, mayFinish := make(chan struct{}), make(chan struct{})
	c, server := connectToServer(t, func(context.Context, []byte) ([]byte, error) {
		close(hasStarted)
		<-mayFinish
		return nil, nil
	})
	var calls sync.WaitGroup
	calls.Go(func() {
		_, err := c.Invoke(t.Context(), Request{Method: testMethod})
		assert.NoError(t, err)
	})
	<-hasStarted
	calls.Go(server.GracefulStop)
	<-c.GetEnd()
	response, err := c.Invoke(t.Context(), Request{Method: testMethod})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.True(t, response.IsUnsent)
	close(mayFinish)
	calls.Wait()
}

// Only IsUnsent lets an agent tell its client that a request is not saved.
func TestSentCallIsUnsentOnlyIfTheServerSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		respond  func(*http2.Framer) error
		isUnsent bool
	}{
		"closed":        {func(*http2.Framer) error { return nil }, false},
		"reset":         {func(f *http2.Framer) error { return f.WriteRSTStream(1, http2.ErrCodeInternal) }, false},
		"refused":       {func(f *http2.Framer) error { return f.WriteRSTStream(1, http2.ErrCodeRefusedStream) }, true},
		"GOAWAY before": {func(f *http2.Framer) error { return f.WriteGoAway(0, http2.ErrCodeNo, nil) }, true},
		"GOAWAY after":  {func(f *http2.Framer) error { return f.WriteGoAway(1, http2.ErrCodeNo, nil) }, false},
		"no status":     {func(f *http2.Framer) error { return f.WriteData(1, true, make([]byte, prefixSize)) }, false},
	} {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			_, _ = io.CopyN(io.Discard, server, int64(len(http2.ClientPreface)))
			framer := http2.NewFramer(server, server)
			for frame, err := framer.ReadFrame(); err == nil && frame.Header().Type != http2.FrameData; {
				frame, err = framer.ReadFrame()
			}
			assert.NoError(t, test.respond(framer))
		}()
		response, err := NewConnection(client, Config{}).Invoke(t.Context(), Request{Method: testMethod})
		require.Error(t, err, name)
		require.Equal(t, test.isUnsent, response.IsUnsent, name)
	}
}

func TestServerThatDoesNotReadDelaysNoCancellation(t *testing.T) {
	client, _ := net.Pipe()
	c := NewConnection(client, Config{})
	defer c.Close()
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		response, err := c.Invoke(ctx, Request{Method: testMethod, Message: [2][]byte{make([]byte, 1<<20)}})
		cancel()
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
		require.True(t, response.IsUnsent)
	}
}
