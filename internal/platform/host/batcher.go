package host

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/notify"
)

// A connection that delivers backlogSize bytes at once may have been limited by its socket buffer or flow-control
// window. So may one whose request is incomplete after partialBacklogSize, which is below a new socket's window. The
// batch then polls again after backlogDelay.
const (
	backlogSize        = 256 << 10
	partialBacklogSize = 48 << 10
	backlogDelay       = 2 * time.Millisecond
)

// ReadBatcher reads many connections together, once per interval, instead of once per TCP segment.
// Meanwhile input waits in the socket buffers, and the process's threads sleep (journal/read-batching.md).
//
// It defers only the operating system's sockets on Linux. Other connections are read as their data arrives.
type ReadBatcher struct {
	// AfterRead follows each turn in which a worker has read size bytes of a connection. It is called without a lock, and
	// must not change after the first connection.
	AfterRead func(size int)

	poller *poller
	// taskCount counts the connections whose input the workers have yet to read, and the open calls of BeginTask.
	taskCount                           atomic.Int64
	tasksEnded, batchEnded, intervalSet notify.Signal

	interval atomic.Int64
	// hasBacklog is true if a connection may have more input than its socket has held.
	hasBacklog  atomic.Bool
	lastArrival atomic.Pointer[time.Time]
}

// NewReadBatcher returns a batcher with an interval of zero. The caller must call Run.
func NewReadBatcher() *ReadBatcher {
	b := &ReadBatcher{tasksEnded: notify.NewSignal(), batchEnded: notify.NewSignal(), intervalSet: notify.NewSignal()}
	b.poller, b.AfterRead = newPoller(b), func(int) {}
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
			hasTimeLeft := b.runBatch(timer.C)
			if b.batchEnded.NotifyOne(); hasTimeLeft {
				<-timer.C
			}
		}
	}
	return nil
}

// runBatch reports whether the input was processed before intervalEnd.
func (b *ReadBatcher) runBatch(intervalEnd <-chan time.Time) bool {
	for {
		if arrival := b.poller.startBatch(); !arrival.IsZero() {
			b.lastArrival.Store(&arrival)
		}
		for b.taskCount.Load() > 0 {
			select {
			case <-b.tasksEnded:
			case <-intervalEnd:
				return false
			}
		}
		if !b.hasBacklog.Swap(false) {
			return true
		}
		select {
		case <-time.After(backlogDelay):
		case <-intervalEnd:
			return false
		}
	}
}

// WatchBatchEnds returns a channel that has a value once a batch's input is processed or its interval has passed.
func (b *ReadBatcher) WatchBatchEnds() <-chan struct{} { return b.batchEnded }

// GetArrivalTime returns when the last input reached its socket, given that it was read at readTime.
func (b *ReadBatcher) GetArrivalTime(readTime time.Time) time.Time {
	if arrival := b.lastArrival.Load(); arrival != nil && b.getInterval() > 0 && arrival.Before(readTime) {
		return *arrival
	}
	return readTime
}

// BeginTask extends the current batch until EndTask, for work that continues while the reader waits again.
func (b *ReadBatcher) BeginTask() { b.taskCount.Add(1) }

// EndTask ends a call of BeginTask.
func (b *ReadBatcher) EndTask() {
	if b.taskCount.Add(-1) == 0 {
		b.tasksEnded.NotifyOne()
	}
}

// SetInterval sets the time between batches. With zero, readers wake as soon as they have input. It must not
// be called concurrently.
func (b *ReadBatcher) SetInterval(interval time.Duration) {
	if b.interval.Swap(int64(interval)) == 0 && interval > 0 {
		select {
		case <-b.batchEnded:
		default:
		}
		b.lastArrival.Store(nil)
		b.intervalSet.NotifyOne()
	}
	b.poller.setDeferring(interval > 0)
}

func (b *ReadBatcher) getInterval() time.Duration { return time.Duration(b.interval.Load()) }
