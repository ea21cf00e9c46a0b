package host

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/notify"
)

// ReadBatcher wakes the readers of many connections together, once per interval, instead of once per TCP segment.
// Meanwhile input waits in the socket buffers, and the process's threads sleep (journal/wake-ups.md).
//
// It defers only the operating system's sockets on Linux. Other connections are read as their data arrives.
type ReadBatcher struct {
	poller *poller
	// taskCount counts the woken readers that do not wait again yet, and the open calls of BeginTask.
	taskCount                           atomic.Int64
	tasksEnded, batchEnded, intervalSet notify.Signal

	mutex       sync.Mutex
	interval    time.Duration
	bypassCount int
}

// NewReadBatcher returns a batcher with an interval of zero. The caller must call Run.
func NewReadBatcher() *ReadBatcher {
	b := &ReadBatcher{tasksEnded: notify.NewSignal(), batchEnded: notify.NewSignal(), intervalSet: notify.NewSignal()}
	b.poller = newPoller(b)
	return b
}

// WrapListener returns a listener whose connections belong to the batcher. They must be closed before Run returns.
func (b *ReadBatcher) WrapListener(listener net.Listener) net.Listener {
	system, ok := listener.(*tcpListener)
	if !ok {
		return listener
	}
	return &tcpListener{Listener: system.Listener, wrapConnection: b.poller.addConnection}
}

// Run starts the batches until ctx ends.
func (b *ReadBatcher) Run(ctx context.Context) error {
	defer b.poller.close()
	timer := time.NewTimer(0)
	for notify.Wait(ctx, b.intervalSet) == nil {
		_ = Sleep(ctx, b.getInterval())
		for interval := b.getInterval(); interval > 0 && ctx.Err() == nil; interval = b.getInterval() {
			timer.Reset(interval)
			b.runBatch(timer.C)
		}
	}
	return nil
}

func (b *ReadBatcher) runBatch(intervalEnd <-chan time.Time) {
	b.poller.wakeReadySockets()
	for b.taskCount.Load() > 0 {
		select {
		case <-b.tasksEnded:
		case <-intervalEnd:
			b.batchEnded.NotifyOne()
			return
		}
	}
	b.batchEnded.NotifyOne()
	<-intervalEnd
}

// WatchBatchEnds returns a channel that has a value once a batch's input is processed or its interval has passed.
func (b *ReadBatcher) WatchBatchEnds() <-chan struct{} { return b.batchEnded }

// BeginTask extends the current batch until EndTask, for work that continues while the reader waits again.
func (b *ReadBatcher) BeginTask() { b.taskCount.Add(1) }

// EndTask ends a call of BeginTask.
func (b *ReadBatcher) EndTask() {
	if b.taskCount.Add(-1) == 0 {
		b.tasksEnded.NotifyOne()
	}
}

// SetInterval sets the time between batches. With zero, readers wake as soon as they have input.
func (b *ReadBatcher) SetInterval(interval time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.interval == 0 && interval > 0 {
		select {
		case <-b.batchEnded:
		default:
		}
		b.intervalSet.NotifyOne()
	}
	b.interval = interval
	b.updatePoller()
}

func (b *ReadBatcher) getInterval() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.interval
}

// BeginBypass makes readers wake as soon as they have input, until EndBypass. A transfer that exceeds its socket
// buffer or flow-control window would otherwise take many intervals.
func (b *ReadBatcher) BeginBypass() { b.addBypasses(1) }

// EndBypass ends a call of BeginBypass.
func (b *ReadBatcher) EndBypass() { b.addBypasses(-1) }

func (b *ReadBatcher) addBypasses(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bypassCount += count
	b.updatePoller()
}

func (b *ReadBatcher) updatePoller() { b.poller.setDeferring(b.interval > 0 && b.bypassCount == 0) }
