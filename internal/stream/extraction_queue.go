package stream

import (
	"runtime"
	"slices"
	"sync"

	"flowdedup/internal/stream/epochlog"
)

type recordKey struct {
	epochlog.Key
	location epochlog.RecordLocation
}

// extraction is one read of a request, for all the calls that need it.
type extraction struct {
	record    recordKey
	directory *epochlog.Directory
	// subscriptions is final once the extraction has started.
	subscriptions []subscription
	// done is closed when the extraction ends or loses its last subscription.
	done chan struct{}
}

// subscription is call.keys[from:to], which name one request.
type subscription struct {
	call     *extractCall
	from, to int
}

// extractionQueue holds the extractions that have not started, so that further calls can subscribe to them.
type extractionQueue struct {
	// slots bounds the requests that are being decompressed.
	slots   chan struct{}
	mutex   sync.Mutex
	waiting map[recordKey]*extraction
}

func newExtractionQueue() *extractionQueue {
	slotCount := min(max(runtime.GOMAXPROCS(0)/2, 2), 8)
	return &extractionQueue{slots: make(chan struct{}, slotCount), waiting: map[recordKey]*extraction{}}
}

func (q *extractionQueue) addSubscription(
	record recordKey, directory *epochlog.Directory, added subscription,
) *extraction {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.waiting[record]
	if waiting == nil {
		waiting = &extraction{record: record, directory: directory, done: make(chan struct{})}
		q.waiting[record] = waiting
	}
	waiting.subscriptions = append(waiting.subscriptions, added)
	return waiting
}

// cancelSubscriptions removes call from the extractions that have not started.
func (q *extractionQueue) cancelSubscriptions(call *extractCall) (started []*extraction) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, e := range call.extractions {
		if q.waiting[e.record] != e {
			started = append(started, e)
			continue
		}
		e.subscriptions = slices.DeleteFunc(e.subscriptions, func(s subscription) bool { return s.call == call })
		if len(e.subscriptions) == 0 {
			delete(q.waiting, e.record)
			close(e.done)
		}
	}
	return started
}

// claimExtraction reports whether the caller is the first to start candidate.
func (q *extractionQueue) claimExtraction(candidate *extraction) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting[candidate.record] != candidate {
		return false
	}
	delete(q.waiting, candidate.record)
	return true
}
