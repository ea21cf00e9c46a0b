package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"flowdedup/internal/testkit/simhost"

	"flowdedup/internal/platform/connlimit"
)

const (
	echoMethod        = "/test/Echo"
	slowEchoMethod    = "/test/SlowEcho"
	waitingEchoMethod = "/test/WaitingEcho"
	refusalMessage    = "100% naïve\nrefusal"
	framedMessage     = "\x00\x00\x00\x00\x03abc"
)

// echoServer runs Serve on an in-memory listener. Tests run it in a synctest bubble, where timeouts take no time.
type echoServer struct {
	listener *simhost.Loopback
	cancel   context.CancelFunc
	// waitingCallers gets the calls of waitingEchoMethod.
	waitingCallers chan Caller
	// finishedCalls counts the calls that succeeded.
	openCalls, finishedCalls atomic.Int64
}

func (s *echoServer) StartCall(header Header) (Call, error) {
	if !strings.HasSuffix(header.Method, "Echo") {
		return nil, status.Error(codes.Unavailable, refusalMessage)
	}
	if s.openCalls.Add(1); header.Method == waitingEchoMethod {
		s.waitingCallers <- header.Caller
	}
	return &echoCall{server: s, caller: header.Caller, method: header.Method}, nil
}

type echoCall struct {
	server  *echoServer
	caller  Caller
	method  string
	message []byte
}

func (c *echoCall) IsWaiting() bool { return c.method == waitingEchoMethod }

func (c *echoCall) Resume(refusal error) error {
	c.method = echoMethod
	return refusal
}

func (c *echoCall) BeginMessage(int, bool) error { return nil }

func (c *echoCall) AppendData(data []byte) error {
	c.message = append(c.message, data...)
	return nil
}

func (c *echoCall) EndMessage(responder Responder) {
	go func() {
		responder.QueueResponse(c.buildResponse())
		responder.SendResponse()
	}()
}

func (c *echoCall) buildResponse() (Response, error) {
	defer c.Abort()
	if c.method == slowEchoMethod {
		time.Sleep(time.Second)
	}
	if c.caller.IsAbandoned() {
		return Response{}, status.Error(codes.Canceled, "abandoned")
	}
	c.server.finishedCalls.Add(1)
	return Response{Metadata: []hpack.HeaderField{{Name: "key", Value: "value"}}, Message: c.message}, nil
}

func (c *echoCall) Abort() { c.server.openCalls.Add(-1) }

func runWithServer(t *testing.T, check func(*testing.T, *echoServer)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		server := &echoServer{listener: simhost.NewLoopback(), cancel: cancel, waitingCallers: make(chan Caller, 3)}
		config := Config{
			Connections: connlimit.NewTable(2), HandshakeTimeout: 10 * time.Second, TransferTimeout: 30 * time.Second,
			ShutdownTimeout: 5 * time.Second,
			NewHandler:      func() Handler { return server },
		}
		done := make(chan error)
		go func() { done <- Serve(ctx, server.listener, config) }()
		t.Cleanup(func() {
			require.NoError(t, <-done)
			require.Zero(t, server.openCalls.Load(), "each call ends exactly once")
		})
		check(t, server)
	})
}

func (s *echoServer) newGRPCClient(t *testing.T) *grpc.ClientConn {
	client, err := grpc.NewClient("passthrough:///test", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return s.listener.DialContext(ctx)
		}))
	require.NoError(t, err)
	return client
}

func TestConcurrentCallsFromGRPCClient(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		client := server.newGRPCClient(t)
		defer client.Close()
		var calls errgroup.Group
		calls.SetLimit(8)
		// The largest message exceeds streamWindowSize, and all together exceed connectionWindowSize.
		for index := range 400 {
			calls.Go(func() error {
				request := wrapperspb.Bytes(bytes.Repeat([]byte{byte(index)}, 1<<(index%22)-1))
				var response wrapperspb.BytesValue
				if err := client.Invoke(t.Context(), "/test/Other", request, &response); !errors.Is(
					err, status.Error(codes.Unavailable, refusalMessage)) {
					return errors.Join(errors.New("expected a refusal"), err)
				}
				var header metadata.MD
				err := client.Invoke(t.Context(), echoMethod, request, &response, grpc.Header(&header))
				if err == nil && (!bytes.Equal(request.Value, response.Value) || len(header.Get("key")) != 1) {
					return errors.New("the response differs from the request")
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
	})
}

func TestConnectionLimit(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		first := connectClient(t, server)
		connectClient(t, server)
		socket, err := server.listener.DialContext(t.Context())
		require.NoError(t, err)
		_, err = socket.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, first.socket.Close())
		synctest.Wait()
		connectClient(t, server)
	})
}

