// Package bufferpool recycles byte slices in power-of-two size classes.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minClass = 9  // 512 B
	maxClass = 26 // 64 MiB
)

// pools[class] holds pointers to the first byte of arrays of 1<<class bytes. Unlike a slice, a
// pointer fits in an interface value without an allocation.
var pools [maxClass + 1]sync.Pool

// Get returns a slice of the given length with arbitrary content.
func Get(length int) []byte {
	class := max(bits.Len(uint(max(length, 1)-1)), minClass)
	if class > maxClass {
		return make([]byte, length, length+length/2)
	}
	if first, ok := pools[class].Get().(*byte); ok {
		return unsafe.Slice(first, 1<<class)[:length]
	}
	return make([]byte, length, 1<<class)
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
	class := bits.Len(uint(cap(buffer))) - 1
	if class >= minClass && class <= maxClass {
		pools[class].Put(unsafe.SliceData(buffer))
	}
}
