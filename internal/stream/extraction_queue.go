package stream

import (
	"slices"
	"sync"

	"flowdedup/internal/stream/epochlog"
)

// extractionSize is the size in bytes of the ranges into which extractions divide a log. With the end of its last
// record, a range usually fits in a pooled buffer of 512 KiB.
const extractionSize = 448 << 10

// A sparse extraction mostly waits for the disk and the Gate, which limits its CPU time. So each core has several slots
// for them, and each slot takes about slotMemorySize bytes (journal/sparse-reads.md).
const (
	slotsPerCore   = 8
	slotMemorySize = 2 << 20
)

// rangeKey identifies the records that start in one range of a log.
type rangeKey struct {
	epochlog.Key
	index int64
	// isCompact is that of the calls which share the read.
	isCompact bool
}

func (c *extractCall) getRangeKey(directory *epochlog.Directory, ordinal uint32) rangeKey {
	return rangeKey{directory.Key, directory.Records[ordinal].Offset / extractionSize, c.isCompact}
}

// extraction is one read of the requests in a range, for all the calls that need any of them.
type extraction struct {
	key       rangeKey
	directory *epochlog.Directory
	// subscriptions is final once the extraction has started.
	subscriptions []subscription
	// done is closed when the extraction ends or loses its last subscription.
	done chan struct{}
}

// subscription is call.keys[from:to], which name requests of one range.
type subscription struct {
	call     *extractCall
	from, to int
}

func (s *subscription) isNeeded() bool {
	return s.from < s.to && !s.call.isFull()
}

// listOrdinals returns the distinct ordinals of the subscriptions, in ascending order.
func (e *extraction) listOrdinals() (ordinals []uint32) {
	for _, subscribed := range e.subscriptions {
		for _, key := range subscribed.call.keys[subscribed.from:subscribed.to] {
			if len(ordinals) == 0 || ordinals[len(ordinals)-1] != key.Ordinal {
				ordinals = append(ordinals, key.Ordinal)
			}
		}
	}
	slices.Sort(ordinals)
	return slices.Compact(ordinals)
}

// takeRequest removes the leading keys of s that have ordinal, and returns them.
func (s *subscription) takeRequest(ordinal uint32) subscription {
	from := s.from
	for s.from < s.to && s.call.keys[s.from].Ordinal == ordinal {
		s.from++
	}
	return subscription{s.call, from, s.from}
}

// extractionQueue holds the extractions that have not started, so that further calls can subscribe to them.
type extractionQueue struct {
	// slots bounds the extractions that run.
	slots   chan struct{}
	mutex   sync.Mutex
	waiting map[rangeKey]*extraction
}

// newExtractionQueue returns a queue with the slots of as many of coreCount cores as fit in memoryBudget, or of one.
func newExtractionQueue(coreCount int, memoryBudget int64) *extractionQueue {
	slotCount := max(min(coreCount*slotsPerCore, int(memoryBudget/slotMemorySize)), slotsPerCore)
	return &extractionQueue{slots: make(chan struct{}, slotCount), waiting: map[rangeKey]*extraction{}}
}

// getSlotsPerCall returns the number of ranges that one call reads in parallel.
func (q *extractionQueue) getSlotsPerCall() int { return cap(q.slots) / 2 }

func (q *extractionQueue) addSubscription(key rangeKey, directory *epochlog.Directory, added subscription) *extraction {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.waiting[key]
	if waiting == nil {
		waiting = &extraction{key: key, directory: directory, done: make(chan struct{})}
		q.waiting[key] = waiting
	}
	waiting.subscriptions = append(waiting.subscriptions, added)
	return waiting
}

// cancelSubscriptions removes call from the extractions that have not started.
func (q *extractionQueue) cancelSubscriptions(call *extractCall) (started []*extraction) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, e := range call.extractions {
		if q.waiting[e.key] != e {
			started = append(started, e)
			continue
		}
		e.subscriptions = slices.DeleteFunc(e.subscriptions, func(s subscription) bool { return s.call == call })
		if len(e.subscriptions) == 0 {
			delete(q.waiting, e.key)
			close(e.done)
		}
	}
	return started
}

// claimExtraction reports whether the caller is the first to start candidate.
func (q *extractionQueue) claimExtraction(candidate *extraction) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting[candidate.key] != candidate {
		return false
	}
	delete(q.waiting, candidate.key)
	return true
}
