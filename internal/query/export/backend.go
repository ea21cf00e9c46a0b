package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
)

const (
	requestTimeout  = 30 * time.Second
	maxResponseSize = 4 << 20
	maxRetryAfter   = 5 * time.Minute
)

type exportResponse = collectorpb.ExportTraceServiceResponse

// requestCodec is a gRPC codec that sends an encoded request without a copy. Its empty name selects the default
// content type.
type requestCodec struct{}

func (requestCodec) Name() string { return "" }

func (requestCodec) Marshal(request any) ([]byte, error) { return request.([]byte), nil }

func (requestCodec) Unmarshal(data []byte, response any) error {
	return proto.Unmarshal(data, response.(*exportResponse))
}

// Rejections are the failures that the content of a request can cause. They omit the backend's message, which may
// quote spans.
var (
	// errRejected can also be caused by a failure of the backend.
	errRejected = errors.New("the backend rejected the request")
	// errContentRejected marks a request that the backend found malformed or too large.
	errContentRejected = fmt.Errorf("%w as malformed or too large", errRejected)
)

var errNotFound = errors.New("the backend returned HTTP status 404")

// sizeMessagePattern matches the messages of the gRPC libraries for a request above their size limit.
var sizeMessagePattern = regexp.MustCompile(`larger than max|exceeds (the )?maximum.* size|length too large`)

// throttlingError is a failure after which the backend asked for a delay.
type throttlingError struct {
	error
	retryAfter time.Duration
	httpStatus int
}

// getFailureCode returns the HTTP status or the gRPC code of err. All rejections have one code, and so have the
// errors of the transport.
func getFailureCode(err error) int {
	if throttling, isFound := errors.AsType[throttlingError](err); isFound {
		return cmp.Or(throttling.httpStatus, int(status.Code(throttling.error)))
	}
	if errors.Is(err, errRejected) {
		return http.StatusBadRequest
	}
	return int(status.Code(err))
}

func getRetryAfter(err error) time.Duration {
	throttling, _ := errors.AsType[throttlingError](err)
	return min(throttling.retryAfter, maxRetryAfter)
}

// Backend is an OTLP endpoint. It connects on first use, and is safe for concurrent use.
type Backend struct {
	headers map[string]string
	// Either connection is set, or transport and urls.
	connection *grpc.ClientConn
	transport  *http.Transport
	// urls has the candidates for the URL that takes traces. It has only one once that has answered.
	urls atomic.Pointer[[]*url.URL]
	// lastSocket is the most recently dialed socket. successCount counts the acknowledged requests.
	lastSocket   atomic.Pointer[socket]
	successCount atomic.Uint64
}

// NewBackend returns the backend at endpoint, which must satisfy ParseEndpoint. Every request carries headers.
func NewBackend(network host.Network, endpoint string, headers map[string]string) (*Backend, error) {
	target, err := ParseEndpoint(endpoint)
	if err != nil {
		return nil, err
	}
	backend := &Backend{headers: headers}
	dialSocket := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := network.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		dialed := &socket{Conn: connection}
		backend.lastSocket.Store(dialed)
		return dialed, nil
	}
	if !isGRPC(target) {
		backend.urls.Store(new(listTraceURLs(target)))
		backend.transport = &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return dialSocket(ctx, address)
			},
			ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute,
		}
		return backend, nil
	}
	security := insecure.NewCredentials()
	if target.Scheme == "grpcs" {
		security = credentials.NewTLS(nil)
	}
	reconnection := backoff.DefaultConfig
	reconnection.MaxDelay = maxRetryDelay
	backend.connection, err = grpc.NewClient("passthrough:///"+target.Host,
		grpc.WithTransportCredentials(security), grpc.WithContextDialer(dialSocket),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: maxRetryDelay}))
	return backend, err
}

// Close closes the connections.
func (b *Backend) Close() error {
	if b.connection != nil {
		return b.connection.Close()
	}
	b.transport.CloseIdleConnections()
	return nil
}

// sendRequest makes one attempt. A connection stays with one replica behind a balancer, also if that hangs or fails. So
// it closes the socket after a timeout if no other request has succeeded meanwhile, and after lasting failures.
func (b *Backend) sendRequest(ctx context.Context, request []byte) (*exportResponse, error) {
	deadline, successCount := time.Now().Add(requestTimeout), b.successCount.Load()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var httpSocket atomic.Pointer[socket]
	send, usedSocket := b.sendGRPC, &b.lastSocket
	if b.connection == nil {
		send, usedSocket = b.sendHTTP, &httpSocket
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			httpSocket.Store(unwrapSocket(info.Conn))
		}})
	}
	previousSocket := usedSocket.Load()
	response, err := send(ctx, request)
	// A request that the replacement of its socket has interrupted says nothing about its traces or the backend.
	used, code := cmp.Or(previousSocket, usedSocket.Load()), codes.Code(getFailureCode(err))
	if used != nil && used.isReplaced.Load() && (code == codes.Unavailable || code == codes.Unknown) &&
		getRetryAfter(err) == 0 {
		response, err = send(ctx, request)
	}
	if err == nil {
		b.successCount.Add(1)
	}
	hasHung := err != nil && !time.Now().Before(deadline) && b.successCount.Load() == successCount
	if used := usedSocket.Load(); used != nil && (used.recordResult(err == nil) || hasHung) {
		used.isReplaced.Store(true)
		_ = used.Close() // It may be closed already.
	}
	return response, err
}

