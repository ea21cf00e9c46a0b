package ingest

import (
	"errors"
	"math/bits"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// requestOverhead is charged for a request's goroutine and bookkeeping, and waitingOverhead until its admission.
	requestOverhead = 8 << 10
	waitingOverhead = 1 << 10
	// A request is large if it needs more than the budget divided by largeRequestDivisor.
	largeRequestDivisor = 16
	// An upload is slow once its transfer has lasted slowUploadDuration.
	slowUploadDuration = time.Second
)

var errMemoryBudget = errors.New("the node is overloaded: its memory budget for requests is in use")

// memoryBudget bounds the memory of all unanswered requests.
//
//   - New requests are admitted up to three quarters of the limit, which leaves room for admitted ones to finish.
//   - Large requests and slow uploads get memory up to half of the limit, so that they cannot starve ordinary ones.
//   - One large request at a time may continue outside the budget, so that a request of any legal size can succeed
//     under any limit.
type memoryBudget struct {
	limit            int64
	usedBytes        atomic.Int64
	hasExemptRequest atomic.Bool
	// uploadBytes is the part of usedBytes whose requests are still arriving.
	uploadBytes atomic.Int64
}

// reservation is one request's share of a memoryBudget. It implements otlp.Allocator.
type reservation struct {
	budget   *memoryBudget
	size     int64
	isExempt bool
	// uploadStart is the time of the request's headers, or zero after its last byte.
	uploadStart time.Time
}

func (b *memoryBudget) getAdmissionLimit() int64 { return max(b.limit/4*3, requestOverhead) }

// isFull reports whether the requests that have arrived have 5/8 of the budget. The rest is for uploads and for
// requests that wait for admission.
func (b *memoryBudget) isFull() bool { return b.usedBytes.Load()-b.uploadBytes.Load() > b.limit/8*5 }

func (b *memoryBudget) admitRequest() (reservation, error) {
	if !b.acquireBytes(requestOverhead, b.getAdmissionLimit()) {
		return reservation{}, errMemoryBudget
	}
	memory := reservation{budget: b, uploadStart: time.Now()}
	memory.changeSize(requestOverhead)
	return memory, nil
}

// hasSpareUploadMemory reports whether buffers may be much larger than the bytes that they have received.
func (b *memoryBudget) hasSpareUploadMemory() bool {
	return b.uploadBytes.Load() < b.limit/largeRequestDivisor
}

func (r *reservation) isUploading() bool { return !r.uploadStart.IsZero() }

func (r *reservation) changeSize(delta int64) {
	if r.size += delta; r.isUploading() {
		r.budget.uploadBytes.Add(delta)
	}
}

// endUpload makes the request a part of the node's queue.
func (r *reservation) endUpload() {
	r.budget.uploadBytes.Add(-r.size)
	r.uploadStart = time.Time{}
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
	limit := r.budget.limit
	isLarge := r.size+size > limit/largeRequestDivisor
	if isLarge || r.isUploading() && time.Since(r.uploadStart) > slowUploadDuration {
		limit /= 2
	}
	switch {
	case r.isExempt:
	case r.budget.acquireBytes(size, limit):
		r.changeSize(size)
	case isLarge && r.budget.hasExemptRequest.CompareAndSwap(false, true):
		r.releaseBytes(r.size)
		r.isExempt = true
	default:
		return errMemoryBudget
	}
	return nil
}

func (r *reservation) releaseBytes(size int64) {
	if !r.isExempt {
		r.budget.usedBytes.Add(-size)
		r.changeSize(-size)
	}
}

func (r *reservation) releaseAll() {
	r.releaseBytes(r.size)
	if r.isExempt {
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
