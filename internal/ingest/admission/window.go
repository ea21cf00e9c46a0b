package admission

import "time"

const (
	// targetDelay is the backlog of admitted requests that keeps a node busy while further bodies are on their way.
	targetDelay = 250 * time.Millisecond
	// From maxDelay on, nothing is admitted.
	maxDelay = time.Second
	// minWindowSize shortens the growth of a window that a stall has started at a low load.
	minWindowSize = 16
	// windowGain is the relative change of the window in the time in which all of its requests are answered.
	windowGain = 0.25
)

// Load describes what a node has admitted.
type Load struct {
	// Delay is the time for which the oldest request has waited for its scan and its commit.
	Delay        time.Duration
	IsMemoryFull bool
	// SpanCount counts the acknowledged spans, and MaxSpanRate is state.State.MaxSpanRate.
	SpanCount   uint64
	MaxSpanRate float64
	// Refusal, unless nil, is the reason for which every request is refused.
	Refusal error
}

// window limits the admitted requests that are unanswered. Like a delay-based congestion window, it finds the size at
// which they wait for targetDelay, whatever they cost and however distant their clients are.
type window struct {
	// size is 0 for no limit.
	size         float64
	requestCount int
	// maxSpanCount is the Load.SpanCount that Load.MaxSpanRate has allowed at updatedAt.
	maxSpanCount float64
	updatedAt    time.Time
	// isClosed implies isCongested.
	isCongested, isClosed bool
}

func (w *window) setLoad(load Load) {
	w.isClosed = load.IsMemoryFull || load.Delay >= maxDelay
	if load.MaxSpanRate > 0 {
		spanCount, elapsed := float64(load.SpanCount), time.Since(w.updatedAt)
		w.maxSpanCount = min(w.maxSpanCount+load.MaxSpanRate*elapsed.Seconds(), spanCount+load.MaxSpanRate*maxDelay.Seconds())
		w.updatedAt, w.isClosed = time.Now(), w.isClosed || spanCount > w.maxSpanCount
	} else {
		w.updatedAt = time.Time{}
	}
	if w.isCongested = w.isClosed || load.Delay > targetDelay; w.isCongested && w.size == 0 {
		w.size = max(float64(w.requestCount), minWindowSize)
	}
}

func (w *window) hasRoom() bool {
	return !w.isClosed && (w.size == 0 || float64(w.requestCount) < w.size)
}

// endRequest removes a request. One that was not answered says nothing about the node, so no other replaces it.
func (w *window) endRequest(isAnswered, hasWaiters bool) {
	switch w.requestCount--; {
	case w.size == 0:
	case !isAnswered:
		w.size = max(w.size-1, minWindowSize)
	case w.isCongested:
		w.size = max(min(w.size, float64(w.requestCount+1))-windowGain, minWindowSize)
	case hasWaiters:
		w.size += windowGain
	}
}

// skipStalledUploads follows an interval in which requests have waited and none was answered.
func (w *window) skipStalledUploads() {
	if !w.isCongested {
		w.size += w.size * windowGain
	}
}
