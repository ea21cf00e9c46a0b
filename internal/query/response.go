package query

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/readbudget"
)

const (
	// FlushSize is the size at which the buffer is sent.
	FlushSize = 128 << 10
	// writeTimeout limits the time in which a client must accept one write of at most 2*flushSize bytes.
	writeTimeout = time.Minute
	// contendedWriteTimeout replaces it while another read waits for memory, which a stalled response would keep from it.
	contendedWriteTimeout = readTimeout / 2
	// A client is slow while it is maxClientLag behind minClientRate, in bytes a second.
	minClientRate = 1 << 20
	maxClientLag  = readTimeout / 4
)

// ResponseStream buffers the body of a 200 response. Until hasStarted, an error can replace it.
type ResponseStream struct {
	// writer is nil in a stream that only collects a part of a response.
	writer     http.ResponseWriter
	Buffer     []byte
	hasStarted bool
	// hasPlainErrors replaces the JSON body of an error with text.
	hasPlainErrors bool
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

func newResponseStream(writer http.ResponseWriter, gate *priority.Gate, pool *readbudget.Pool) *ResponseStream {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	return &ResponseStream{writer: writer, gate: gate, pool: pool}
}

// NewPart returns a stream without a client, which collects a part of the response in buffer.
func (s *ResponseStream) NewPart(buffer []byte) *ResponseStream {
	return &ResponseStream{Buffer: buffer, gate: s.gate}
}

// HasClient is false for a result of NewPart.
func (s *ResponseStream) HasClient() bool { return s.writer != nil }

// SetHeader has no effect once the response has started.
func (s *ResponseStream) SetHeader(name, value string) { s.writer.Header().Set(name, value) }

// AppendText appends text to the buffer.
func (s *ResponseStream) AppendText(text string) { s.Buffer = append(s.Buffer, text...) }

// AppendJSON appends the JSON encoding of value to the buffer.
func (s *ResponseStream) AppendJSON(value any) error {
	encoded, err := json.Marshal(value)
	s.Buffer = append(s.Buffer, encoded...)
	return err
}

// BeginElement starts an element of the innermost open JSON array or object. It may flush the buffer.
func (s *ResponseStream) BeginElement() error {
	if last := s.Buffer[len(s.Buffer)-1]; last != '[' && last != '{' {
		s.AppendText(",")
	}
	return s.FlushIfFull()
}

// FlushIfFull yields to ingest, and sends the buffer if it has FlushSize bytes.
func (s *ResponseStream) FlushIfFull() error {
	s.gate.YieldToRequests()
	if len(s.Buffer) < FlushSize || s.writer == nil {
		return nil
	}
	return s.flush()
}

// NewFlusher returns the flusher for an encoder that appends to the buffer. After a failed write, which it stores
// in writeError, it discards the output.
func (s *ResponseStream) NewFlusher(writeError *error) otlpjson.Flusher {
	return func(output []byte) []byte {
		if *writeError != nil {
			return output[:0]
		}
		if s.readTimer != nil {
			s.readTimer.Reset(readTimeout)
		}
		s.Buffer = output
		*writeError = s.FlushIfFull()
		return s.Buffer
	}
}

// WriteBytes appends data, or sends it without a copy if it is large.
func (s *ResponseStream) WriteBytes(data []byte) error {
	if len(data) < FlushSize {
		s.Buffer = append(s.Buffer, data...)
		return s.FlushIfFull()
	}
	if err := s.flush(); err != nil {
		return err
	}
	return s.sendBytes(data)
}

func (s *ResponseStream) flush() error {
	data := s.Buffer
	s.Buffer = s.Buffer[:0]
	if cap(data) > PageMemory {
		s.Buffer = nil // The reservation for a large span ends with its trace.
	}
	return s.sendBytes(data)
}

func (s *ResponseStream) sendBytes(data []byte) error {
	if s.readTimer != nil {
		s.account.MarkStreaming(func() { s.readTimer.Reset(readTimeout) })
		s.isWriting.Store(true)
		defer s.isWriting.Store(false)
		defer s.readTimer.Reset(readTimeout)
	}
	// SetWriteDeadline fails only for a writer without a connection, or if Write fails too.
	controller := http.NewResponseController(s.writer)
	defer func() { _ = controller.SetWriteDeadline(time.Time{}) }()
	s.hasStarted = true
	for part := range slices.Chunk(data, 2*FlushSize) {
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		if err := s.writePart(part, controller); err != nil {
			return err
		}
	}
	return nil
}

// writePart makes one write, which fails while another read waits for memory if it exceeds contendedWriteTimeout, or if
// a slow client holds the pool's overdraft. Slow downloads can fill the capacity, so other reads depend on that.
func (s *ResponseStream) writePart(part []byte, controller *http.ResponseController) error {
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
	cancel()
	if !timer.Stop() {
		<-finished // controller is invalid once the handler has returned.
	}
	return err
}

// EnsureNotNil returns a slice that is encoded as a JSON array even if elements is nil.
func EnsureNotNil[Element any](elements []Element) []Element {
	if elements == nil {
		return []Element{}
	}
	return elements
}

// ConvertToSeconds rounds once, unlike Duration.Seconds, so that the result prints with few digits.
func ConvertToSeconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Second)
}
