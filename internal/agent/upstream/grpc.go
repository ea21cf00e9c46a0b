package upstream

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync/atomic"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// maxCompressedRequestSize leaves room for the growth of incompressible data, since a node limits both sizes.
const maxCompressedRequestSize = otlp.MaxRequestSize / 16 * 15

// limitMarker is in the message of every refusal by a service's limit, in all releases.
const limitMarker = `" is limited: `

// GRPCConfig configures the sessions of one agent.
type GRPCConfig struct {
	Network host.Network
	// The files of Credentials are read for each connection, so that a rotation needs no restart.
	Credentials credential.ClientFlags
	Zone        string
	// Encoder learns whether the cluster takes frames.
	Encoder *frame.Encoder
	Logger  *slog.Logger
}

// grpcSession implements Session with gRPC. It sends frames if it can, and otherwise OTLP.
type grpcSession struct {
	config *GRPCConfig
	frames frameSession
	client *grpc.ClientConn
	// headers has the names and values that every call sends.
	headers         []string
	topologyRequest []byte
	lacksTopology   atomic.Bool
}

// NewGRPCDialer returns the Dialer of an agent.
func NewGRPCDialer(config GRPCConfig) Dialer {
	dial := func(ctx context.Context, address string) (net.Conn, error) { return config.Network.Dial(ctx, address) }
	return func(address, serverName string) (Session, error) {
		tlsConfig, token, err := config.Credentials.Load()
		if err != nil {
			return nil, err
		}
		transport := insecure.NewCredentials()
		if tlsConfig != nil {
			tlsConfig.ServerName = cmp.Or(tlsConfig.ServerName, serverName)
			transport = credentials.NewTLS(tlsConfig)
		}
		session := &grpcSession{config: &config, topologyRequest: codec.Encode(agentapi.TopologyRequest{Zone: config.Zone})}
		if token != "" {
			session.headers = []string{"authorization", "Bearer " + token}
		}
		session.client, err = grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(transport), grpc.WithContextDialer(dial), grpc.WithUserAgent("flowdedup-agent"),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{})),
			// A static window saves the PING with which gRPC measures the bandwidth after a response.
			grpc.WithStaticStreamWindowSize(64<<10), grpc.WithReadBufferSize(4<<10), grpc.WithWriteBufferSize(128<<10))
		return session, err
	}
}

func (s *grpcSession) Export(ctx context.Context, payload Payload, arrivalDeadline model.Time) Result {
	ctx = metadata.AppendToOutgoingContext(ctx, s.headers...)
	if arrivalDeadline != 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, agentapi.DeadlineHeader, strconv.Itoa(int(arrivalDeadline)))
	}
	if payload.Frame != nil && s.frames.isUsable() {
		if result, isFinal := s.exportFrame(ctx, payload.Frame); isFinal {
			return result
		}
	}
	keepResponse := func(response []byte) []byte { return response }
	if len(payload.Data) > maxCompressedRequestSize {
		// gRPC can read an uncompressed message after a cancelled call has returned.
		return s.invoke(ctx, otlp.ExportMethod, wrapBytes(bytes.Clone(payload.Data)), keepResponse)
	}
	return s.invoke(ctx, otlp.ExportMethod, wrapBytes(payload.Data), keepResponse, grpc.UseCompressor(snappyName))
}

func wrapBytes(message []byte) mem.BufferSlice { return mem.BufferSlice{mem.SliceBuffer(message)} }

// invoke makes one call. extractResponse returns the ExportTraceServiceResponse in the response of method.
func (s *grpcSession) invoke(
	ctx context.Context, method string, request mem.BufferSlice, extractResponse func([]byte) []byte,
	options ...grpc.CallOption,
) Result {
	var (
		header   metadata.MD
		server   peer.Peer
		response []byte
	)
	options = append(options, grpc.Header(&header), grpc.Peer(&server))
	switch err := s.client.Invoke(ctx, method, request, &response, options...); {
	case err == nil:
		return parseAcknowledgement(header, extractResponse(response))
	case server.Addr == nil: // The call never had a stream.
		return Result{Outcome: Refused, Err: err}
	default:
		return classifyFailure(status.Convert(err))
	}
}

func parseAcknowledgement(header metadata.MD, message []byte) (result Result) {
	var response collectorpb.ExportTraceServiceResponse
	if err := proto.Unmarshal(message, &response); err != nil {
		return Result{Outcome: Unconfirmed, Err: status.Errorf(codes.Internal, "invalid response: %v", err)}
	}
	result.RejectedSpans = int(response.GetPartialSuccess().GetRejectedSpans())
	result.RejectionReason = response.GetPartialSuccess().GetErrorMessage()
	// These are absent if the endpoint is a proxy that drops them, and the last two unless it is another agent.
	arrival, _ := strconv.ParseInt(strings.Join(header.Get(agentapi.ArrivalHeader), ""), 10, 64)
	result.AttemptCount, _ = strconv.Atoi(strings.Join(header.Get(agentapi.AttemptsHeader), ""))
	result.Arrival, result.IsSpooled = model.Time(arrival), len(header.Get(agentapi.SpooledHeader)) > 0
	result.LeaveRate, _ = strconv.ParseFloat(strings.Join(header.Get(agentapi.LeaveHeader), ""), 64)
	return result
}

func classifyFailure(failure *status.Status) Result {
	delay, hasHint := otlp.FindRetryDelay(failure)
	result := Result{Outcome: Unconfirmed, Err: failure.Err(), RetryDelay: delay}
	// UNAVAILABLE without a hint comes from the client library or a proxy, after a broken connection.
	switch code := failure.Code(); {
	case hasHint && strings.Contains(failure.Message(), limitMarker):
		result.Outcome = Limited
	case hasHint, code == codes.Unimplemented, code == codes.Unauthenticated, code == codes.PermissionDenied:
		result.Outcome = Refused
	case code == codes.InvalidArgument, code == codes.ResourceExhausted:
		result.Outcome = Rejected
	}
	return result
}

func (s *grpcSession) Probe(ctx context.Context) (topology agentapi.Topology, err error) {
	if s.lacksTopology.Load() {
		return s.probeWithExport(ctx)
	}
	var message []byte
	callContext := metadata.AppendToOutgoingContext(ctx, s.headers...)
	err = s.client.Invoke(callContext, agentapi.TopologyMethod, wrapBytes(s.topologyRequest), &message)
	if status.Code(err) == codes.Unimplemented {
		s.lacksTopology.Store(true)
		return s.probeWithExport(ctx)
	}
	if err == nil {
		err = codec.Decode(message, &topology)
	}
	if err == nil {
		s.updateFrameOffer(topology)
	}
	return topology, err
}

func (s *grpcSession) WaitForEnd(ctx context.Context) {
	s.client.WaitForStateChange(ctx, connectivity.Ready)
}

func (s *grpcSession) Close() {
	_ = s.client.Close() // It fails only if it is repeated.
}
