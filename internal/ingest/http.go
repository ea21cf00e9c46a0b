package ingest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"net"
	"net/http"
	"os"
	"path"
	"strconv"
	"time"

	"golang.org/x/net/http2/hpack"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/ingest/httpserver"
	"flowdedup/internal/platform/security"
)

const (
	tracesPath          = "/v1/traces"
	protobufContentType = "application/x-protobuf"
	jsonContentType     = "application/json"
)

func (r *Receiver) serveHTTP(ctx context.Context, listener net.Listener) error {
	err := httpserver.Serve(ctx, listener, httpserver.Config{
		NewHandler: r.newHTTPHandler, Route: r.config.RouteHTTP, Connections: r.httpConnections, Logger: r.config.Logger,
		HandshakeTimeout: r.config.HandshakeTimeout, TransferTimeout: r.config.TransferTimeout,
		IdleTimeout: r.config.IdleTimeout,
		GetShutdownTimeout: func() time.Duration {
			return grpcserver.GetShutdownTimeout(ctx, r.config.ShutdownTimeout+shutdownResponseTimeout)
		},
	})
	if err != nil {
		return fmt.Errorf("serve OTLP/HTTP: %w", err)
	}
	return nil
}

// httpHandler implements httpserver.Handler.
type httpHandler struct {
	receiver  *Receiver
	client    admission.Client
	grant     security.Grant
	isTrusted bool
	// The response to the first request after expiresAt closes the connection.
	expiresAt, connectedAt time.Time

	// header and the fields after it describe request.
	request                      *http.Request
	header                       grpcserver.Header
	isJSON                       bool
	routeError, contentTypeError error
}

func (r *Receiver) newHTTPHandler(state *tls.ConnectionState, remoteAddress string) httpserver.Handler {
	h := &httpHandler{receiver: r, connectedAt: time.Now()}
	h.header = grpcserver.Header{TLS: state, RemoteAddress: remoteAddress, Grant: &h.grant}
	// The age is random, so that clients that connected together do not reconnect together.
	h.expiresAt = h.connectedAt.Add(r.config.MaxConnectionAge - rand.N(r.config.MaxConnectionAge)/2)
	return h
}

func (h *httpHandler) setRequest(request *http.Request) {
	h.request, h.routeError, h.contentTypeError = request, checkRoute(request), nil
	h.header.Encoding, h.header.Authorization = request.Header.Get("Content-Encoding"), request.Header.Get("Authorization")
	h.header.HasOnLimit = request.Header.Get("Flowdedup-On-Limit") != ""
	h.header.Mask = request.Header.Get("Flowdedup-Mask")
	contentType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	h.isJSON = contentType == jsonContentType
	if !h.isJSON && contentType != protobufContentType {
		h.contentTypeError = &requestError{unsupported, fmt.Errorf(
			"the Content-Type %.80q is not supported: use %s or %s", contentType, protobufContentType, jsonContentType)}
	}
}

// checkRoute accepts surplus slashes, which exporters produce from an endpoint that ends with one.
func checkRoute(request *http.Request) error {
	switch {
	case path.Clean(request.URL.Path) != tracesPath:
		return &requestError{wrongPath, fmt.Errorf(
			"the path %.100q does not exist: this port receives only traces, at %s", request.URL.Path, tracesPath)}
	case request.Method != http.MethodPost:
		return &requestError{wrongMethod, fmt.Errorf("the method %.20q is not supported: use POST", request.Method)}
	}
	return nil
}

func (h *httpHandler) StartCall(
	request *http.Request, bodySize int64, caller httpserver.Caller,
) (httpserver.Call, error) {
	if request != h.request {
		h.setRequest(request)
	}
	call := &httpCall{handler: h, responder: caller, isJSONResponse: h.isJSON}
	if h.routeError != nil {
		return call, h.routeError
	}
	header := h.header
	header.Caller = caller
	if err := h.receiver.admitExport(&call.export, &h.client, header); err != nil {
		return call, err
	}
	if !h.isTrusted {
		h.isTrusted = true
		h.receiver.httpConnections.TrustClient(header.RemoteAddress)
	}
	call.isAdmitted, call.isJSON = true, h.isJSON
	if h.contentTypeError != nil {
		return call, h.contentTypeError
	}
	return call, call.setDeclaredSize(bodySize)
}

// httpCall adapts an export to httpserver.Call, and implements resultWriter.
type httpCall struct {
	export
	handler   *httpHandler
	responder httpserver.Caller
	// isAdmitted is true if admitExport has succeeded.
	isAdmitted, isJSONResponse bool
	response                   httpserver.Response
	// headers has room for those of a node's acknowledgement.
	headers [1]hpack.HeaderField
}

func (c *httpCall) IsWaiting() bool { return c.isWaiting }

func (c *httpCall) Resume(refusal error) error { return c.resumeExport(refusal) }

func (c *httpCall) AppendData(data []byte) error { return c.appendPayload(data) }

func (c *httpCall) EndBody() { c.endTransfer(c) }

func (c *httpCall) Fail(cause error) httpserver.Response {
	switch {
	case errors.Is(cause, io.ErrUnexpectedEOF):
		cause = errAbandoned
	case errors.Is(cause, os.ErrDeadlineExceeded):
		cause = fmt.Errorf("cannot read the request body: %w", cause)
	}
	c.queueResult(Acknowledgement{}, cause)
	return c.response
}

func (c *httpCall) queueResult(result Acknowledgement, err error) {
	if c.isAdmitted {
		c.releaseMemory()
	}
	c.response.ContentType, c.response.ClosesConnection = protobufContentType, time.Until(c.handler.expiresAt) < 0
	if c.isJSONResponse {
		c.response.ContentType = jsonContentType
	}
	c.response.Headers = result.appendHeaders(c.headers[:0])
	if err != nil {
		c.setFailure(c.handler.receiver.recordFailure(err))
		return
	}
	c.response.Status, c.response.Body = http.StatusOK, result.encodeResponse(c.isJSONResponse)
}

func (c *httpCall) setFailure(failure *requestError) {
	response := &c.response
	response.Status = outcomeTable[failure.outcome].httpStatus
	response.Body = encodeMessage(failure.GRPCStatus().Proto(), c.isJSONResponse)
	addHeader := func(name, value string) {
		response.Headers = append(response.Headers, hpack.HeaderField{Name: name, Value: value})
	}
	switch response.Status {
	case http.StatusServiceUnavailable:
		addHeader("Retry-After", strconv.Itoa(int(RetryDelay.Seconds())))
	case http.StatusMethodNotAllowed:
		addHeader("Allow", http.MethodPost)
	}
	if failure.IsDenial() {
		addHeader("WWW-Authenticate", "Bearer")
		mayRenew := grpcserver.MayRenewCertificate(c.handler.header.TLS, c.handler.connectedAt)
		response.ClosesConnection = response.ClosesConnection || mayRenew
	}
}

func (c *httpCall) sendResult() { c.responder.SendResponse(c.response) }
