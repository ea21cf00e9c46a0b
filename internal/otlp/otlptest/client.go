package otlptest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
)

// The content types of the three protocols.
const (
	GRPC     = "application/grpc"
	Protobuf = "application/x-protobuf"
	JSON     = "application/json"
)

// Client sends arbitrary payloads, without retries.
type Client struct {
	// Address is HOST:PORT.
	Address       string
	ContentType   string
	Authorization string
	TLS           *tls.Config
	// Headers has further request headers.
	Headers map[string]string
}

// Response is a response of any protocol.
type Response struct {
	// HTTPStatus is zero for gRPC.
	HTTPStatus int
	Code       codes.Code
	// Message is that of the error or of the partial success.
	Message       string
	RejectedSpans int64
	RetryDelay    time.Duration
	// Arrival is zero without the arrival header.
	Arrival time.Time
	Header  http.Header
}

// RequireStatus requires the gRPC code, a part of the message, and for OTLP/HTTP also httpStatus.
func (r Response) RequireStatus(t testing.TB, code codes.Code, httpStatus int, message string) {
	t.Helper()
	require.Equal(t, code, r.Code, r.Message)
	require.Equal(t, httpStatus, cmp.Or(r.HTTPStatus, httpStatus))
	require.Contains(t, r.Message, message)
	require.Equal(t, code == codes.OK, !r.Arrival.IsZero(), "only an acknowledgement has an arrival time")
	require.Equal(t, code == codes.Unavailable, r.RetryDelay == time.Second, "only a refusal has a retry hint")
}

// Send sends payload, which already has the compression that encoding names.
func (c Client) Send(t testing.TB, encoding string, payload []byte) Response {
	t.Helper()
	return c.StartRequest(t, encoding, payload)()
}

// StartRequest is like Send, but returns at once.
func (c Client) StartRequest(t testing.TB, encoding string, payload []byte) (waitForResponse func() Response) {
	var response *http.Response
	var body []byte
	done := make(chan error, 1)
	go func() {
		var err error
		response, body, err = c.postPayload(t.Context(), encoding, payload) //nolint:bodyclose // postPayload closes it
		done <- err
	}()
	return func() Response {
		t.Helper()
		require.NoError(t, <-done)
		require.Equal(t, c.ContentType == JSON, response.Header.Get("Content-Type") == JSON)
		decode := c.decodeHTTPResponse
		if c.ContentType == GRPC {
			decode = decodeGRPCResponse
		}
		result := decode(t, response, body)
		result.Header = response.Header
		if arrival, err := strconv.ParseInt(response.Header.Get("Flowdedup-Arrival-Ms"), 10, 64); err == nil {
			result.Arrival = time.UnixMilli(arrival)
		}
		return result
	}
}

func (c Client) postPayload(ctx context.Context, encoding string, payload []byte) (*http.Response, []byte, error) {
	target := url.URL{Scheme: "http", Host: c.Address, Path: "/v1/traces"}
	if c.TLS != nil {
		target.Scheme = "https"
	}
	transport := &http.Transport{TLSClientConfig: c.TLS.Clone(), DisableKeepAlives: c.ContentType == GRPC}
	defer transport.CloseIdleConnections()
	encodingHeader := "Content-Encoding"
	if c.ContentType == GRPC {
		target.Path, encodingHeader, transport.Protocols = otlp.ExportMethod, "Grpc-Encoding", new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		prefix := binary.BigEndian.AppendUint32([]byte{1}, uint32(len(payload)))
		if encoding == "identity" {
			prefix[0] = 0
		}
		payload = append(prefix, payload...)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(payload))
	if err != nil {
		return nil, nil, err
	}
	request.Header = http.Header{
		"Content-Type": {c.ContentType}, encodingHeader: {encoding}, "Authorization": {c.Authorization},
	}
	for name, value := range c.Headers {
		request.Header.Set(name, value)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}

func (c Client) decodeHTTPResponse(t testing.TB, response *http.Response, body []byte) (result Response) {
	unmarshal := proto.Unmarshal
	if c.ContentType == JSON {
		unmarshal = protojson.Unmarshal
	}
	if response.StatusCode == http.StatusOK {
		result = decodeAcknowledgement(t, body, unmarshal)
	} else {
		var status statuspb.Status
		require.NoError(t, unmarshal(body, &status))
		result = Response{Code: codes.Code(status.Code), Message: status.Message}
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	result.HTTPStatus, result.RetryDelay = response.StatusCode, time.Duration(seconds)*time.Second
	return result
}

func decodeGRPCResponse(t testing.TB, response *http.Response, body []byte) Response {
	if response.Trailer.Get("Grpc-Status") == "0" {
		return decodeAcknowledgement(t, body[5:], proto.Unmarshal)
	}
	code, err := strconv.Atoi(response.Header.Get("Grpc-Status"))
	require.NoError(t, err)
	message, err := url.PathUnescape(response.Header.Get("Grpc-Message"))
	require.NoError(t, err)
	details, err := base64.RawStdEncoding.DecodeString(response.Header.Get("Grpc-Status-Details-Bin"))
	require.NoError(t, err)
	var status statuspb.Status
	require.NoError(t, proto.Unmarshal(details, &status))
	var retryInfo errdetails.RetryInfo
	for _, detail := range status.Details {
		if detail.MessageIs(new(errdetails.ErrorInfo)) {
			require.Regexp(t, "token|ingest right", message, "only a denied credential has an ErrorInfo")
		} else {
			require.NoError(t, detail.UnmarshalTo(&retryInfo))
		}
	}
	return Response{Code: codes.Code(code), Message: message, RetryDelay: retryInfo.GetRetryDelay().AsDuration()}
}

func decodeAcknowledgement(t testing.TB, body []byte, unmarshal func([]byte, proto.Message) error) Response {
	var response collectorpb.ExportTraceServiceResponse
	require.NoError(t, unmarshal(body, &response))
	partial := response.GetPartialSuccess()
	require.Equal(t, partial != nil, partial.GetErrorMessage() != "")
	return Response{Message: partial.GetErrorMessage(), RejectedSpans: partial.GetRejectedSpans()}
}
