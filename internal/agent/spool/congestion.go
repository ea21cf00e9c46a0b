package spool

import (
	"context"
	"sync"
	"time"

	"flowdedup/internal/platform/notify"
)

const (
	// targetQueueDelay is the time that a replay may add to each call on its path. New requests share that path, and are
	// spooled if they take 1.5 s.
	targetQueueDelay = 200 * time.Millisecond
	minWindowSize    = 64 << 10
)

// congestionWindow bounds the bytes that all replays have in flight, by the delay that they cause.
type congestionWindow struct {
	// turn has an element while a caller waits for room, so that a large piece is not overtaken.
	turn       chan struct{}
	hasChanged notify.Signal

	mutex           sync.Mutex
	size, usedBytes int
	// baseLatency is the least latency since that of a call which began at minWindowSize. So it follows a cluster that is
	// slow by itself.
	baseLatency time.Duration
}

func newCongestionWindow() *congestionWindow {
	return &congestionWindow{turn: make(chan struct{}, 1), hasChanged: notify.NewSignal(), size: minWindowSize}
}

// call describes one call in flight, and the window at its start.
type call struct {
	byteCount, usedBytes, windowSize int
	start                            time.Time
}

// runCall calls deliver, which sends byteCount bytes, once those fit or no others are in flight.
func (w *congestionWindow) runCall(
	ctx context.Context, byteCount int, deliver func() (ReplayOutcome, error),
) (ReplayOutcome, error) {
	w.turn <- struct{}{}
	started := w.tryStartCall(byteCount)
	for started == nil && notify.Wait(ctx, w.hasChanged) == nil {
		started = w.tryStartCall(byteCount)
	}
	<-w.turn
	if started == nil {
		return Deferred, ctx.Err()
	}
	outcome, err := deliver()
	w.finishCall(started, outcome == Delivered)
	return outcome, err
}

func (w *congestionWindow) tryStartCall(byteCount int) *call {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.usedBytes > 0 && w.usedBytes+byteCount > w.size {
		return nil
	}
	w.usedBytes += byteCount
	return &call{byteCount: byteCount, usedBytes: w.usedBytes, windowSize: w.size, start: time.Now()}
}

// finishCall changes size by up to a half in each round trip.
func (w *congestionWindow) finishCall(finished *call, isDelivered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	latency := time.Since(finished.start)
	if isDelivered && (finished.windowSize == minWindowSize || latency < w.baseLatency) {
		w.baseLatency = latency
	}
	gain := max(1-(latency-w.baseLatency).Seconds()/targetQueueDelay.Seconds(), -1)
	if gain < 0 || isDelivered {
		// The latency says nothing of a load far above that which the call has met.
		maxSize := max(w.size, finished.usedBytes+max(finished.usedBytes/2, finished.byteCount))
		w.size = min(max(w.size+int(gain*float64(finished.byteCount)/2), minWindowSize), maxSize)
	}
	w.usedBytes -= finished.byteCount
	w.hasChanged.NotifyOne()
}
