package query

import (
	"context"
	"slices"

	"flowdedup/internal/platform/readbudget"
)

// Estimates of memory, in bytes, including the garbage from growing slices and maps.
const (
	// pageMemory is for a page from a shard, encoded and decoded. tracePageMemory is for one with spans.
	pageMemory      = 8 << 20
	tracePageMemory = 16 << 20
	// recordMemory is for a record without its lists, or for its form in a response.
	recordMemory = 4 << 10
	// entryMemory is for an element of a slice or map, without its strings.
	entryMemory = 128

	// minReservationSize keeps a request that accumulates small entries from locking the pool for each.
	minReservationSize = 1 << 20
)

// requestMemory is one request's part of the node's read budget. It keeps what a finished step has reserved, so that a
// request waits in the pool's queue only once.
type requestMemory struct {
	account                *readbudget.Account
	usedSize, reservedSize int64
}

// retainMemory waits until the request may use size more bytes.
func (m *requestMemory) retainMemory(ctx context.Context, size int) error {
	if m.usedSize += int64(size); m.usedSize <= m.reservedSize {
		return nil
	}
	addedSize := max(m.usedSize-m.reservedSize, minReservationSize)
	err := m.account.Reserve(ctx, addedSize)
	if err == nil {
		m.reservedSize += addedSize
	}
	return err
}

// freeMemory undoes retainMemory.
func (m *requestMemory) freeMemory(size int) { m.usedSize -= int64(size) }

// trimMemory returns the unused part of the reservation to the pool.
func (m *requestMemory) trimMemory() {
	m.account.Release(m.reservedSize - m.usedSize)
	m.reservedSize = m.usedSize
}

// runConversion calls convert, which needs size bytes, with a reservation unless the memory of a page covers that.
// It is safe for concurrent use.
func runConversion(ctx context.Context, size int, convert func() error) error {
	if size > pageMemory {
		account := readbudget.GetAccount(ctx)
		if err := account.Reserve(ctx, int64(size)); err != nil {
			return err
		}
		defer account.Release(int64(size))
	}
	return convert()
}

// topList keeps the first limit items of a sequence in the order of compare, in memory for about twice as many.
type topList[Item any] struct {
	limit   int
	compare func(left, right Item) int
	items   []Item
	// count includes the discarded items.
	count int
	// isFull is true once the first limit items have been sorted, so that later ones than the last can be discarded.
	isFull bool
}

func (l *topList[Item]) addItem(ctx context.Context, memory *requestMemory, item Item) error {
	const minDiscardedCount = 1024
	if len(l.items)-l.limit >= max(l.limit, minDiscardedCount) {
		l.listItems()
	}
	if l.count++; l.isFull && l.compare(item, l.items[l.limit-1]) > 0 {
		return nil
	}
	oldCapacity := cap(l.items)
	l.items = append(l.items, item)
	return memory.retainMemory(ctx, (cap(l.items)-oldCapacity)*entryMemory/2)
}

func (l *topList[Item]) listItems() []Item {
	slices.SortFunc(l.items, l.compare)
	l.items, l.isFull = takePrefix(l.items, l.limit), len(l.items) >= l.limit && l.limit > 0
	return l.items
}
