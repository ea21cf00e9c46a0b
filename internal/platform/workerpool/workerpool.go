// Package workerpool runs short tasks in arrival order on a bounded number of goroutines.
//
// A worker runs tasks until none is left, and then ends. At most one worker is starting at a time, and it starts the
// next only if tasks remain. So a burst of tasks takes about one goroutine for each free processor.
package workerpool

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/callstack"
)

// A goroutine that a worker wakes, such as the next holder of a lock, waits for the worker's processor. An idle one
// takes it only after a sleep, which the timer slack extends to 1 ms. So with minYieldingProcessors, workers yield
// before each task. With fewer, the load is light and waking another thread costs more (journal/request-loop.md).
const minYieldingProcessors = 4

// Pool is safe for concurrent use.
type Pool[Task any] struct {
	runTask func(Task)
	origin  time.Time
	// oldestTime is the queuedAt of the first entry, or zero.
	oldestTime atomic.Int64

	mutex sync.Mutex
	// entries[head:] are waiting.
	entries []entry[Task]
	head    int
	// workerCount exceeds limit only after that has decreased, until enough tasks have ended.
	workerCount, limit int
	isStarting         bool
}

type entry[Task any] struct {
	task Task
	// queuedAt is the time since Pool.origin, which is positive.
	queuedAt time.Duration
}

// New returns a Pool that calls runTask on up to limit goroutines.
func New[Task any](limit int, runTask func(Task)) *Pool[Task] {
	return &Pool[Task]{runTask: runTask, limit: limit, origin: time.Now().Add(-time.Nanosecond)}
}

// AddTask does not block.
func (p *Pool[Task]) AddTask(task Task) {
	queuedAt := time.Since(p.origin)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entries = append(p.entries, entry[Task]{task, queuedAt})
	if len(p.entries) == p.head+1 {
		p.oldestTime.Store(int64(queuedAt))
	}
	p.startWorker()
}

// SetLimit changes the number of tasks that may run at once.
func (p *Pool[Task]) SetLimit(limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limit = limit
	p.startWorker()
}

// GetDelay returns the time for which the oldest waiting task has waited. It takes no lock.
func (p *Pool[Task]) GetDelay() time.Duration {
	if queuedAt := p.oldestTime.Load(); queuedAt != 0 {
		return time.Since(p.origin) - time.Duration(queuedAt)
	}
	return 0
}

func (p *Pool[Task]) startWorker() {
	if !p.isStarting && p.workerCount < p.limit && p.head < len(p.entries) {
		p.isStarting = true
		p.workerCount++
		go p.runWorker()
	}
}

func (p *Pool[Task]) runWorker() {
	task, hasTask := p.takeTask(true)
	if hasTask {
		callstack.Grow()
	}
	for hasTask {
		if runtime.GOMAXPROCS(0) >= minYieldingProcessors {
			runtime.Gosched()
		}
		p.runTask(task)
		task, hasTask = p.takeTask(false)
	}
}

// takeTask ends the calling worker if it returns false.
func (p *Pool[Task]) takeTask(isFirst bool) (task Task, hasTask bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isFirst {
		p.isStarting = false
	}
	if p.head == len(p.entries) || p.workerCount > p.limit {
		p.workerCount--
		return task, false
	}
	task = p.entries[p.head].task
	p.entries[p.head] = entry[Task]{}
	p.head++
	if 2*p.head >= len(p.entries) {
		count := copy(p.entries, p.entries[p.head:])
		clear(p.entries[p.head:])
		p.entries, p.head = p.entries[:count], 0
	}
	if len(p.entries) == 0 {
		p.oldestTime.Store(0)
	} else {
		p.oldestTime.Store(int64(p.entries[p.head].queuedAt))
	}
	p.startWorker()
	return task, true
}
