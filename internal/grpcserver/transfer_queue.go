package grpcserver

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// defaultMessageSize is expected of a connection that has not sent a message yet.
	defaultMessageSize = 64 << 10
	// A call counts for at most 1/minConcurrentTransfers of the limit and for at most maxTransferTime, so that a large
	// message or a slow client cannot stop the others.
	minConcurrentTransfers = 16
	maxTransferTime        = time.Second
)

// TransferQueue gives streams with the reduced window their full window in order, as earlier calls finish. A burst
// of admitted messages then waits at its clients, and the server reuses a few buffers (journal/overload.md).
type TransferQueue struct {
	maxSize      int64
	sizes        *semaphore.Weighted
	waitingCount atomic.Int64
}

// NewTransferQueue returns a queue that lets calls with messages of maxSize bytes in all proceed at once.
func NewTransferQueue(maxSize int64) *TransferQueue {
	return &TransferQueue{maxSize: maxSize, sizes: semaphore.NewWeighted(maxSize)}
}

// HasWaiters reports whether any stream is waiting for its window.
func (q *TransferQueue) HasWaiters() bool { return q.waitingCount.Load() > 0 }

// scheduleTransfer grants the stream its full window, now or later. The caller must call release when the call ends.
func (c *connection) scheduleTransfer(streamID uint32) (release func()) {
	queue := c.config.Transfers
	size := min(int64(c.lastMessageSize), queue.maxSize/minConcurrentTransfers)
	call, release := context.WithCancel(context.Background())
	startTransfer := func() {
		c.queueWindowUpdate(streamID, streamWindowSize-reducedWindowSize)
		timeout := time.AfterFunc(maxTransferTime, release)
		context.AfterFunc(call, func() {
			timeout.Stop()
			queue.sizes.Release(size)
		})
	}
	if queue.sizes.TryAcquire(size) {
		startTransfer()
		return release
	}
	queue.waitingCount.Add(1)
	c.calls.Go(func() {
		err := queue.sizes.Acquire(call, size)
		if queue.waitingCount.Add(-1); err == nil {
			startTransfer()
			c.writer.flushFrames()
		}
	})
	return release
}
