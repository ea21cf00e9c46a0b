package ingest

import (
	"errors"
	"math/bits"
	"sync/atomic"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/platform/bufferpool"
)

const (
	// requestOverhead is charged for a request's goroutine and bookkeeping.
	requestOverhead = 8 << 10
	// A request is large if it needs more than the budget divided by largeRequestDivisor.
	largeRequestDivisor = 16
)

var errMemoryBudget = errors.New("the node is overloaded: its memory budget for requests is in use")

// memoryBudget bounds the memory of all unanswered requests.
//
//   - New requests are admitted up to three quarters of the limit, which leaves room for admitted ones to finish.
//   - Large requests get memory up to half of the limit, so that they cannot starve ordinary ones.
//   - One large request at a time may continue outside the budget, so that a request of any legal size can succeed
//     under any limit.
type memoryBudget struct {
	limit            int64
	usedBytes        atomic.Int64
	hasExemptRequest atomic.Bool
	// pendingCount and releasedCount count reservations.
	pendingCount, releasedCount atomic.Int64
}

// reservation is one request's share of a memoryBudget. It implements otlp.Allocator.
type reservation struct {
	budget   *memoryBudget
	size     int64
	isExempt bool
}

func (b *memoryBudget) getAdmissionLimit() int64 { return max(b.limit/4*3, requestOverhead) }

// GetLoad describes the admitted requests. It leaves the delays to the caller.
func (r *Receiver) GetLoad() admission.Load {
	return admission.Load{
		PendingCount: r.budget.pendingCount.Load(), AnsweredCount: r.budget.releasedCount.Load(),
		MemoryUsage: float64(r.budget.usedBytes.Load()) / float64(r.budget.getAdmissionLimit()),
	}
}

func (b *memoryBudget) admitRequest() (reservation, error) {
	if !b.acquireBytes(requestOverhead, b.getAdmissionLimit()) {
		return reservation{}, errMemoryBudget
	}
	b.pendingCount.Add(1)
	return reservation{budget: b, size: requestOverhead}, nil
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
	if isLarge {
		limit /= 2
	}
	switch {
	case r.isExempt:
	case r.budget.acquireBytes(size, limit):
		r.size += size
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
		r.size -= size
	}
}

func (r *reservation) releaseAll() {
	r.budget.pendingCount.Add(-1)
	r.budget.releasedCount.Add(1)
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
