package ingest

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/security"
)

// peerTimeout resets the HTTP connection of an unreachable client. TCP would otherwise deliver its request after a
// network partition, possibly a round trip before its FIN. It is the default timeout of OTLP exporters.
const peerTimeout = 10 * time.Second

// httpConnectionKey is the context key of a request's *httpConnection.
type httpConnectionKey struct{}

// httpConnection is the state of one OTLP/HTTP connection.
type httpConnection struct {
	conn net.Conn
	// socket is nil if the system cannot monitor the peer.
	socket host.MonitoredConn
	// The response to the first request after expiresAt closes the connection.
	expiresAt   time.Time
	connectedAt time.Time
	client      admission.Client
	grant       security.Grant
}

// attachConnection is http.Server.ConnContext.
func (r *Receiver) attachConnection(ctx context.Context, socket net.Conn) context.Context {
	connection := &httpConnection{conn: socket, socket: host.GetMonitoredConn(socket), connectedAt: time.Now()}
	// The age is random, so that clients that connected together do not reconnect together.
	connection.expiresAt = connection.connectedAt.Add(r.config.MaxConnectionAge - rand.N(r.config.MaxConnectionAge)/2)
	if connection.socket != nil {
		_ = connection.socket.SetPeerTimeout(peerTimeout) // It fails only on a closed connection.
	}
	return context.WithValue(ctx, httpConnectionKey{}, connection)
}

func getConnection(request *http.Request) *httpConnection {
	return request.Context().Value(httpConnectionKey{}).(*httpConnection)
}

// httpCaller implements grpcserver.Caller. An HTTP/1.1 client cancels a request by closing the connection.
type httpCaller struct {
	request   *http.Request
	decision  chan error
	hasResult chan struct{}
	result    Acknowledgement
	err       error
}

func (c *httpCaller) queueResult(result Acknowledgement, err error) { c.result, c.err = result, err }

func (c *httpCaller) sendResult() { close(c.hasResult) }

func (c *httpCaller) EndWait(refusal error) {
	if isEviction(refusal) {
		_ = getConnection(c.request).conn.SetReadDeadline(time.Now()) // It fails only on a closed connection.
	} else {
		c.decision <- refusal
	}
}

// IsAbandoned asks the socket too, because net/http notices a close only some time after the end of the body.
func (c *httpCaller) IsAbandoned() bool {
	socket := getConnection(c.request).socket
	return c.request.Context().Err() != nil || socket != nil && socket.IsClosedByPeer()
}
