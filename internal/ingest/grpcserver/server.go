// Package grpcserver serves unary gRPC calls over HTTP/2.
//
// It exists because grpc-go cannot hand over a message that is still compressed, or account for a message's memory
// while it arrives, and needs more CPU and memory (journal/grpc-receiver.md).
//
// A connection is a state machine that host.EventConn feeds, so a request needs no goroutine and no timer
// (journal/request-loop.md). Message bytes pass to the Call as they arrive, and the Handler alone bounds their memory.
// Flow-control windows are granted at once, except under overload.
//
// The server sends no PING, and never ends a healthy connection. A frozen client cannot answer a PING, and the Python
// and JavaScript exporters drop spans after a GOAWAY (journal/long-lived-connections.md).
package grpcserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/net/http2/hpack"

	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/security"
)

// Header is the part of a request's metadata that a Handler needs.
type Header struct {
	// Method is "/package.Service/Method".
	Method string
	// Encoding is the grpc-encoding header.
	Encoding      string
	Authorization string
	// Mask is the value of the header flowdedup-mask.
	Mask string
	// HasOnLimit is true if the request has the obsolete header flowdedup-on-limit.
	HasOnLimit bool
	// RemoteAddress is "host:port".
	RemoteAddress string
	// ArrivalDeadline is the header agentapi.DeadlineHeader, and Replay is agentapi.ReplayHeader.
	ArrivalDeadline, Replay string
	// Timeout is the grpc-timeout header, or 0.
	Timeout time.Duration
	// TLS is nil on a plaintext connection.
	TLS *tls.ConnectionState
	// Grant belongs to the connection, and may be used only during Handler.StartCall.
	Grant  *security.Grant
	Caller Caller
}

// Caller is the client's side of a call.
type Caller interface {
	// IsAbandoned reports whether the client has stopped waiting for the response: it has cancelled the call or closed
	// the connection, or the call's timeout has passed. It is safe for concurrent use.
	IsAbandoned() bool
	// EndWait leads to Call.Resume, unless the call has ended. It does not block, and is safe for concurrent use.
	// With a refusal, it also ends the wait for the message of an admitted call.
	EndWait(refusal error)
}

// Handler serves one connection. The connection is not read while its methods run.
type Handler interface {
	// StartCall precedes the reading of the call's message. An error, here or from a method of Call, is sent to the
	// client as status.Convert(err). Errors with equal text must have equal statuses.
	StartCall(Header) (Call, error)
}

// DenialError is an optional interface of an error from StartCall.
type DenialError interface {
	error
	// IsDenial reports whether the credential was refused. The connection then ends if MayRenewCertificate is true.
	IsDenial() bool
}

// minHandshakeInterval bounds the rate of handshakes of a client whose requests are all denied.
const minHandshakeInterval = 30 * time.Second

// MayRenewCertificate reports whether a denied client should connect again, because it presents a renewed certificate
// only in a new handshake. state is nil without TLS.
func MayRenewCertificate(state *tls.ConnectionState, connectedAt time.Time) bool {
	return state != nil && time.Since(connectedAt) > minHandshakeInterval
}

// Call receives one request message. The server ends it with exactly one of EndMessage and Abort. Its
// methods must not block..
type Call interface {
	// IsWaiting reports whether the client must withhold the message until Caller.EndWait. What it has sent before it
	// learns that still arrives, but EndMessage follows Resume.
	IsWaiting() bool
	// Resume gets the argument of Caller.EndWait.
	Resume(refusal error) error
	// BeginMessage announces the message.
	BeginMessage(size int, isCompressed bool) error
	// AppendData copies the next bytes of the message.
	AppendData(data []byte) error
	// EndMessage follows the last byte. Cancellation by the client does not end the duty to use the Responder.
	EndMessage(Responder)
	// Abort releases a call that failed, timed out or was cancelled before EndMessage.
	Abort()
}

// Responder takes the result of a call. Each method must be called once, in this order, and not during a method of a
// Call. Neither blocks.
type Responder interface {
	// QueueResponse copies response, unless err is not nil.
	QueueResponse(response Response, err error)
	// SendResponse writes all queued responses of the connection in one system call.
	SendResponse()
}

// Response is the result of a successful call.
type Response struct {
	// Metadata has the response headers, also of a failure.
	Metadata []hpack.HeaderField
	Message  []byte
}

// Config configures Serve. All fields are required.
type Config struct {
	// NewHandler is called for each connection.
	NewHandler func() Handler
	// AcceptEncoding is the value of the grpc-accept-encoding header.
	AcceptEncoding string
	Connections    *connlimit.Table
	// HandshakeTimeout bounds the TLS handshake and the HTTP/2 preface.
	HandshakeTimeout time.Duration
	// TransferTimeout bounds the time from a request's headers to its last byte, and each write.
	TransferTimeout time.Duration
	// ShutdownTimeout is the time that calls get to finish after the context of Serve ends.
	ShutdownTimeout time.Duration
}

// ErrAborted is the cause with which a server's context ends if its connections must close at once.
var ErrAborted = errors.New("the server is aborted")

// GetShutdownTimeout returns timeout, or zero if ctx has ended with ErrAborted.
func GetShutdownTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if errors.Is(context.Cause(ctx), ErrAborted) {
		return 0
	}
	return timeout
}

// Serve accepts connections until ctx ends or listener is closed. It then sends GOAWAY, and returns when all
// connections are closed and all calls have ended. A TLS listener must offer "h2" through ALPN.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	statuses := &statusEncoder{acceptEncoding: config.AcceptEncoding}
	return config.Connections.ServeListener(ctx, listener, func(ctx context.Context, socket net.Conn) {
		serveConnection(ctx, socket, &config, statuses)
	})
}
