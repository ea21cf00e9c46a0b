package host

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedBytes bounds the output for a peer that does not read.
const maxQueuedBytes = 1 << 20

var errOutputUnread = errors.New("the peer does not read its connection")

// writeQueue is a writer that never blocks. What the socket does not take at once, a goroutine writes later.
type writeQueue struct {
	mutex sync.Mutex
	// emptied is not nil while the goroutine runs, which closes it.
	emptied chan struct{}
	// isBlocked is true while the goroutine runs. That calls onEmptied last.
	isBlocked atomic.Bool
	onEmptied func()
	// tryWrite, unless nil, writes as much as the socket takes without blocking.
	tryWrite func([]byte) (int, error)
	writeAll func([]byte) (int, error)
	pending  []byte
	socket   net.Conn
	timeout  time.Duration
}

// Write implements io.Writer.
func (q *writeQueue) Write(data []byte) (count int, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.emptied == nil && q.tryWrite != nil {
		count, err = q.tryWrite(data)
		if count == len(data) || err != nil {
			return count, err
		}
	}
	if len(q.pending) > maxQueuedBytes {
		return count, errOutputUnread
	}
	q.pending = append(q.pending, data[count:]...)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		q.isBlocked.Store(true)
		go q.writePending()
	}
	return len(data), nil
}

func (q *writeQueue) writePending() {
	for data := q.takePending(); data != nil; data = q.takePending() {
		_ = q.socket.SetWriteDeadline(time.Now().Add(q.timeout)) // It fails only on a closed socket, as does the write.
		if _, err := q.writeAll(data); err != nil {
			_ = q.socket.Close()
		}
		_ = q.socket.SetWriteDeadline(time.Time{})
	}
	q.onEmptied()
}

// takePending returns nil if the goroutine must end.
func (q *writeQueue) takePending() (data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	data, q.pending = q.pending, nil
	if data == nil {
		q.isBlocked.Store(false)
		close(q.emptied)
		q.emptied = nil
	}
	return data
}

func (q *writeQueue) waitUntilEmpty() {
	q.mutex.Lock()
	emptied := q.emptied
	q.mutex.Unlock()
	if emptied != nil {
		<-emptied
	}
}
