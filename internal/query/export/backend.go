package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
)

const (
	requestTimeout  = 30 * time.Second
	maxResponseSize = 64 << 10
	maxRetryAfter   = 5 * time.Minute
)

type (
	exportRequest  = collectorpb.ExportTraceServiceRequest
	exportResponse = collectorpb.ExportTraceServiceResponse
)

// Rejections have a code that OTLP does not retry. They omit the backend's message, which may quote spans.
var (
	// errRejected can be caused by the content, by the credentials or by a failure of the backend.
	errRejected = errors.New("the backend rejected the request")
	// errContentRejected marks a request that the backend found malformed or too large.
	errContentRejected = fmt.Errorf("%w as malformed or too large", errRejected)
)

var retryableHTTPCodes = []int{
	http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

// throttlingError is a failure after which the backend asked for a delay.
type throttlingError struct {
	error
	retryAfter time.Duration
}

// isThrottled reports whether the backend has said that err is due to its load.
func isThrottled(err error) bool {
	_, isThrottling := errors.AsType[throttlingError](err)
	return isThrottling || status.Code(err) == codes.ResourceExhausted
}

func getRetryAfter(err error) time.Duration {
	throttling, _ := errors.AsType[throttlingError](err)
	return min(throttling.retryAfter, maxRetryAfter)
}

// Backend is an OTLP endpoint. It connects on first use, and is safe for concurrent use.
type Backend struct {
	headers map[string]string
	// Either connection is set, or transport and url.
	connection *grpc.ClientConn
	transport  *http.Transport
	url        string
}

// NewBackend returns the backend at endpoint, a URL with scheme grpc, grpcs, http or https. An HTTP URL
// without a path gets /v1/traces. Every request carries headers.
func NewBackend(network host.Network, endpoint string, headers map[string]string) (*Backend, error) {
	target, err := url.Parse(endpoint)
	if err != nil || target.Host == "" || target.User != nil {
		target = &url.URL{}
	}
	backend := &Backend{headers: headers}
	switch target.Scheme {
	case "grpc", "grpcs":
		security := insecure.NewCredentials()
		if target.Scheme == "grpcs" {
			security = credentials.NewTLS(nil)
		}
		reconnection := backoff.DefaultConfig
		reconnection.MaxDelay = maxRetryDelay
		backend.connection, err = grpc.NewClient("passthrough:///"+target.Host,
			grpc.WithTransportCredentials(security), grpc.WithContextDialer(network.Dial),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: maxRetryDelay}))
		return backend, err
	case "http", "https":
		if strings.Trim(target.Path, "/") == "" {
			target.Path = "/v1/traces"
		}
		backend.url = target.String()
		backend.transport = &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return network.Dial(ctx, address)
			},
			ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute,
		}
		return backend, nil
	}
	return nil, errors.New("the export endpoint is not SCHEME://HOST:PORT with scheme grpc, grpcs, http or https; " +
		"credentials belong in an export header")
}

// Close closes the connections.
func (b *Backend) Close() error {
	if b.connection != nil {
		return b.connection.Close()
	}
	b.transport.CloseIdleConnections()
	return nil
}

// sendRequest makes one attempt.
func (b *Backend) sendRequest(ctx context.Context, request *exportRequest) (*exportResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if b.connection != nil {
		return b.sendGRPC(ctx, request)
	}
	return b.sendHTTP(ctx, request)
}

func (b *Backend) sendGRPC(ctx context.Context, request *exportRequest) (*exportResponse, error) {
	ctx = metadata.NewOutgoingContext(ctx, metadata.New(b.headers))
	response, err := collectorpb.NewTraceServiceClient(b.connection).Export(ctx, request)
	failure := status.Convert(err)
	if delay, isFound := otlp.FindRetryDelay(failure); isFound {
		return nil, throttlingError{error: err, retryAfter: delay}
	}
	switch failure.Code() {
	case codes.ResourceExhausted:
		// This is also the code of rate limits, which only the message distinguishes.
		if !strings.Contains(failure.Message(), "larger than max") {
			return nil, err
		}
		fallthrough
	case codes.InvalidArgument:
		return nil, fmt.Errorf("%w with gRPC code %s", errContentRejected, failure.Code())
	case codes.OK, codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.OutOfRange, codes.Unavailable,
		codes.DataLoss:
		return response, err
	}
	return nil, fmt.Errorf("%w with gRPC code %s", errRejected, failure.Code())
}

func (b *Backend) sendHTTP(ctx context.Context, request *exportRequest) (*exportResponse, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, b.url, bytes.NewReader(body))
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
	// The status code decides the outcome, even if the body is incomplete or not protobuf.
	body, _ = io.ReadAll(io.LimitReader(reply.Body, maxResponseSize))
	switch code := reply.StatusCode; {
	case code/100 == 2:
		response := new(exportResponse)
		_ = proto.Unmarshal(body, response)
		return response, nil
	case code == http.StatusBadRequest || code == http.StatusRequestEntityTooLarge:
		return nil, fmt.Errorf("%w with HTTP status %d", errContentRejected, code)
	case !slices.Contains(retryableHTTPCodes, code):
		return nil, fmt.Errorf("%w with HTTP status %d", errRejected, code)
	}
	err = fmt.Errorf("the backend returned HTTP status %d", reply.StatusCode)
	seconds, _ := strconv.Atoi(reply.Header.Get("Retry-After")) // 0 selects the default delay
	if seconds > 0 || reply.StatusCode == http.StatusTooManyRequests {
		err = throttlingError{error: err, retryAfter: time.Duration(seconds) * time.Second}
	}
	return nil, err
}
