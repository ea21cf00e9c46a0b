// Package httpserver serves HTTP/1.1 requests whose responses are small.
//
// It exists because net/http takes two goroutines, a context and about 30 allocations for each request
// (journal/request-loop.md). A connection is a state machine that host.EventConn feeds. net/http still parses each
// request head that differs from the connection's previous one in more than its Content-Length.
//
// A failure is answered at once, and the rest of the body is discarded afterwards: many clients read no response until
// they have written the whole request, and would otherwise see only a reset connection.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/host"
)

// peerTimeout resets the connection of an unreachable client. TCP would otherwise deliver its request after a network
// partition, possibly a round trip before its FIN. It is the default timeout of OTLP exporters.
const peerTimeout = 10 * time.Second

// Handler serves one connection.
type Handler interface {
	// StartCall must not block. It returns a Call even with an error, for Call.Fail. Requests with equal heads share
	// request, which has neither their Body nor their ContentLength. bodySize is negative if it is unknown.
	StartCall(request *http.Request, bodySize int64, caller Caller) (Call, error)
}

// Caller is the client's side of a call. Its methods do not block, and are safe for concurrent use.
type Caller interface {
	// IsAbandoned reports whether the client has closed the connection, which is how it cancels a request.
	IsAbandoned() bool
	// EndWait leads to Call.Resume, unless the call has ended. A refusal also ends the wait for the body.
	EndWait(refusal error)
	// SendResponse must follow Call.EndBody once, and not during a method of a Call.
	SendResponse(Response)
}

// Call receives one request body. The server ends it with exactly one of EndBody and Fail. Its methods must not block.
type Call interface {
	// IsWaiting reports whether the body must stay unread until Caller.EndWait.
	IsWaiting() bool
	// Resume gets the argument of Caller.EndWait.
	Resume(refusal error) error
	// AppendData copies the next bytes of the body.
	AppendData(data []byte) error
	EndBody()
	// Fail gets an error of another method, io.ErrUnexpectedEOF if the connection has ended, os.ErrDeadlineExceeded
	// after Config.TransferTimeout, or an error that describes a malformed body.
	Fail(cause error) Response
}

// Config configures Serve. Only Route may be nil.
type Config struct {
	// NewHandler is called for each connection. state is nil without TLS.
	NewHandler func(state *tls.ConnectionState, remoteAddress string) Handler
	// Route returns the handler of a request that is not for the Handler, or nil. It must not block, and may use only the
	// request's head. The handler gets no body.
	Route       func(*http.Request) http.Handler
	Connections *connlimit.Table
	Logger      *slog.Logger
	// TransferTimeout bounds the time from a request's head to its last byte, and each write. IdleTimeout bounds the time
	// until the next head has arrived.
	HandshakeTimeout, TransferTimeout, IdleTimeout time.Duration
	// GetShutdownTimeout returns the time that calls get to finish after the context of Serve has ended.
	GetShutdownTimeout func() time.Duration
}

// Serve accepts connections until ctx ends or listener is closed, and returns when all are closed and all calls have
// ended.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	return config.Connections.ServeListener(ctx, listener, func(ctx context.Context, socket net.Conn) {
		monitored := host.GetMonitoredConn(socket)
		if monitored != nil {
			_ = monitored.SetPeerTimeout(peerTimeout) // It fails only on a closed connection.
		}
		state, err := host.RunHandshake(ctx, socket, config.HandshakeTimeout)
		if err != nil {
			rejectHandshake(socket, err, config.Logger)
			return
		}
		c := &connection{
			config: &config, socket: host.NewEventConn(socket, config.TransferTimeout), monitored: monitored,
			handler: config.NewHandler(state, socket.RemoteAddr().String()),
		}
		c.run(ctx)
	})
}

func rejectHandshake(socket net.Conn, err error, logger *slog.Logger) {
	if plaintext, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && plaintext.Conn != nil {
		_, _ = io.WriteString(plaintext.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port requires HTTPS.\n")
	}
	logger.Warn("a TLS handshake on the OTLP/HTTP port has failed", "client", socket.RemoteAddr().String(), "error", err)
	_ = host.GetSocket(socket).Close()
}
