package query

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/readbudget"
)

const (
	flushSize = 128 << 10
	// writeTimeout limits the time in which a client must accept one write of at most 2*flushSize bytes.
	writeTimeout = time.Minute
	// contendedWriteTimeout replaces it while another read waits for memory, which a stalled response would keep from it.
	contendedWriteTimeout = readTimeout / 2
	// A client is slow while it is maxClientLag behind minClientRate, in bytes a second.
	minClientRate = 1 << 20
	maxClientLag  = readTimeout / 4
)

// responseStream buffers the body of a 200 response. Until hasStarted, an error can replace it.
type responseStream struct {
	// writer is nil in a stream that only collects a part of a response.
	writer     http.ResponseWriter
	buffer     []byte
	hasStarted bool
	// readTimer, if set, has no effect while isWriting, so that a slow client does not cause readTimeout.
	readTimer *time.Timer
	isWriting atomic.Bool
	gate      *priority.Gate
	pool      *readbudget.Pool
	// account is nil in a response that reserves nothing.
	account *readbudget.Account
	// clientLag is the time by which the recent writes have exceeded their time at minClientRate.
	clientLag time.Duration
}

func newResponseStream(writer http.ResponseWriter, gate *priority.Gate, pool *readbudget.Pool) *responseStream {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	return &responseStream{writer: writer, gate: gate, pool: pool}
}

func (s *responseStream) setHeader(name, value string) { s.writer.Header().Set(name, value) }

func (s *responseStream) appendText(text string) { s.buffer = append(s.buffer, text...) }

func (s *responseStream) appendJSON(value any) error {
	encoded, err := json.Marshal(value)
	s.buffer = append(s.buffer, encoded...)
	return err
}

// beginElement starts an element of the innermost open JSON array or object. It may flush the buffer.
func (s *responseStream) beginElement() error {
	if last := s.buffer[len(s.buffer)-1]; last != '[' && last != '{' {
		s.appendText(",")
	}
	return s.flushIfFull()
}

func (s *responseStream) flushIfFull() error {
	if s.gate.YieldToRequests(); len(s.buffer) < flushSize || s.writer == nil {
		return nil
	}
	return s.flush()
}

// newFlusher returns the otlp.Flusher for an encoder that appends to the buffer. After a failed write, which it stores
// in writeError, it discards the output.
func (s *responseStream) newFlusher(writeError *error) otlp.Flusher {
	return func(output []byte) []byte {
		if *writeError != nil {
			return output[:0]
		}
		if s.readTimer != nil {
			s.readTimer.Reset(readTimeout)
		}
		s.buffer = output
		*writeError = s.flushIfFull()
		return s.buffer
	}
}

// writeBytes appends data, or sends it without a copy if it is large.
func (s *responseStream) writeBytes(data []byte) error {
	if len(data) < flushSize {
		s.buffer = append(s.buffer, data...)
		return s.flushIfFull()
	}
	if err := s.flush(); err != nil {
		return err
	}
	return s.sendBytes(data)
}

func (s *responseStream) flush() error {
	data := s.buffer
	if s.buffer = s.buffer[:0]; cap(data) > pageMemory {
		s.buffer = nil // The reservation for a large span ends with its trace.
	}
	return s.sendBytes(data)
}

func (s *responseStream) sendBytes(data []byte) error {
	if s.readTimer != nil {
		s.isWriting.Store(true)
		defer s.isWriting.Store(false)
		defer s.readTimer.Reset(readTimeout)
	}
	// SetWriteDeadline fails only for a writer without a connection, or if Write fails too.
	controller := http.NewResponseController(s.writer)
	defer func() { _ = controller.SetWriteDeadline(time.Time{}) }()
	s.hasStarted = true
	for part := range slices.Chunk(data, 2*flushSize) {
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		if err := s.writePart(part, controller); err != nil {
			return err
		}
	}
	return nil
}

// writePart makes one write, which fails while another read waits for memory if it exceeds contendedWriteTimeout, or if
// a slow client holds the pool's overdraft. Slow downloads can fill the capacity, so other reads depend on that.
func (s *responseStream) writePart(part []byte, controller *http.ResponseController) error {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	startTime, expectedDuration := time.Now(), time.Duration(len(part))*time.Second/minClientRate
	timer := time.AfterFunc(expectedDuration+maxClientLag-s.clientLag, func() {
		defer close(finished)
		for !s.pool.HasWaitingReads() || !s.account.HasOverdraft() && time.Since(startTime) < contendedWriteTimeout {
			if host.Sleep(ctx, pollInterval) != nil {
				return
			}
		}
		_ = controller.SetWriteDeadline(time.Now())
	})
	_, err := s.writer.Write(part)
	s.clientLag = min(max(s.clientLag+time.Since(startTime)-expectedDuration, 0), maxClientLag)
	if cancel(); !timer.Stop() {
		<-finished // controller is invalid once the handler has returned.
	}
	return err
}
