// Package fairshare divides a number of bytes among services without ever taking any back.
//
// A service gets more only while it has at most a fixed multiple of what would remain free. So the service that has
// the most is refused first, and space remains for the others.
package fairshare

import "sync"

// Budget is safe for concurrent use.
type Budget struct {
	limit, factor int64

	mutex        sync.Mutex
	usedBytes    int64
	serviceBytes map[string]int64
}

// New returns a Budget of limit bytes, of which a single service can get about factor / (factor + 1).
func New(limit, factor int64) *Budget {
	return &Budget{limit: limit, factor: factor, serviceBytes: map[string]int64{}}
}

// Acquire reports whether it has charged size to service.
func (b *Budget) Acquire(service string, size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	freeBytes := b.limit - b.usedBytes - size
	if freeBytes < 0 || b.serviceBytes[service]/b.factor > freeBytes {
		return false
	}
	b.changeCharge(service, size)
	return true
}

// Add charges size to service, whatever the limit. A negative size releases a charge.
func (b *Budget) Add(service string, size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.changeCharge(service, size)
}

func (b *Budget) changeCharge(service string, size int64) {
	b.usedBytes += size
	b.serviceBytes[service] += size
	if b.serviceBytes[service] == 0 {
		delete(b.serviceBytes, service)
	}
}

// GetUsedBytes returns the sum of all charges.
func (b *Budget) GetUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}
