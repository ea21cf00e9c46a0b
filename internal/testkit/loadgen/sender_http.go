package loadgen

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"
)

// httpSender sends OTLP/HTTP. Each connection index has its own transport, which opens a further TCP connection
// only while its requests overlap.
type httpSender struct {
	transports []*http.Transport
	urls       []string
	header     http.Header
}

func newHTTPSender(config *Config, connectionCount int) *httpSender {
	sender := &httpSender{header: http.Header{"Content-Type": {"application/x-protobuf"}}}
	if config.Protocol == ProtocolJSON {
		sender.header.Set("Content-Type", "application/json")
	}
	if config.Compression != compressionNone {
		sender.header.Set("Content-Encoding", config.Compression)
	}
	if config.Token != "" {
		sender.header.Set("Authorization", "Bearer "+config.Token)
	}
	for _, endpoint := range config.Endpoints {
		sender.urls = append(sender.urls, config.formatURL(endpoint, "/v1/traces"))
	}
	for range connectionCount {
		sender.transports = append(sender.transports, config.NewHTTPTransport())
	}
	return sender
}

func (s *httpSender) closeConnections() {
	for _, transport := range s.transports {
		transport.CloseIdleConnections()
	}
}

// Send implements Sender.
func (s *httpSender) Send(ctx context.Context, connection int, body []byte) Response {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) },
	})
	url := s.urls[connection%len(s.urls)]
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return Response{Outcome: OutcomeRejected, Err: err}
	}
	request.Header = s.header
	response, err := s.transports[connection].RoundTrip(request)
	if err != nil {
		if !isConnected.Load() {
			return Response{Outcome: OutcomeNotSent, Err: err}
		}
		return Response{Outcome: OutcomeUnknown, Err: err}
	}
	defer response.Body.Close()
	return classifyHTTPResponse(response)
}

func classifyHTTPResponse(response *http.Response) Response {
	if response.StatusCode == http.StatusOK {
		body, err := io.ReadAll(response.Body)
		if err != nil {
			body = nil // The status and the arrival time prove that the request was saved.
		}
		return newAcknowledgement(response.Header.Values, body)
	}
	err := readStatusError(response)
	switch code := response.StatusCode; {
	case response.Header.Get("WWW-Authenticate") != "":
		return Response{Outcome: OutcomeRejected, Err: err}
	case code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests ||
		code == http.StatusRequestTimeout:
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // 0 selects the default delay.
		return Response{Outcome: OutcomeRefused, RetryDelay: time.Duration(seconds) * time.Second, Err: err}
	case code < http.StatusInternalServerError:
		return Response{Outcome: OutcomeRejected, Err: err}
	default:
		return addAttemptCount(Response{Outcome: OutcomeUnknown, Err: err}, response.Header.Values)
	}
}
