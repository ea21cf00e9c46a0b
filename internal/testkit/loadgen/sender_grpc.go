package loadgen

import (
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

const exportMethod = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"

// grpcSender sends OTLP/gRPC.
type grpcSender struct {
	connections []*grpc.ClientConn
	token       string
}

func newGRPCSender(config *Config, connectionCount int) (*grpcSender, error) {
	sender := &grpcSender{token: config.Token}
	options := buildDialOptions(config)
	for index := range connectionCount {
		endpoint := config.Endpoints[index%len(config.Endpoints)]
		connection, err := grpc.NewClient("passthrough:///"+endpoint, options...)
		if err != nil {
			sender.closeConnections()
			return nil, fmt.Errorf("create a gRPC client for endpoint %q: %w", endpoint, err)
		}
		connection.Connect()
		sender.connections = append(sender.connections, connection)
	}
	return sender, nil
}

func buildDialOptions(config *Config) []grpc.DialOption {
	transportCredentials := insecure.NewCredentials()
	if config.TLS != nil {
		transportCredentials = credentials.NewTLS(config.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})),
		// The default pool would take 1 MiB for each compressed body of over 32 KiB.
		experimental.WithBufferPool(mem.NewTieredBufferPool(256, 4<<10, 16<<10, 64<<10, 128<<10, 256<<10, 1<<20)),
		// A pooled buffer for a whole request makes one system call per request.
		grpc.WithWriteBufferSize(min(max(config.BatchSize*512, 32<<10), 256<<10)),
		grpc.WithReadBufferSize(4 << 10),
		// A static window disables the ping that estimates bandwidth after each response.
		grpc.WithStaticStreamWindowSize(64 << 10),
		// Timeout also becomes TCP_USER_TIMEOUT, which closes a connection to a machine that no longer exists.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Hour, Timeout: config.RequestTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRetryDelay, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: config.RequestTimeout,
		}),
	}
	if config.Compression != compressionNone {
		encoding := precompressedEncoding(config.Compression)
		//nolint:staticcheck // The replacement is a process-wide registry, which cannot send precompressed bodies.
		options = append(options, grpc.WithCompressor(encoding), grpc.WithDecompressor(ignoredEncoding(encoding)))
	}
	if config.Dial != nil {
		options = append(options, grpc.WithContextDialer(config.Dial))
	}
	return options
}

func (s *grpcSender) closeConnections() {
	for _, connection := range s.connections {
		_ = connection.Close() // It fails only if the connection is already closed.
	}
}

// Send implements Sender.
func (s *grpcSender) Send(ctx context.Context, connection int, body []byte) Response {
	if s.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+s.token)
	}
	var header, trailer metadata.MD
	var server peer.Peer
	var reply []byte
	err := s.connections[connection].Invoke(ctx, exportMethod, body, &reply,
		grpc.Header(&header), grpc.Trailer(&trailer), grpc.Peer(&server))
	switch {
	case err == nil:
		return newAcknowledgement(header.Get, reply)
	case server.Addr == nil: // gRPC sets the peer as soon as the call has a stream.
		return Response{Outcome: OutcomeNotSent, Err: err}
	default:
		return addAttemptCount(classifyGRPCError(err), trailer.Get)
	}
}

func classifyGRPCError(err error) Response {
	switch failure := status.Convert(err); failure.Code() {
	case codes.Unavailable:
		for _, detail := range failure.Details() {
			if errorInfo, _ := detail.(*errdetails.ErrorInfo); errorInfo.GetReason() == "CREDENTIAL_DENIED" {
				return Response{Outcome: OutcomeRejected, Err: err}
			}
		}
		// Without RetryInfo, the code comes from the client library and means a broken connection.
		for _, detail := range failure.Details() {
			if retryInfo, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
				return Response{Outcome: OutcomeRefused, RetryDelay: retryInfo.GetRetryDelay().AsDuration(), Err: err}
			}
		}
	case codes.InvalidArgument, codes.ResourceExhausted, codes.Unauthenticated, codes.PermissionDenied,
		codes.Unimplemented:
		return Response{Outcome: OutcomeRejected, Err: err}
	}
	return Response{Outcome: OutcomeUnknown, Err: err}
}

// rawCodec sends and receives a []byte as it is.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(message.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*[]byte) = data.Materialize()
	return nil
}

// precompressedEncoding is a grpc.Compressor that declares the encoding of a message that is already compressed.
type precompressedEncoding string

func (e precompressedEncoding) Type() string { return string(e) }

func (precompressedEncoding) Do(output io.Writer, message []byte) error {
	_, err := output.Write(message)
	return err
}

// ignoredEncoding is a grpc.Decompressor that discards a compressed response message. A grpc-go server compresses its
// response with the request's encoding, and flowdedup never does.
type ignoredEncoding string

func (e ignoredEncoding) Type() string { return string(e) }

func (ignoredEncoding) Do(io.Reader) ([]byte, error) { return nil, nil }