// FuzzConnection checks that no input after a valid start panics, blocks shutdown or leaks a call.
func FuzzConnection(f *testing.F) {
	f.Add([]byte("\x00\x00\x08\x00\x01\x00\x00\x00\x01" + framedMessage))
	f.Add([]byte("\x00\x00\x0a\x00\x08\x00\x00\x00\x01\x01" + framedMessage + "\x00" +
		"\x00\x00\x04\x08\x00\x00\x00\x00\x01\x00\x00\x00\x08\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x08"))
	f.Add([]byte("\x00\x00\x03\x01\x05\x00\x00\x00\x03\x83\x84\x86" +
		"\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x00\x00\x00\x00" +
		"\x00\x00\x08\x06\x00\x00\x00\x00\x00" + bandwidthProbePayload))
	f.Fuzz(func(t *testing.T, frames []byte) {
		runWithServer(t, func(t *testing.T, server *echoServer) {
			client := connectClient(t, server)
			client.writeHeaders(1, echoMethod, grpcContentType)
			_, _ = client.socket.Write(frames) // the server may close the connection first
			time.AfterFunc(time.Minute, server.cancel)
			_, _ = io.Copy(io.Discard, client.socket)
		})
	})
}

// frameClient is an HTTP/2 client that sends and reads single frames.
type frameClient struct {
	*http2.Framer
	t      *testing.T
	socket net.Conn
	// timeout is the grpc-timeout header of the next requests.
	timeout string
}

func connectClient(t *testing.T, server *echoServer, settings ...http2.Setting) *frameClient {
	socket, err := server.listener.DialContext(t.Context())
	require.NoError(t, err)
	client := &frameClient{Framer: http2.NewFramer(socket, socket), t: t, socket: socket}
	client.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	_, err = io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, errors.Join(err, client.WriteSettings(settings...)))
	client.requireFrames("SETTINGS", "WINDOW_UPDATE", "SETTINGS")
	require.NoError(t, client.WriteSettingsAck())
	return client
}

func (c *frameClient) writeHeaders(streamID uint32, method, contentType string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":path", method}, {"content-type", contentType}, {"grpc-timeout", c.timeout},
	} {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Next(5)}))
	require.NoError(c.t, c.WriteContinuation(streamID, true, block.Bytes()))
}

func (c *frameClient) writeRequest(streamID uint32, method, data string, endsStream bool) {
	c.writeHeaders(streamID, method, grpcContentType)
	require.NoError(c.t, c.WriteData(streamID, endsStream, []byte(data)))
}

// requireFrames requires the descriptions of the next frames. "EOF" stands for the end of the connection.
func (c *frameClient) requireFrames(expected ...string) {
	c.t.Helper()
	for _, description := range expected {
		if frame, err := c.ReadFrame(); err != nil {
			require.EqualError(c.t, err, description)
		} else {
			require.Equal(c.t, description, describeFrame(frame))
		}
	}
}

func describeFrame(frame http2.Frame) string {
	description := frame.Header().Type.String()
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		for _, field := range frame.Fields {
			if strings.HasSuffix(field.Name, "status") {
				description += " " + field.Value
			}
		}
	case *http2.DataFrame:
		description += " " + string(frame.Data())
	case *http2.RSTStreamFrame:
		description += " " + frame.ErrCode.String()
	case *http2.GoAwayFrame:
		description += " " + frame.ErrCode.String()
	case *http2.PingFrame:
		description += " " + string(frame.Data[:])
	}
	return description
}
