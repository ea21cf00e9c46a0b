package ingest

import (
	"errors"
	"sync"
	"time"

	"flowdedup/internal/ingest/admission"
)

// An upload is slow once its transfer has lasted slowUploadDuration, and stalled after that long without a byte.
const slowUploadDuration = time.Second

var errEvicted = errors.New("the upload was too slow, and other requests needed its memory")

// uploadList has the admitted requests that are still arriving, oldest first.
type uploadList struct {
	mutex       sync.Mutex
	first, last *reservation
}

func (l *uploadList) addUpload(added *reservation) {
	if l.last == nil {
		l.first = added
	} else {
		l.last.next = added
	}
	added.previous, added.isListed, l.last = l.last, true, added
}

func (l *uploadList) removeUpload(removed *reservation) {
	if removed.previous == nil {
		l.first = removed.next
	} else {
		removed.previous.next = removed.next
	}
	if removed.next == nil {
		l.last = removed.previous
	} else {
		removed.next.previous = removed.previous
	}
	removed.previous, removed.next, removed.isListed = nil, nil, false
}

// beginUpload follows the request's admission. waiter gets the error of an eviction.
func (r *reservation) beginUpload(waiter admission.Waiter) {
	r.uploadStart, r.waiter = time.Now(), waiter
	r.progressOffset.Store(0)
	uploads := &r.budget.uploads
	uploads.mutex.Lock()
	defer uploads.mutex.Unlock()
	uploads.addUpload(r)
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
	if !r.isUploading() {
		return
	}
	uploads := &r.budget.uploads
	uploads.mutex.Lock()
	defer uploads.mutex.Unlock()
	if r.isListed {
		uploads.removeUpload(r)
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
// Its charge ends at once, and its buffer is freed when its connection notices.
func (b *memoryBudget) evictUpload(scope evictionScope) bool {
	b.uploads.mutex.Lock()
	defer b.uploads.mutex.Unlock()
	var selected *reservation
	isStalled, now := false, time.Now()
	for upload := b.uploads.first; upload != nil && !isStalled; upload = upload.next {
		age := now.Sub(upload.uploadStart)
		if age <= slowUploadDuration {
			break
		}
		if upload != scope.requester && upload.isExempt.Load() == scope.isExempt {
			isStalled = age-time.Duration(upload.progressOffset.Load()) > slowUploadDuration
			if isStalled || selected == nil && scope.includesSlow {
				selected = upload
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
	b.uploads.removeUpload(selected)
	selected.revokeMemory(failure)
	return true
}

func (r *reservation) revokeMemory(failure error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endCharge()
	r.evictionError = failure
	r.waiter.EndWait(failure)
}

func isEviction(err error) bool {
	failure, isClassified := errors.AsType[*requestError](err)
	return isClassified && errors.Is(failure.cause, errEvicted)
}
