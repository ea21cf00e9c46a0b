package ingest

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/platform/bufferpool"
)

const (
	// requestOverhead is charged for a request's bookkeeping, and waitingOverhead until its admission.
	requestOverhead = 8 << 10
	waitingOverhead = 1 << 10
	// A request is large if it needs more than the budget divided by largeRequestDivisor.
	largeRequestDivisor = 16
)

var errMemoryBudget = errors.New("the node is overloaded: its memory budget for requests is in use")

// errUploadMemory is a refusal that does not count as overload.
var errUploadMemory = &requestError{refused, errors.New("the node's memory for slow uploads is in use")}

// memoryBudget bounds the memory of all unanswered requests.
//
//   - New requests are admitted up to three quarters of the limit, which leaves room for admitted ones to finish.
//   - Large requests and slow uploads get memory up to half of the limit, so that they cannot starve ordinary ones.
//   - A request that lacks memory evicts slow uploads.
//   - One large request at a time may continue outside the budget, so that a request of any legal size can succeed
//     under any limit.
type memoryBudget struct {
	limit            int64
	usedBytes        atomic.Int64
	hasExemptRequest atomic.Bool
	// uploadBytes is the part of usedBytes whose requests are still arriving.
	uploadBytes atomic.Int64
	uploads     uploadList
}

// reservation is one request's share of a memoryBudget. It implements otlp.Allocator.
type reservation struct {
	budget *memoryBudget
	// uploadStart is the time of the request's headers or admission, or zero after its last byte.
	uploadStart time.Time
	// progressOffset is the time.Duration from uploadStart to the latest byte.
	progressOffset atomic.Int64
	waiter         admission.Waiter
	// These fields belong to the uploadList.
	previous, next *reservation
	isListed       bool

	// During the upload, changes of these fields require mutex, which follows that of the uploadList.
	mutex         sync.Mutex
	size          int64
	isExempt      atomic.Bool
	evictionError error
}

func (b *memoryBudget) getAdmissionLimit() int64 { return max(b.limit/4*3, requestOverhead) }

// isFull reports whether the requests that have arrived have 5/8 of the budget. The rest is for uploads and for
// requests that wait for admission.
func (b *memoryBudget) isFull() bool { return b.getArrivedBytes() > b.limit/8*5 }

func (b *memoryBudget) getArrivedBytes() int64 { return b.usedBytes.Load() - b.uploadBytes.Load() }

// admitRequest initializes memory.
func (b *memoryBudget) admitRequest(memory *reservation) error {
	for limit := b.getAdmissionLimit(); !b.acquireBytes(requestOverhead, limit); {
		if b.getArrivedBytes()+requestOverhead > limit || !b.evictUpload(evictionScope{includesSlow: true}) {
			return errMemoryBudget
		}
	}
	memory.budget, memory.uploadStart = b, time.Now()
	memory.changeSize(requestOverhead)
	return nil
}

// hasSpareUploadMemory reports whether buffers may be much larger than the bytes that they have received.
func (b *memoryBudget) hasSpareUploadMemory() bool {
	return b.uploadBytes.Load() < b.limit/largeRequestDivisor
}

func (r *reservation) isUploading() bool { return !r.uploadStart.IsZero() }

func (r *reservation) isSlowUpload() bool {
	return r.isUploading() && time.Since(r.uploadStart) > slowUploadDuration
}

func (r *reservation) changeSize(delta int64) {
	if r.size += delta; r.isUploading() {
		r.budget.uploadBytes.Add(delta)
	}
}

func (b *memoryBudget) acquireBytes(size, limit int64) bool {
	for {
		usedBytes := b.usedBytes.Load()
		if usedBytes+size > limit {
			return false
		}
		if b.usedBytes.CompareAndSwap(usedBytes, usedBytes+size) {
			return true
		}
	}
}

func (r *reservation) reserveBytes(size int64) error {
	for budget := r.budget; ; {
		limit, isLarge, err := r.tryReserve(size)
		if !errors.Is(err, errMemoryBudget) {
			return err
		}
		scope := evictionScope{requester: r, isExempt: isLarge}
		if isLarge && budget.evictUpload(scope) {
			continue
		}
		scope.isExempt, scope.includesSlow = false, !r.isSlowUpload()
		if budget.getArrivedBytes()+size > limit {
			return err
		}
		if budget.evictUpload(scope) {
			continue
		}
		if !scope.includesSlow {
			return errUploadMemory
		}
		return err
	}
}

// tryReserve also returns the limit on usedBytes that applies to the request.
func (r *reservation) tryReserve(size int64) (limit int64, isLarge bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limit = r.budget.limit
	isLarge = r.size+size > limit/largeRequestDivisor
	if isLarge || r.isSlowUpload() {
		limit /= 2
	}
	switch {
	case r.evictionError != nil:
		err = r.evictionError
	case r.isExempt.Load():
	case r.budget.acquireBytes(size, limit):
		r.changeSize(size)
	case isLarge && r.budget.hasExemptRequest.CompareAndSwap(false, true):
		r.endCharge()
		r.isExempt.Store(true)
	default:
		err = errMemoryBudget
	}
	return limit, isLarge, err
}

func (r *reservation) releaseBytes(size int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isExempt.Load() && r.evictionError == nil {
		r.budget.usedBytes.Add(-size)
		r.changeSize(-size)
	}
}

func (r *reservation) releaseAll() {
	r.preventEviction()
	r.endCharge()
}

func (r *reservation) endCharge() {
	r.budget.usedBytes.Add(-r.size)
	r.changeSize(-r.size)
	if r.isExempt.Swap(false) {
		r.budget.hasExemptRequest.Store(false)
	}
}

// Allocate charges the buffer's capacity, which is a power of two.
func (r *reservation) Allocate(size int) ([]byte, error) {
	const minCapacity = 512
	capacity := 1 << bits.Len(uint(max(size, minCapacity)-1))
	if err := r.reserveBytes(int64(capacity)); err != nil {
		return nil, err
	}
	return bufferpool.Get(capacity)[:size:capacity], nil
}

// Free accepts nil.
func (r *reservation) Free(buffer []byte) {
	r.releaseBytes(int64(cap(buffer)))
	bufferpool.Put(buffer)
}
