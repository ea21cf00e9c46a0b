package grpcserver

import (
	"crypto/tls"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// maxQueuedBytes bounds the output of a client that does not read. Beyond it the connection is closed.
	maxQueuedBytes = 1 << 20
	// maxRetainedBytes bounds the capacity of an output buffer between writes.
	maxRetainedBytes = 4 << 10
	// lingerTimeout is the time that a client gets to close a drained connection. Closing a socket with unread
	// input sends a TCP reset, which can discard responses that the client has not read yet.
	lingerTimeout = 500 * time.Millisecond

	// grpc-go sends a PING with this payload after each response, unless one is outstanding, to size its receive
	// window. Responses never fill that window, and the PING has no timeout, so a delayed acknowledgement saves one
	// read and one write per request (journal/grpc-receiver.md).
	bandwidthProbePayload = "\x02\x04\x10\x10\x09\x0e\x07\x07"
	bandwidthProbeDelay   = 10 * time.Second
)

// frameQueue holds encoded frames.
type frameQueue []byte

// Write implements io.Writer. It never fails, so neither does an http2.Framer with valid arguments that uses it.
func (q *frameQueue) Write(frame []byte) (int, error) {
	*q = append(*q, frame...)
	return len(frame), nil
}

// responseWriter is the sending half of a connection. It is safe for concurrent use. Methods whose names end in
// Locked require mutex. Queued frames are sent by the next flushFrames.
type responseWriter struct {
	config *Config
	socket net.Conn

	mutex          sync.Mutex
	framer         *http2.Framer
	queue, spare   frameQueue
	hasSentHeaders bool

	// streams are the open streams.
	streams             map[uint32]responseStream
	lastStreamID        uint32
	connectionWindow    int64
	initialStreamWindow int64
	// hasBlockedStreams is true if a response may be waiting for a window.
	hasBlockedStreams bool

	probeTimer, closeTimer           *time.Timer
	closeDeadline                    time.Time
	isFlushing, isDraining, isClosed bool
}

func newResponseWriter(socket net.Conn, config *Config) *responseWriter {
	w := &responseWriter{
		config:              config,
		socket:              socket,
		streams:             map[uint32]responseStream{},
		connectionWindow:    defaultWindowSize,
		initialStreamWindow: defaultWindowSize,
	}
	w.framer = http2.NewFramer(&w.queue, nil)
	_ = w.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxConcurrentStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowSize},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListSize})
	_ = w.framer.WriteWindowUpdate(0, connectionWindowSize-defaultWindowSize)
	return w
}

func (w *responseWriter) queueFrame(writeFrame func(*http2.Framer) error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = writeFrame(w.framer)
}

// flushFrames writes the queue to the socket, unless another goroutine is writing, which then does it.
func (w *responseWriter) flushFrames() {
	w.mutex.Lock()
	hasFailed := w.isFlushing && len(w.queue) > maxQueuedBytes
	for len(w.queue) > 0 && !w.isFlushing && !hasFailed {
		frames := w.queue
		w.queue, w.spare, w.isFlushing = w.spare, nil, true
		w.mutex.Unlock()
		_ = w.socket.SetWriteDeadline(time.Now().Add(w.config.TransferTimeout))
		_, err := w.socket.Write(frames)
		w.mutex.Lock()
		w.isFlushing, hasFailed = false, err != nil
		if cap(frames) <= maxRetainedBytes {
			w.spare = frames[:0]
		}
	}
	w.mutex.Unlock()
	if hasFailed {
		w.closeSocket()
	}
}

func (w *responseWriter) acknowledgePing(payload [8]byte) {
	writeAcknowledgement := func(f *http2.Framer) error { return f.WritePing(true, payload) }
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case string(payload[:]) != bandwidthProbePayload || w.isClosed:
		_ = writeAcknowledgement(w.framer)
	case w.probeTimer != nil:
		isPreviousPending := w.probeTimer.Reset(bandwidthProbeDelay)
		if isPreviousPending { // RFC 9113, section 6.7, requires an acknowledgement for each PING.
			_ = writeAcknowledgement(w.framer)
		}
	default:
		w.probeTimer = time.AfterFunc(bandwidthProbeDelay, func() {
			w.queueFrame(writeAcknowledgement)
			w.flushFrames()
		})
	}
}

// drainStreams sends GOAWAY, and closes the socket once the open streams have ended or timeout has passed.
func (w *responseWriter) drainStreams(timeout time.Duration) {
	w.mutex.Lock()
	if !w.isDraining {
		w.isDraining = true
		_ = w.framer.WriteGoAway(w.lastStreamID, http2.ErrCodeNo, nil)
	}
	if len(w.streams) == 0 {
		timeout = min(timeout, lingerTimeout)
	}
	w.scheduleCloseLocked(timeout)
	w.mutex.Unlock()
	w.flushFrames()
}

// scheduleCloseLocked closes the socket after timeout, unless it is to be closed earlier.
func (w *responseWriter) scheduleCloseLocked(timeout time.Duration) {
	switch deadline := time.Now().Add(timeout); {
	case w.isClosed:
	case w.closeTimer == nil:
		w.closeTimer, w.closeDeadline = time.AfterFunc(timeout, w.closeSocket), deadline
	case deadline.Before(w.closeDeadline):
		w.closeDeadline = deadline
		w.closeTimer.Reset(timeout)
	}
}

func (w *responseWriter) reportConnectionError(code http2.ErrCode) {
	w.queueFrame(func(f *http2.Framer) error { return f.WriteGoAway(w.lastStreamID, code, nil) })
	w.flushFrames()
}

// closeSocket does not block: it omits the TLS close_notify alert, since HTTP/2 delimits responses itself.
func (w *responseWriter) closeSocket() {
	w.mutex.Lock()
	w.isClosed = true
	for _, timer := range []*time.Timer{w.probeTimer, w.closeTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	w.mutex.Unlock()
	socket := w.socket
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	_ = socket.Close()
}
