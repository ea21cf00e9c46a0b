// Package logqueue keeps a blocked log destination from blocking the goroutines that log.
package logqueue

import (
	"io"
	"sync"
	"time"
)

const (
	// writeTimeout is how long a Write waits for the destination. Waiting keeps the lines that precede a crash.
	writeTimeout   = 10 * time.Millisecond
	maxQueuedBytes = 1 << 20
)

// Writer passes whole writes to its destination in order, and drops those that do not fit in its queue.
type Writer struct {
	destination io.Writer
	reportDrops func(droppedCount int)

	mutex        sync.Mutex
	queued       [][]byte
	queuedBytes  int
	droppedCount int
	// drained is nil while the queue is empty, and is closed when it becomes empty.
	drained   chan struct{}
	busySince time.Time
}

// NewWriter returns a Writer that calls reportDrops once destination accepts data again. reportDrops may call Write.
func NewWriter(destination io.Writer, reportDrops func(droppedCount int)) *Writer {
	return &Writer{destination: destination, reportDrops: reportDrops}
}

// Write returns no error. It does not wait once the destination has been busy for writeTimeout.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
	} else {
		w.queued, w.queuedBytes = append(w.queued, append([]byte(nil), line...)), w.queuedBytes+len(line)
	}
	if w.drained == nil {
		w.drained, w.busySince = make(chan struct{}), time.Now()
		go w.drainQueue()
	}
	timeout := writeTimeout - time.Since(w.busySince)
	w.mutex.Unlock()
	w.Flush(timeout)
	return len(line), nil
}

// Flush waits until the queue is empty, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil && timeout > 0 {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) > 0 {
		line := w.queued[0]
		w.mutex.Unlock()
		_, _ = w.destination.Write(line) // There is no other destination for the error.
		w.mutex.Lock()
		w.queued, w.queuedBytes = w.queued[1:], w.queuedBytes-len(line)
	}
	close(w.drained)
	if w.droppedCount > 0 {
		go w.reportDrops(w.droppedCount)
	}
	w.queued, w.drained, w.droppedCount = nil, nil, 0
}
