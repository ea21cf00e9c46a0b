// Package bufferpool recycles byte slices in size classes, and objects that hold buffers.
//
// It does not use sync.Pool, which keeps an item where only one processor finds it. On a machine
// with many cores, most requests for a large buffer would miss (journal/wake-ups.md).
package bufferpool

import (
	"cmp"
	"math/bits"
	"sync/atomic"
)

const (
	minClass = 9  // 512 B
	maxClass = 26 // 64 MiB
	// defaultLimit applies until SetLimit.
	defaultLimit = 256 << 20
)

// freeLists[class][step] holds buffers of getFittedSize(class, step) bytes. Only GetFitted uses steps above zero.
var freeLists [maxClass + 1][stepCount]freeList

// freeSize is the total size of the buffers in freeLists. A limit of zero stands for defaultLimit.
var freeSize, limit atomic.Int64

// freeList holds buffers of one size.
type freeList struct {
	stack[[]byte]
	// size is the total capacity of the buffers.
	size atomic.Int64
}

// SetLimit bounds the total size of the free buffers, in bytes.
func SetLimit(size int64) { limit.Store(size) }

// Get returns a slice of the given length with arbitrary content.
func Get(length int) []byte {
	class := max(bits.Len(uint(max(length, 1)-1)), minClass)
	if class > maxClass {
		return make([]byte, length, length+length/2)
	}
	if buffer := freeLists[class][0].popBuffer(); buffer != nil {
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
	if class := bits.Len(uint(cap(buffer))) - 1; class >= minClass && class <= maxClass {
		recycleBuffer(&freeLists[class][0], buffer[:0:1<<class])
	}
}

func recycleBuffer(list *freeList, buffer []byte) {
	list.pushBuffer(buffer)
	// Dropping buffer itself would let the remains of one burst exclude the other classes until the next trim.
	for freeSize.Load() > cmp.Or(limit.Load(), defaultLimit) {
		findLargestList().popBuffer()
	}
}

func findLargestList() *freeList {
	largest := &freeLists[minClass][0]
	for class := minClass; class <= maxClass; class++ {
		for step := range stepCount {
			if list := &freeLists[class][step]; list.size.Load() > largest.size.Load() {
				largest = list
			}
		}
	}
	return largest
}

func (l *freeList) popBuffer() []byte {
	buffer := l.popItem()
	l.dropItem(buffer)
	return buffer
}

func (l *freeList) pushBuffer(buffer []byte) {
	l.size.Add(int64(cap(buffer)))
	freeSize.Add(int64(cap(buffer)))
	l.pushItem(buffer, l)
}

func (l *freeList) dropItem(buffer []byte) {
	l.size.Add(-int64(cap(buffer)))
	freeSize.Add(-int64(cap(buffer)))
}
