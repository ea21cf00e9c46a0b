package epochlog

import (
	"context"

	"golang.org/x/sync/semaphore"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/bufferpool"
)

const (
	// maxUnreservedSize is the size in bytes up to which a request is extracted without a reservation.
	maxUnreservedSize = 2 << 20
	// requestCopyCount counts a record, its decompressed request and the fragments.
	requestCopyCount = 3
)

// extractionMemory is one Extractor's part of the memory for large requests. Its zero value has no limit.
type extractionMemory struct {
	otlp.PoolAllocator
	shared       *semaphore.Weighted
	budget, size int64
}

// SetExtractionBudget bounds the bytes of the large requests that Extractors hold, except for one that runs alone. It
// must precede the first OpenExtractor. Zero is no limit.
func (s *Store) SetExtractionBudget(budget int64) {
	s.extractionMemory = extractionMemory{shared: semaphore.NewWeighted(budget), budget: budget}
}

// reserve waits for the memory of a request of requestSize bytes.
func (m *extractionMemory) reserve(requestSize int) {
	if size := min(requestCopyCount*int64(requestSize), m.budget); requestSize > maxUnreservedSize && size > m.size {
		m.release() // Two extractions that grow would wait for each other.
		// The other extractions wait only for the disk, and the context never ends.
		_ = m.shared.Acquire(context.Background(), size)
		m.size = size
	}
}

func (m *extractionMemory) release() {
	if m.size > 0 {
		m.shared.Release(m.size)
		m.size = 0
	}
}

// Allocate implements otlp.Allocator.
func (m *extractionMemory) Allocate(size int) ([]byte, error) {
	m.reserve(size)
	return bufferpool.Get(size), nil
}
