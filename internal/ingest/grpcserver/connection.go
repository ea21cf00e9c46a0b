package grpcserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// Defaults of RFC 9113, section 6.5.2.
	maxFrameSize      = 16 << 10
	headerTableSize   = 4 << 10
	defaultWindowSize = 65535

	maxHeaderListSize    = 16 << 10
	maxConcurrentStreams = 1024
	streamWindowSize     = 1 << 20
	connectionWindowSize = 64 << 20

	// For closedWindowPeriod after a call was refused or had to wait, a stream has no window until its call is admitted.
	// The other messages then stay with the client, and an admitted one waits for one more round trip.
	closedWindowPeriod = 5 * time.Second
)

// connection reads the frames of one client. Apart from writer, calls and resumeCount, its fields require lock.
type connection struct {
	// The connection's goroutine holds lock except while it waits for the socket.
	lock chan struct{}
	// resumeCount counts the goroutines of EndWait that have yet to queue their frames.
	resumeCount atomic.Int32

	config *Config
	socket net.Conn
	tls    *tls.ConnectionState
	input  inputBuffer
	framer *http2.Framer
	writer *responseWriter
	calls  sync.WaitGroup

	handler Handler
	// remoteAddress is Header.RemoteAddress.
	remoteAddress string
	// requests are the streams whose messages are still arriving, or wait for admission, oldest first.
	requests     []*request
	lastStreamID uint32
	// consumedWindow is the part of the connection's window that is not granted again yet.
	consumedWindow uint32
	statuses       *statusEncoder
	// windowClosedAt is zero while new streams have a window.
	windowClosedAt time.Time
	connectedAt    time.Time
	hasSettings    bool
}

func newConnection(socket net.Conn, config *Config, statuses *statusEncoder) *connection {
	c := &connection{config: config, statuses: statuses, socket: socket, writer: newResponseWriter(socket, config)}
	c.remoteAddress = c.socket.RemoteAddr().String()
	c.handler, c.lock = config.NewHandler(), make(chan struct{}, 1)
	c.connectedAt = time.Now()
	c.input.readSocket = c.readSocket
	c.framer = http2.NewFramer(nil, &c.input)
	c.framer.SetMaxReadFrameSize(maxFrameSize)
	c.framer.MaxHeaderListSize = maxHeaderListSize
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	return c
}

func (c *connection) run(ctx context.Context) {
	stopWatching := context.AfterFunc(ctx, func() {
		c.writer.drainStreams(GetShutdownTimeout(ctx, c.config.ShutdownTimeout))
	})
	defer stopWatching()
	c.lock <- struct{}{}
	err := c.readPreface(ctx)
	for err == nil {
		err = c.readFrame()
	}
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	for len(c.requests) > 0 {
		c.abortRequest(c.requests[0])
	}
	<-c.lock
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.writer.reportConnectionError(http2.ErrCode(code))
	}
	c.writer.closeSocket()
	bufferpool.Put(c.input.buffer)
	c.calls.Wait()
}

func (c *connection) readPreface(ctx context.Context) error {
	if socket, ok := c.socket.(*tls.Conn); ok {
		if err := errors.Join(socket.SetDeadline(c.getReadDeadline()), socket.HandshakeContext(ctx)); err != nil {
			return err
		}
		c.tls = new(socket.ConnectionState())
	}
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(&c.input, preface[:]); err != nil {
		return err
	}
	if string(preface[:]) != http2.ClientPreface {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

// readSocket sends the queued frames, then waits for input while it enforces the timeouts.
func (c *connection) readSocket(buffer []byte) (int, error) {
	for {
		deadline := c.getReadDeadline()
		count, err := c.transferData(buffer, deadline)
		switch {
		case count > 0 || !c.hasSettings || deadline.IsZero() || !os.IsTimeout(err):
			return count, err
		case !deadline.Equal(c.getReadDeadline()): // The oldest request has ended meanwhile.
		default:
			c.failRequest(c.requests[0], status.Errorf(codes.Unavailable,
				"the request did not arrive within the timeout of %s", c.config.TransferTimeout))
		}
	}
}

// getReadDeadline returns zero for an idle connection, which TCP keepalive ends if its client is gone.
func (c *connection) getReadDeadline() time.Time {
	switch {
	case !c.hasSettings:
		return c.connectedAt.Add(c.config.HandshakeTimeout)
	case len(c.requests) > 0:
		return c.requests[0].startedAt.Add(c.config.TransferTimeout)
	}
	return time.Time{}
}

// transferData writes the queued frames and reads the socket once, without lock.
func (c *connection) transferData(buffer []byte, deadline time.Time) (int, error) {
	<-c.lock
	defer func() { c.lock <- struct{}{} }()
	c.writer.flushFrames()
	if err := c.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	return c.socket.Read(buffer)
}

func (c *connection) readFrame() error {
	header, err := c.framer.ReadFrameHeader()
	switch {
	case err != nil:
		return err
	case !c.hasSettings && header.Type != http2.FrameSettings, header.Type == http2.FramePushPromise:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case header.Type == http2.FrameData:
		return c.readData(header)
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	if streamError, ok := errors.AsType[http2.StreamError](err); ok {
		if header.Type == http2.FrameHeaders {
			c.lastStreamID = max(c.lastStreamID, header.StreamID)
		}
		c.cancelStream(header.StreamID)
		c.writer.queueFrame(func(f *http2.Framer) error { return f.WriteRSTStream(header.StreamID, streamError.Code) })
		return nil
	}
	if err != nil {
		return err
	}
	return c.handleFrame(frame)
}

func (c *connection) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.RSTStreamFrame:
		c.cancelStream(frame.StreamID)
	case *http2.WindowUpdateFrame:
		return c.writer.growWindow(frame.StreamID, frame.Increment)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.writer.acknowledgePing(frame.Data)
		}
	}
	return nil
}

// handleSettings needs only the window size: responses use no dynamic HPACK table and frames of the default size.
func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	c.hasSettings = true
	windowSize := int64(-1)
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			windowSize = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err == nil {
		c.writer.acknowledgeSettings(windowSize)
	}
	return err
}
