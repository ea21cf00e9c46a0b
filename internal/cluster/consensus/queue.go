package consensus

import (
	"sync"
	"time"

	"flowdedup/internal/platform/callstack"
)

// workQueue passes items, in order and in batches, to a goroutine that exists only while the queue
// is not empty. Producers bound its size.
type workQueue[Item any] struct {
	workers *sync.WaitGroup
	process func([]Item)

	mutex sync.Mutex
	items []Item
	// batchStart is zero while no goroutine runs.
	batchStart time.Time
}

func newWorkQueue[Item any](workers *sync.WaitGroup, process func([]Item)) *workQueue[Item] {
	return &workQueue[Item]{workers: workers, process: process}
}

func (q *workQueue[Item]) pushItems(items ...Item) {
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

func (q *workQueue[Item]) takeBatch() []Item {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.items
	q.items, q.batchStart = nil, time.Time{}
	if len(batch) > 0 {
		q.batchStart = time.Now()
	}
	return batch
}

// recordProgress restarts the time of the current batch. Only process calls it.
func (q *workQueue[Item]) recordProgress() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batchStart = time.Now()
}

// isStalled reports whether the current batch has made no progress for longer than timeout.
func (q *workQueue[Item]) isStalled(timeout time.Duration) bool { return q.getDelay() > timeout }

// getDelay returns the time for which the current batch has made no progress, or zero if there is none.
func (q *workQueue[Item]) getDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.batchStart.IsZero() {
		return 0
	}
	return time.Since(q.batchStart)
}
