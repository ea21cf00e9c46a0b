// Package grpcclient makes unary gRPC calls on one HTTP/2 connection.
//
// It exists because grpc-go needs several times the CPU time and memory for a connection and a call, and does not tell
// whether a failed call was sent (journal/agent-cost.md). Framing and HPACK come from golang.org/x/net/http2.
//
// One goroutine reads, and one writes. A caller waits only for its result, so a blocked socket delays no cancellation.
package grpcclient

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/platform/notify"
)

const (
	// Defaults of RFC 9113, section 6.5.2.
	maxFrameSize      = 16 << 10
	headerTableSize   = 4 << 10
	defaultWindowSize = 65535

	// maxResponseSize is also the window of a stream, which therefore needs no update.
	maxResponseSize      = 1 << 20
	maxHeaderListSize    = 64 << 10
	connectionWindowSize = 1 << 30
	maxStreamID          = math.MaxInt32 - 2
)

var (
	errClosed   = errors.New("the connection is closed")
	errDraining = errors.New("the server takes no further calls on the connection")
)

// Config has what all calls of a connection send.
type Config struct {
	// Scheme is "http" or "https".
	Scheme, Authority string
	Headers           []hpack.HeaderField
}

// Request is the argument of a call.
type Request struct {
	// Method is "/package.Service/Method".
	Method string
	// Each of Headers is sent unless its value is empty.
	Headers [2]hpack.HeaderField
	// Encoding, unless empty, is the compression that Message has.
	Encoding string
	// Message is the concatenation of these parts.
	Message [2][]byte
}

// Response is the result of a call.
type Response struct {
	// Fields has the headers and the trailers.
	Fields  []hpack.HeaderField
	Message []byte
	// IsCompressed is true if Message has the Encoding of the request, which is the only one that a server may assume.
	IsCompressed bool
	// IsUnsent is true if the call has failed, and the server cannot have handled its message.
	IsUnsent bool
}

// GetField returns the value of the header or trailer name, or "".
func (r *Response) GetField(name string) string {
	for _, field := range r.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// call is a stream. Its fields require Connection.mutex until isDone is closed.
type call struct {
	request  Request
	deadline time.Time
	// streamID is zero until the headers are written.
	streamID uint32
	// unsentParts has the rest of the message, which begins with prefix.
	unsentParts [3][]byte
	prefix      [prefixSize]byte
	unsentSize  int
	// windowDelta is the stream's send window minus Connection.initialStreamWindow.
	windowDelta int

	response Response
	err      error
	isDone   chan struct{}
}

// Connection is safe for concurrent use.
type Connection struct {
	config    Config
	socket    net.Conn
	hasOutput notify.Signal
	// hasEnded is closed when endCause is set.
	hasEnded chan struct{}

	mutex sync.Mutex
	// endCause, unless nil, fails each new call.
	endCause error
	isClosed bool
	// streams has the calls with a stream ID, and senders the calls that have something to write.
	streams      map[uint32]*call
	senders      []*call
	nextStreamID uint32
	output       output

	maxStreamCount, initialStreamWindow, sendWindow int
	// consumedWindow is the part of the receive window that is not granted again yet.
	consumedWindow uint32
}

// NewConnection takes ownership of socket, whose TLS handshake must be complete.
func NewConnection(socket net.Conn, config Config) *Connection {
	c := &Connection{
		config: config, socket: socket, hasOutput: notify.NewSignal(), hasEnded: make(chan struct{}),
		streams: map[uint32]*call{}, nextStreamID: 1,
		maxStreamCount: math.MaxInt, initialStreamWindow: defaultWindowSize, sendWindow: defaultWindowSize,
	}
	c.output.initialize()
	// These are written with the first call.
	_, _ = c.output.Write([]byte(http2.ClientPreface))
	_ = c.output.framer.WriteSettings(
		http2.Setting{ID: http2.SettingEnablePush, Val: 0},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxResponseSize},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListSize})
	_ = c.output.framer.WriteWindowUpdate(0, connectionWindowSize-defaultWindowSize)
	go c.writeFrames()
	go c.readFrames()
	return c
}

// Invoke makes a call, and does not refer to request after it returns. Its error has a gRPC status.
func (c *Connection) Invoke(ctx context.Context, request Request) (Response, error) {
	pending := newCall(request)
	pending.deadline, _ = ctx.Deadline()
	c.mutex.Lock()
	if c.endCause == nil {
		c.senders = append(c.senders, pending)
		c.hasOutput.NotifyOne()
	} else {
		c.finishCall(pending, status.Error(codes.Unavailable, c.endCause.Error()))
	}
	c.mutex.Unlock()
	select {
	case <-pending.isDone:
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.resetCall(pending, status.FromContextError(ctx.Err()).Err())
	}
	return pending.response, pending.err
}

// resetCall finishes pending, unless it is done, and closes its stream. It requires mutex.
func (c *Connection) resetCall(pending *call, err error) {
	select {
	case <-pending.isDone:
		return
	default:
	}
	if pending.streamID != 0 {
		_ = c.output.framer.WriteRSTStream(pending.streamID, http2.ErrCodeCancel)
		c.hasOutput.NotifyOne()
	}
	c.finishCall(pending, err)
}

// finishCall requires mutex.
func (c *Connection) finishCall(pending *call, err error) {
	delete(c.streams, pending.streamID)
	if pending.unsentSize > 0 {
		c.senders = slices.DeleteFunc(c.senders, func(sender *call) bool { return sender == pending })
		pending.response.IsUnsent = err != nil
	}
	if len(c.senders) > 0 {
		c.hasOutput.NotifyOne() // One may wait for a stream.
	}
	pending.err = err
	close(pending.isDone)
}

// endCalls fails the calls that have no stream up to lastStreamID, and all later ones. It requires mutex.
func (c *Connection) endCalls(lastStreamID uint32, cause error) {
	if c.endCause == nil {
		c.endCause = cause
		close(c.hasEnded)
	}
	err := status.Error(codes.Unavailable, cause.Error())
	for _, pending := range slices.Clone(c.senders) {
		if pending.streamID == 0 {
			c.finishCall(pending, err)
		}
	}
	for streamID, pending := range c.streams {
		if streamID > lastStreamID {
			pending.response.IsUnsent = !c.isClosed // The server has sent GOAWAY.
			c.finishCall(pending, err)
		}
	}
}

// GetEnd returns a channel that is closed once the connection takes no further calls.
func (c *Connection) GetEnd() <-chan struct{} { return c.hasEnded }

// Close fails the calls in progress. It does not block.
func (c *Connection) Close() { c.closeWithCause(errClosed) }

func (c *Connection) closeWithCause(cause error) {
	c.mutex.Lock()
	c.isClosed = true
	c.endCalls(0, cause)
	c.mutex.Unlock()
	c.hasOutput.NotifyOne()
	socket := c.socket
	// HTTP/2 delimits its messages, and the write of a TLS close_notify alert could block.
	if encrypted, isEncrypted := socket.(interface{ NetConn() net.Conn }); isEncrypted {
		socket = encrypted.NetConn()
	}
	_ = socket.Close()
}
