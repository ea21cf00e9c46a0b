package bufferpool

import (
	"slices"
	"sync"
	"time"
)

// An item that stays unused for a whole trimInterval is left to the garbage collector.
const trimInterval = 30 * time.Second

// Objects is a sync.Pool for a few large values that are used about once a second. The zero value is empty.
type Objects[Value any] struct{ stack[*Value] }

// Get returns a recycled value, or a zero one.
func (p *Objects[Value]) Get() *Value {
	if value := p.popItem(); value != nil {
		return value
	}
	return new(Value)
}

// Put recycles value, which the caller must not use afterwards.
func (p *Objects[Value]) Put(value *Value) { p.pushItem(value, p) }

func (*Objects[Value]) dropItem(*Value) {}

// stack reuses first the item that is most likely in a CPU cache.
type stack[Item any] struct {
	mutex sync.Mutex
	items []Item
	// unusedCount is the lowest length of items since the last trim.
	unusedCount     int
	isTrimScheduled bool
}

// stackOwner is told of each item that a trim removes.
type stackOwner[Item any] interface{ dropItem(Item) }

// popItem returns the zero value if the stack is empty.
func (s *stack[Item]) popItem() (item Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.items) - 1; last >= 0 {
		item = s.items[last]
		s.items, s.unusedCount = slices.Delete(s.items, last, last+1), min(s.unusedCount, last)
	}
	return item
}

func (s *stack[Item]) pushItem(item Item, owner stackOwner[Item]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.items = append(s.items, item)
	s.scheduleTrim(owner)
}

func (s *stack[Item]) scheduleTrim(owner stackOwner[Item]) {
	if !s.isTrimScheduled && len(s.items) > 0 {
		s.isTrimScheduled, s.unusedCount = true, len(s.items)
		time.AfterFunc(trimInterval, func() { s.trimUnused(owner) })
	}
}

func (s *stack[Item]) trimUnused(owner stackOwner[Item]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, item := range s.items[:s.unusedCount] {
		owner.dropItem(item)
	}
	s.items, s.isTrimScheduled = slices.Delete(s.items, 0, s.unusedCount), false
	s.scheduleTrim(owner)
}
