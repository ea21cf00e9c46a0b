package ingest

import (
	"container/list"
	"errors"
	"sync"
	"time"
)

// An upload is slow once its transfer has lasted slowUploadDuration, and stalled after that long without a byte.
const slowUploadDuration = time.Second

var errEvicted = errors.New("the upload was too slow, and other requests needed its memory")

// uploadList has the admitted requests that are still arriving, oldest first.
type uploadList struct {
	mutex   sync.Mutex
	entries list.List
}

type uploadEntry struct {
	memory    *reservation
	startTime time.Time
}

// beginUpload follows the request's admission. interrupt gets the error of an eviction, and must not block.
func (r *reservation) beginUpload(interrupt func(error)) {
	r.uploadStart, r.interrupt = time.Now(), interrupt
	r.recordProgress()
	uploads := &r.budget.uploads
	uploads.mutex.Lock()
	defer uploads.mutex.Unlock()
	r.listElement = uploads.entries.PushBack(uploadEntry{r, r.uploadStart})
}

func (r *reservation) recordProgress() { r.progressOffset.Store(int64(time.Since(r.uploadStart))) }

// endUpload makes the request a part of the node's queue.
func (r *reservation) endUpload() {
	r.preventEviction()
	r.budget.uploadBytes.Add(-r.size)
	r.uploadStart = time.Time{}
}

// preventEviction waits for an eviction in progress.
func (r *reservation) preventEviction() {
	if uploads := &r.budget.uploads; r.listElement != nil {
		uploads.mutex.Lock()
		defer uploads.mutex.Unlock()
		uploads.entries.Remove(r.listElement)
		r.listElement = nil
	}
}

// evictionScope selects the uploads that a request may evict.
type evictionScope struct {
	requester *reservation
	// isExempt selects the upload outside the budget instead of the others.
	isExempt bool
	// includesSlow is false for a requester that may be slow itself, so that two never keep evicting each other.
	includesSlow bool
}

// evictUpload ends the oldest stalled upload in scope, or else the oldest slow one, and reports whether there is one.
// Its charge ends at once, and its buffer is freed when its goroutine notices.
func (b *memoryBudget) evictUpload(scope evictionScope) bool {
	b.uploads.mutex.Lock()
	defer b.uploads.mutex.Unlock()
	var selected *list.Element
	isStalled, now := false, time.Now()
	for element := b.uploads.entries.Front(); element != nil && !isStalled; element = element.Next() {
		entry := element.Value.(uploadEntry)
		age := now.Sub(entry.startTime)
		if age <= slowUploadDuration {
			break
		}
		if entry.memory != scope.requester && entry.memory.isExempt.Load() == scope.isExempt {
			isStalled = age-time.Duration(entry.memory.progressOffset.Load()) > slowUploadDuration
			if isStalled || selected == nil && scope.includesSlow {
				selected = element
			}
		}
	}
	if selected == nil {
		return false
	}
	// On a node with a backlog, a stall need not be the client's doing.
	failure := &requestError{refused, errEvicted}
	if isStalled && b.getArrivedBytes() <= b.limit/8 {
		failure.outcome = incomplete
	}
	b.uploads.entries.Remove(selected).(uploadEntry).memory.revokeMemory(failure)
	return true
}

func (r *reservation) revokeMemory(failure error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endCharge()
	r.evictionError = failure
	r.interrupt(failure)
}

func (r *reservation) getEvictionError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.evictionError
}

func isEviction(err error) bool {
	failure, isClassified := errors.AsType[*requestError](err)
	return isClassified && errors.Is(failure.cause, errEvicted)
}
