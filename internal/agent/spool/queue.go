package spool

import (
	"context"
	"math/rand/v2"
	"time"

	"flowdedup/internal/platform/notify"
)

// retryDelay is the mean pause of a service after a failed replay.
const retryDelay = time.Second

// blockDuration bounds the time for which a replay's outcome says anything of the cluster. A disk can delay the next.
const blockDuration = 5 * time.Second

// queueKey separates those files of a service that would delay its others.
type queueKey struct {
	serviceHash uint64
	// hasFailed is true if the latest replay's outcome was Failed.
	hasFailed bool
	// isLarge is true for a file of more than maxPieceSize.
	isLarge bool
	// isScheduled is true for a file that is replayed in passes.
	isScheduled bool
}

// queue has the files of one queueKey. Its fields require Spool.mutex.
type queue struct {
	// entries has the files that are not being replayed, and activeCount is the number of the others.
	entries     []entry
	activeCount int
	// maxActiveCount is 1 after a failed replay, and grows by 1 with each successful one.
	maxActiveCount int
	// deferredAt is the end of the latest replay if that was Deferred, and otherwise zero.
	deferredAt time.Time
	isPaused   bool
	// isListed is true while the queue is in Spool.readyQueues.
	isListed bool
}

func (q *queue) isReady() bool {
	return len(q.entries) > 0 && !q.isPaused && q.activeCount < q.maxActiveCount
}

func (q *queue) isBlocked() bool { return q != nil && time.Since(q.deferredAt) < blockDuration }

// IsBlocked reports whether the cluster has just deferred the latest unscheduled replay of service.
func (s *Spool) IsBlocked(service string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	small := s.queues[queueKey{serviceHash: hashName(service)}]
	large := s.queues[queueKey{serviceHash: hashName(service), isLarge: true}]
	return small.isBlocked() || large.isBlocked()
}

func (s *Spool) addEntry(added entry) {
	s.entryCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listIfReady(s.enqueueEntry(added))
}

// enqueueEntry returns the queue to which it has appended added. It requires mutex.
func (s *Spool) enqueueEntry(added entry) *queue {
	added.queue.serviceHash, added.queue.isLarge = added.serviceHash, added.size > maxPieceSize
	q := s.queues[added.queue]
	if q == nil {
		q = &queue{maxActiveCount: 1}
		s.queues[added.queue] = q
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

// finishEntry ends the replay of taken. It forgets a file that is removed. It queues any other again, and pauses that
// queue after a failure.
func (s *Spool) finishEntry(taken entry, result replayResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := taken.queue
	q := s.queues[key]
	if q.deferredAt = (time.Time{}); result.outcome == Deferred {
		q.deferredAt = time.Now()
	}
	s.setFailure(&taken, result.outcome == Failed)
	if result.outcome == Delivered {
		q.maxActiveCount = min(q.maxActiveCount+1, maxServiceReplayCount)
	}
	switch {
	case result.isRemoved:
		s.entryCount.Add(-1)
		s.space.Add(taken.getServiceKey(), -taken.size)
	case result.outcome == Delivered:
		s.listIfReady(s.enqueueEntry(taken))
	default:
		s.pauseQueue(s.enqueueEntry(taken), result.pause)
	}
	s.endReplay(key)
}

func (s *Spool) setFailure(changed *entry, hasFailed bool) {
	if changed.queue.hasFailed {
		s.failedCount.Add(-1)
	}
	if changed.queue.hasFailed = hasFailed; hasFailed {
		s.failedCount.Add(1)
	}
}

// scheduleEntry replaces finishEntry for a file that is due after delay. Only a working cluster gives such an answer.
func (s *Spool) scheduleEntry(taken entry, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queues[taken.queue].deferredAt = time.Time{}
	s.endReplay(taken.queue)
	taken.queue.isScheduled = true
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

// pauseQueue pauses q for about retryDelay plus extraDelay. It requires mutex.
func (s *Spool) pauseQueue(q *queue, extraDelay time.Duration) {
	q.maxActiveCount = 1
	if q.isPaused {
		return
	}
	q.isPaused = true
	time.AfterFunc(retryDelay/2+rand.N(retryDelay)+extraDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		q.isPaused = false
		s.listIfReady(q)
	})
}
