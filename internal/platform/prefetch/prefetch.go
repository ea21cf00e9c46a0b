// Package prefetch issues the processor's prefetch instruction, which Go does not export. Unlike a
// load, it does not block later instructions, so the cache miss overlaps with other work.
package prefetch

import "unsafe"

// Distance is the number of loop iterations by which a prefetch should precede the use of its data.
const Distance = 8

// LoadBytes starts to load size bytes from the start of data into the cache. They may extend past the
// end of data, because a prefetch never faults.
func LoadBytes[Element any](data []Element, size int) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), size)
}

// LoadValue starts to load *value into the cache.
func LoadValue[Value any](value *Value) {
	prefetchRange(unsafe.Pointer(value), int(unsafe.Sizeof(*value)))
}
