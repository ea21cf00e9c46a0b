// Package bufferpool recycles byte slices in power-of-two size classes.
//
// It does not use sync.Pool, which keeps an item where only one processor finds it. On a machine
// with many cores, most requests for a large buffer would miss (journal/wake-ups.md).
package bufferpool

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minClass = 9  // 512 B
	maxClass = 26 // 64 MiB
	// maxFreeSize bounds the total size of the free buffers, whatever SetLimit allows.
	maxFreeSize = 256 << 20
	// A buffer that stays unused for a whole trimInterval is left to the garbage collector.
	trimInterval = 30 * time.Second
)

// freeLists[class] holds buffers of 1<<class bytes.
var freeLists [maxClass + 1]freeList

// freeSize is the total size of the buffers in freeLists. A limit of zero stands for maxFreeSize.
var freeSize, limit atomic.Int64

// freeList is a stack, so that the buffer which is most likely in a CPU cache is reused first.
type freeList struct {
	mutex   sync.Mutex
	buffers [][]byte
	// unusedCount is the lowest length of buffers since the last trim.
	unusedCount     int
	isTrimScheduled bool
}

// SetLimit bounds the total size of the free buffers, in bytes.
func SetLimit(size int64) { limit.Store(min(size, maxFreeSize)) }

// Get returns a slice of the given length with arbitrary content.
func Get(length int) []byte {
	class := max(bits.Len(uint(max(length, 1)-1)), minClass)
	if class > maxClass {
		return make([]byte, length, length+length/2)
	}
	if buffer := freeLists[class].popBuffer(); buffer != nil {
		return buffer[:length]
	}
	return AllocateTable[byte](1 << class)[:length]
}

// Resize returns buffer with the given length. Added bytes have arbitrary content. If the capacity
// is too small, the content moves to a larger slice and buffer is recycled.
func Resize(buffer []byte, length int) []byte {
	if length <= cap(buffer) {
		return buffer[:length]
	}
	resized := Get(length)
	copy(resized, buffer)
	Put(buffer)
	return resized
}

// Append is the built-in append, except that it grows buffer with Resize.
func Append(buffer, data []byte) []byte {
	start := len(buffer)
	buffer = Resize(buffer, start+len(data))
	copy(buffer[start:], data)
	return buffer
}

// Put recycles the whole capacity of buffer, which the caller must not use afterwards. The buffer
// may be nil and need not come from Get.
func Put(buffer []byte) {
	class, maxSize := bits.Len(uint(cap(buffer)))-1, cmp.Or(limit.Load(), maxFreeSize)
	if class < minClass || class > maxClass {
		return
	}
	freeLists[class].pushBuffer(buffer[: 0 : 1<<class])
	// Dropping buffer itself would let the remains of one burst exclude the other classes until the next trim.
	for freeSize.Load() > maxSize {
		findLargestList().popBuffer()
	}
}

func findLargestList() *freeList {
	largest, largestSize := &freeLists[minClass], 0
	for class := minClass; class <= maxClass; class++ {
		list := &freeLists[class]
		list.mutex.Lock()
		if size := len(list.buffers) << class; size > largestSize {
			largest, largestSize = list, size
		}
		list.mutex.Unlock()
	}
	return largest
}

func (l *freeList) popBuffer() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.buffers) - 1
	if last < 0 {
		return nil
	}
	buffer := l.buffers[last]
	l.buffers, l.unusedCount = slices.Delete(l.buffers, last, last+1), min(l.unusedCount, last)
	freeSize.Add(-int64(cap(buffer)))
	return buffer
}

func (l *freeList) pushBuffer(buffer []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = append(l.buffers, buffer)
	freeSize.Add(int64(cap(buffer)))
	l.scheduleTrim()
}

func (l *freeList) scheduleTrim() {
	if !l.isTrimScheduled && len(l.buffers) > 0 {
		l.isTrimScheduled, l.unusedCount = true, len(l.buffers)
		time.AfterFunc(trimInterval, l.trimUnused)
	}
}

func (l *freeList) trimUnused() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, buffer := range l.buffers[:l.unusedCount] {
		freeSize.Add(-int64(cap(buffer)))
	}
	l.buffers, l.isTrimScheduled = slices.Delete(l.buffers, 0, l.unusedCount), false
	l.scheduleTrim()
}