func (b *Backend) sendGRPC(ctx context.Context, request []byte) (*exportResponse, error) {
	ctx = metadata.NewOutgoingContext(ctx, metadata.New(b.headers))
	response := new(exportResponse)
	err := b.connection.Invoke(ctx, otlp.ExportMethod, request, response, grpc.ForceCodec(requestCodec{}))
	failure := status.Convert(err)
	if delay, isFound := otlp.FindRetryDelay(failure); isFound {
		return nil, throttlingError{error: err, retryAfter: delay}
	}
	switch failure.Code() {
	case codes.ResourceExhausted:
		// This is also the code of rate limits, which only the message distinguishes.
		if !sizeMessagePattern.MatchString(failure.Message()) {
			return nil, err
		}
		fallthrough
	case codes.InvalidArgument:
		return nil, fmt.Errorf("%w with gRPC code %s", errContentRejected, failure.Code())
	case codes.Internal, codes.Unknown, codes.FailedPrecondition:
		return nil, fmt.Errorf("%w with gRPC code %s", errRejected, failure.Code())
	}
	return response, err
}

// sendHTTP posts request to the first of the URLs that exists.
func (b *Backend) sendHTTP(ctx context.Context, request []byte) (response *exportResponse, err error) {
	for _, target := range *b.urls.Load() {
		response, err = b.postRequest(ctx, target, request)
		if err == nil {
			b.urls.Store(&[]*url.URL{target})
		}
		if !errors.Is(err, errNotFound) {
			break
		}
	}
	return response, err
}

func (b *Backend) postRequest(ctx context.Context, target *url.URL, request []byte) (*exportResponse, error) {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	post.Header.Set("Content-Type", "application/x-protobuf")
	for name, value := range b.headers {
		post.Header.Set(name, value)
	}
	reply, err := b.transport.RoundTrip(post)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, maxResponseSize))
	switch code := reply.StatusCode; {
	case code/100 == 2 && err != nil:
		return nil, fmt.Errorf("read the backend's response: %w", err)
	case code/100 == 2:
		return decodeResponse(reply.Header.Get("Content-Type"), body)
	case code == http.StatusBadRequest, code == http.StatusRequestEntityTooLarge, code == http.StatusUnprocessableEntity:
		return nil, fmt.Errorf("%w with HTTP status %d", errContentRejected, code)
	case code == http.StatusInternalServerError:
		return nil, fmt.Errorf("%w with HTTP status %d", errRejected, code)
	case code == http.StatusNotFound:
		return nil, fmt.Errorf("%w for the path %q", errNotFound, target.Path)
	}
	return nil, throttlingError{
		error:      fmt.Errorf("the backend returned HTTP status %d for the path %q", reply.StatusCode, target.Path),
		retryAfter: parseRetryAfter(reply.Header), httpStatus: reply.StatusCode,
	}
}

// parseRetryAfter returns the delay in the Retry-After field of header, or zero. A date is relative to the backend's
// clock, if header has a Date.
func parseRetryAfter(header http.Header) time.Duration {
	retryAt, err := http.ParseTime(header.Get("Retry-After"))
	if err != nil {
		// The result is zero for an invalid number, and the maximum for one that is too large.
		seconds, _ := strconv.ParseUint(header.Get("Retry-After"), 10, 32)
		return time.Duration(seconds) * time.Second
	}
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(retryAt.Sub(now), 0)
}

// decodeResponse fails unless body is an ExportTraceServiceResponse, because a server that is no OTLP endpoint can
// answer with status 200 too. Some backends answer in JSON, or declare any content type for an empty body.
func decodeResponse(contentType string, body []byte) (*exportResponse, error) {
	response := new(exportResponse)
	var isValid bool
	switch mediaType, _, _ := mime.ParseMediaType(contentType); mediaType {
	case "text/html":
		isValid = len(body) == 0
	case "application/x-protobuf":
		isValid = proto.Unmarshal(body, response) == nil
	case "application/json":
		// Unknown fields are valid only beside a known one.
		isValid = len(body) == 0 || protojson.Unmarshal(body, response) == nil ||
			protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, response) == nil &&
				response.GetPartialSuccess() != nil
	default:
		isValid = proto.Unmarshal(body, response) == nil && len(response.ProtoReflect().GetUnknown()) == 0
	}
	if !isValid {
		return nil, fmt.Errorf("the response of type %.80q is not OTLP: check the endpoint's port and path", contentType)
	}
	return response, nil
}
