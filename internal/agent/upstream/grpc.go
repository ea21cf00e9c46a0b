package upstream

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/agent/grpcclient"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// maxCompressedRequestSize leaves room for the growth of incompressible data, since a node limits both sizes.
const maxCompressedRequestSize = otlp.MaxRequestSize / 16 * 15

// limitMarker is in the message of every refusal by a service's limit, in all releases.
const limitMarker = `" is limited: `

// GRPCConfig configures the sessions of one agent.
type GRPCConfig struct {
	Network host.Network
	// The files of Credentials are read for each connection and while it lasts, so that a rotation needs no restart.
	Credentials credential.ClientFlags
	Zone        string
	// Encoder learns whether the cluster takes frames.
	Encoder *frame.Encoder
	Logger  *slog.Logger
}

// grpcSession implements Session with gRPC. It sends frames if it can, and otherwise OTLP.
type grpcSession struct {
	config        *GRPCConfig
	frames        frameSession
	client        *grpcclient.Connection
	address       string
	credentials   [sha256.Size]byte
	lacksTopology atomic.Bool
	// lacksALPN is true if the TLS server has not chosen h2. A load balancer that ends TLS may pass it on nevertheless.
	lacksALPN bool
}

// snappyWriters pools *s2.Writer.
var snappyWriters = sync.Pool{
	New: func() any { return s2.NewWriter(nil, s2.WriterSnappyCompat(), s2.WriterConcurrency(1)) },
}

// NewGRPCDialer returns the Dialer of an agent.
func NewGRPCDialer(config GRPCConfig) Dialer {
	return func(ctx context.Context, address, serverName string) (Session, error) {
		tlsConfig, token, err := config.Credentials.Load()
		if err != nil {
			return nil, err
		}
		socket, err := config.Network.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		serverName = cmp.Or(config.Credentials.ServerName, serverName)
		_, port, _ := net.SplitHostPort(address) // The dial has accepted it.
		client := grpcclient.Config{
			Scheme: "http", Authority: net.JoinHostPort(serverName, port),
			Headers: []hpack.HeaderField{{Name: "user-agent", Value: "flowdedup-agent"}},
		}
		if tlsConfig != nil {
			client.Scheme, tlsConfig.ServerName = "https", serverName
			socket, err = startTLS(ctx, socket, tlsConfig)
		}
		if err != nil {
			return nil, err
		}
		if token != "" {
			client.Headers = append(client.Headers, hpack.HeaderField{Name: "authorization", Value: "Bearer " + token})
		}
		encrypted, isEncrypted := socket.(*tls.Conn)
		return &grpcSession{
			config: &config, address: address, credentials: identifyCredentials(tlsConfig, token),
			lacksALPN: isEncrypted && encrypted.ConnectionState().NegotiatedProtocol == "",
			client:    grpcclient.NewConnection(socket, client),
		}, nil
	}
}

// identifyCredentials takes the results of credential.ClientFlags.Load.
func identifyCredentials(config *tls.Config, token string) [sha256.Size]byte {
	content := []byte(token)
	if config != nil && len(config.Certificates) > 0 {
		content = append(content, bytes.Join(config.Certificates[0].Certificate, nil)...)
	}
	return sha256.Sum256(content)
}

func (s *grpcSession) HasOldCredentials() bool {
	tlsConfig, token, err := s.config.Credentials.Load()
	return err == nil && identifyCredentials(tlsConfig, token) != s.credentials
}

// startTLS closes socket if it fails.
func startTLS(ctx context.Context, socket net.Conn, config *tls.Config) (net.Conn, error) {
	// Small records would cost both sides a system call for each 1,200 bytes.
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{http2.NextProtoTLS}, true
	encrypted := tls.Client(socket, config)
	if err := encrypted.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return encrypted, nil
}

func (s *grpcSession) Export(ctx context.Context, payload Payload, arrivalDeadline model.Time) Result {
	var request grpcclient.Request
	request.Headers[1] = hpack.HeaderField{Name: agentapi.ReplayHeader, Value: payload.ReplayHeader}
	if arrivalDeadline != 0 {
		request.Headers[0] = hpack.HeaderField{Name: agentapi.DeadlineHeader, Value: strconv.Itoa(int(arrivalDeadline))}
	}
	if payload.Frame != nil && s.frames.isUsable() {
		if result, isFinal := s.exportFrame(ctx, request, payload.Frame); isFinal {
			return result
		}
	}
	request.Method, request.Message[0] = otlp.ExportMethod, payload.Data
	if len(payload.Data) > 0 && len(payload.Data) <= maxCompressedRequestSize {
		request.Encoding, request.Message[0] = "snappy", compressWithSnappy(payload.Data)
	}
	response, err := s.client.Invoke(ctx, request)
	if response.IsCompressed { // A proxy can do that.
		response.Message, err = otlp.DecompressWithAllocator(otlp.Snappy, response.Message, otlp.PoolAllocator{})
		if err != nil {
			return Result{Outcome: Unconfirmed, Err: status.Errorf(codes.Internal, "invalid response: %v", err)}
		}
	}
	return classifyResponse(response, err)
}

