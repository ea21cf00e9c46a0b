package query

import (
	"context"
	"slices"

	"flowdedup/internal/platform/readbudget"
)

// Estimates of memory, in bytes, including the garbage from growing slices and maps.
const (
	// PageMemory is for a page from a shard, encoded and decoded. TracePageMemory is for one with spans.
	PageMemory      = 8 << 20
	TracePageMemory = 16 << 20
	// RecordMemory is for a record without its lists, or for its form in a response.
	RecordMemory = 4 << 10
	// EntryMemory is for an element of a slice or map, without its strings.
	EntryMemory = 128
	// NameCopyCount counts a name, its JSON, and that in the response's buffer.
	NameCopyCount = 3

	// MinReservationSize keeps a request that accumulates small entries from locking the pool for each.
	MinReservationSize = 1 << 20
)

// RequestMemory is one request's part of the node's read budget. It keeps what a finished step has reserved, so that a
// request waits in the pool's queue only once.
type RequestMemory struct {
	account                *readbudget.Account
	usedSize, reservedSize int64
}

// RetainMemory waits until the request may use size more bytes.
func (m *RequestMemory) RetainMemory(ctx context.Context, size int) error {
	m.usedSize += int64(size)
	if m.usedSize <= m.reservedSize {
		return nil
	}
	addedSize := max(m.usedSize-m.reservedSize, MinReservationSize)
	err := m.account.Reserve(ctx, addedSize)
	if err == nil {
		m.reservedSize += addedSize
	}
	return err
}

// NewRequestMemory returns the memory of a request that reserves from account.
func NewRequestMemory(account *readbudget.Account) RequestMemory {
	return RequestMemory{account: account}
}

// ReserveSpareMemory reserves size bytes for later calls of RetainMemory, unless it would have to wait for them.
func (m *RequestMemory) ReserveSpareMemory(size int64) (isReserved bool) {
	if m.account.ReserveSpare(size, 1) == 0 {
		return false
	}
	m.reservedSize += size
	return true
}

// FreeMemory undoes RetainMemory.
func (m *RequestMemory) FreeMemory(size int) { m.usedSize -= int64(size) }

// TrimMemory returns the unused part of the reservation to the pool.
func (m *RequestMemory) TrimMemory() {
	m.account.Release(m.reservedSize - m.usedSize)
	m.reservedSize = m.usedSize
}

// RunConversion calls convert, which needs size bytes, with a reservation unless the memory of a page covers that.
// It is safe for concurrent use.
func RunConversion(ctx context.Context, size int, convert func() error) error {
	if size > PageMemory {
		account := readbudget.GetAccount(ctx)
		if err := account.Reserve(ctx, int64(size)); err != nil {
			return err
		}
		defer account.Release(int64(size))
	}
	return convert()
}

// TopList keeps the first limit items of a sequence in the order of compare, in memory for about twice as many.
type TopList[Item any] struct {
	Limit   int
	Compare func(left, right Item) int
	Items   []Item
	// Count includes the discarded items.
	Count int
	// isFull is true once the first limit items have been sorted, so that later ones than the last can be discarded.
	isFull bool
}

// AddItem retains from memory what the list grows by.
func (l *TopList[Item]) AddItem(ctx context.Context, memory *RequestMemory, item Item) error {
	const minDiscardedCount = 1024
	if len(l.Items)-l.Limit >= max(l.Limit, minDiscardedCount) {
		l.ListItems()
	}
	l.Count++
	if l.isFull && l.Compare(item, l.Items[l.Limit-1]) > 0 {
		return nil
	}
	oldCapacity := cap(l.Items)
	l.Items = append(l.Items, item)
	return memory.RetainMemory(ctx, (cap(l.Items)-oldCapacity)*EntryMemory/2)
}

// ListItems returns the first Limit items, sorted.
func (l *TopList[Item]) ListItems() []Item {
	slices.SortFunc(l.Items, l.Compare)
	l.Items, l.isFull = TakePrefix(l.Items, l.Limit), len(l.Items) >= l.Limit && l.Limit > 0
	return l.Items
}

// TakePrefix returns at most limit leading elements.
func TakePrefix[Element any](elements []Element, limit int) []Element {
	return elements[:min(limit, len(elements))]
}
