package spool

import (
	"context"
	"math/rand/v2"
	"time"

	"flowdedup/internal/platform/notify"
)

// retryDelay is the mean pause of a service after a failed replay.
const retryDelay = time.Second

// queueKey separates a service's failed files from its others, which would otherwise wait for a pause after each.
type queueKey struct {
	serviceHash uint64
	hasFailed   bool
}

func (e entry) getQueueKey() queueKey { return queueKey{e.serviceHash, e.hasFailed} }

// queue has the files of one queueKey. Its fields require Spool.mutex.
type queue struct {
	// entries has the files that are not being replayed, and activeCount is the number of the others.
	entries     []entry
	activeCount int
	// maxActiveCount is 1 after a failed replay, and grows by 1 with each successful one.
	maxActiveCount int
	// isBlocked is true if the latest replay was refused or unconfirmed.
	isBlocked bool
	isPaused  bool
	// isListed is true while the queue is in Spool.readyQueues.
	isListed bool
}

func (q *queue) isReady() bool {
	return len(q.entries) > 0 && !q.isPaused && q.activeCount < q.maxActiveCount
}

// IsBlocked reports whether the latest replay of one of service's files was refused or unconfirmed.
func (s *Spool) IsBlocked(service string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := s.queues[queueKey{serviceHash: hashName(service)}]
	return q != nil && q.isBlocked
}

func (s *Spool) addEntry(added entry) {
	s.entryCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listIfReady(s.enqueueEntry(added))
}

// enqueueEntry returns the queue to which it has appended added. It requires mutex.
func (s *Spool) enqueueEntry(added entry) *queue {
	q := s.queues[added.getQueueKey()]
	if q == nil {
		q = &queue{maxActiveCount: 1}
		s.queues[added.getQueueKey()] = q
	}
	q.entries = append(q.entries, added)
	return q
}

// listIfReady requires mutex.
func (s *Spool) listIfReady(q *queue) {
	if !q.isListed && q.isReady() {
		q.isListed, s.readyQueues = true, append(s.readyQueues, q)
		s.hasReady.NotifyOne()
	}
}

// takeEntry waits for the next file, taking the services in turn. finishEntry must follow.
func (s *Spool) takeEntry(ctx context.Context) (entry, error) {
	for ctx.Err() == nil {
		if taken, isFound := s.tryTakeEntry(); isFound {
			return taken, nil
		}
		_ = notify.Wait(ctx, s.hasReady)
	}
	return entry{}, ctx.Err()
}

func (s *Spool) tryTakeEntry() (taken entry, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.readyQueues) > 0 {
		q := s.readyQueues[0]
		s.readyQueues, q.isListed = s.readyQueues[1:], false
		if q.isReady() {
			taken, q.entries = q.entries[0], q.entries[1:]
			q.activeCount++
			s.listIfReady(q)
			return taken, true
		}
	}
	return entry{}, false
}

// finishEntry forgets a file that is Delivered. It appends any other to the queue for its outcome, and pauses that.
func (s *Spool) finishEntry(taken entry, outcome ReplayOutcome) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := taken.getQueueKey()
	q := s.queues[key]
	q.isBlocked = outcome == Deferred
	if outcome == Delivered {
		s.entryCount.Add(-1)
		s.space.Add(taken.getServiceKey(), -taken.size)
		q.maxActiveCount = min(q.maxActiveCount+1, maxServiceReplayCount)
	} else {
		taken.hasFailed = outcome == Failed
		s.pauseQueue(s.enqueueEntry(taken))
	}
	s.endReplay(key)
}

// postponeEntry replaces finishEntry for a file that is due after delay. Only a working cluster gives such an answer.
func (s *Spool) postponeEntry(taken entry, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queues[taken.getQueueKey()].isBlocked = false
	s.endReplay(taken.getQueueKey())
	time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.listIfReady(s.enqueueEntry(taken))
	})
}

// endReplay requires mutex.
func (s *Spool) endReplay(key queueKey) {
	q := s.queues[key]
	q.activeCount--
	if len(q.entries) == 0 && q.activeCount == 0 {
		delete(s.queues, key)
	}
	s.listIfReady(q)
}

// pauseQueue requires mutex.
func (s *Spool) pauseQueue(q *queue) {
	q.maxActiveCount = 1
	if q.isPaused {
		return
	}
	q.isPaused = true
	time.AfterFunc(retryDelay/2+rand.N(retryDelay), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		q.isPaused = false
		s.listIfReady(q)
	})
}
