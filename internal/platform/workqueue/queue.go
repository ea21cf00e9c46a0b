// Package workqueue runs queued work in order, without a goroutine while it is idle.
package workqueue

import (
	"sync"
	"time"

	"flowdedup/internal/platform/callstack"
)

// Queue passes items, in order and in batches, to a goroutine that exists only while the queue
// is not empty. Producers bound its size.
type Queue[Item any] struct {
	workers *Workers
	process func([]Item)

	mutex sync.Mutex
	items []Item
	// batchStart is zero while no goroutine runs.
	batchStart time.Time
}

// New returns a queue whose goroutine belongs to workers.
func New[Item any](workers *Workers, process func([]Item)) *Queue[Item] {
	return &Queue[Item]{workers: workers, process: process}
}

// PushItems does not block.
func (q *Queue[Item]) PushItems(items ...Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, items...)
	if q.batchStart.IsZero() {
		q.batchStart = time.Now()
		q.workers.Go(func() {
			callstack.Grow()
			for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
				q.process(batch)
			}
		})
	}
}

func (q *Queue[Item]) takeBatch() []Item {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.items
	q.items, q.batchStart = nil, time.Time{}
	if len(batch) > 0 {
		q.batchStart = time.Now()
	}
	return batch
}

// RecordProgress restarts the time of the current batch. Only process calls it.
func (q *Queue[Item]) RecordProgress() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batchStart = time.Now()
}

// IsStalled reports whether the current batch has made no progress for longer than timeout.
func (q *Queue[Item]) IsStalled(timeout time.Duration) bool { return q.GetDelay() > timeout }

// GetDelay returns the time for which the current batch has made no progress, or zero if there is none.
func (q *Queue[Item]) GetDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.batchStart.IsZero() {
		return 0
	}
	return time.Since(q.batchStart)
}