// compressWithSnappy returns the framed format.
func compressWithSnappy(data []byte) []byte {
	output, writer := bytes.NewBuffer(make([]byte, 0, len(data)/4)), snappyWriters.Get().(*s2.Writer)
	defer snappyWriters.Put(writer)
	writer.Reset(output)
	_ = writer.EncodeBuffer(data) // A bytes.Buffer returns no error.
	_ = writer.Close()
	writer.Reset(nil)
	return output.Bytes()
}

// classifyResponse takes the result of a call whose message is an ExportTraceServiceResponse.
func classifyResponse(response grpcclient.Response, err error) Result {
	if err == nil {
		return parseAcknowledgement(response)
	}
	result := classifyFailure(status.Convert(err))
	result.AttemptCount, _ = strconv.Atoi(response.GetField(agentapi.AttemptsHeader)) // Only another agent sends it.
	if response.IsUnsent && result.Outcome == Unconfirmed {
		result.Outcome = Refused
	}
	return result
}

func parseAcknowledgement(response grpcclient.Response) (result Result) {
	var message collectorpb.ExportTraceServiceResponse
	if err := proto.Unmarshal(response.Message, &message); err != nil {
		return Result{Outcome: Unconfirmed, Err: status.Errorf(codes.Internal, "invalid response: %v", err)}
	}
	result.RejectedSpans = int(message.GetPartialSuccess().GetRejectedSpans())
	result.RejectionReason = message.GetPartialSuccess().GetErrorMessage()
	// A proxy can drop these headers, and only another agent sends the last two.
	for _, field := range response.Fields {
		switch field.Name {
		case agentapi.ArrivalHeader:
			arrival, _ := strconv.ParseInt(field.Value, 10, 64)
			result.Arrival = model.Time(arrival)
		case agentapi.LeaveHeader:
			result.LeaveRate, _ = strconv.ParseFloat(field.Value, 64)
		case agentapi.LimitedHeader:
			result.LimitedServices = strings.Fields(field.Value)
		case agentapi.AttemptsHeader:
			result.AttemptCount, _ = strconv.Atoi(field.Value)
		case agentapi.SpooledHeader:
			result.IsSpooled = true
		}
	}
	return result
}

func classifyFailure(failure *status.Status) Result {
	delay, hasHint := otlp.FindRetryDelay(failure)
	result := Result{Outcome: Unconfirmed, Err: failure.Err(), RetryDelay: delay}
	// UNAVAILABLE without a hint comes from package grpcclient or a proxy, after a broken connection.
	switch code := failure.Code(); {
	case hasHint && strings.Contains(failure.Message(), limitMarker):
		result.Outcome = Limited
	case hasHint && failure.Message() == agentapi.PostponementMessage:
		result.Outcome = Postponed
	case hasHint, code == codes.Unimplemented, code == codes.Unauthenticated, code == codes.PermissionDenied:
		result.Outcome = Refused
	case code == codes.InvalidArgument, code == codes.ResourceExhausted:
		result.Outcome = Rejected
	}
	return result
}

func (s *grpcSession) Probe(ctx context.Context, formerTime model.Time) (topology agentapi.Topology, err error) {
	if s.lacksTopology.Load() {
		return s.probeWithExport(ctx)
	}
	message := codec.Encode(agentapi.TopologyRequest{Zone: s.config.Zone, FormerTime: formerTime})
	response, err := s.client.Invoke(ctx, grpcclient.Request{Method: agentapi.TopologyMethod, Message: [2][]byte{message}})
	if status.Code(err) == codes.Unimplemented {
		s.lacksTopology.Store(true)
		return s.probeWithExport(ctx)
	}
	if err == nil {
		err = codec.Decode(response.Message, &topology)
	} else if s.lacksALPN {
		err = fmt.Errorf("%w (the server has not chosen h2 in the TLS handshake)", err)
	}
	if err == nil {
		s.updateFrameOffer(topology)
	}
	return topology, err
}

func (s *grpcSession) WaitForEnd(ctx context.Context) { _ = notify.Wait(ctx, s.client.GetEnd()) }

func (s *grpcSession) Close() { s.client.Close() }
