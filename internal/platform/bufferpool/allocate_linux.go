package bufferpool

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// allocateBuffer backs a large buffer with transparent huge pages, where the system allows it. A direct write then
// pins few pages, and copies miss the TLB less (journal/read-batching.md).
func allocateBuffer(capacity int) []byte {
	if capacity < hugePageSize {
		return make([]byte, capacity)
	}
	buffer := make([]byte, capacity+hugePageSize)
	// This discards any small pages, so the alignment padding is not resident. The content remains zero.
	_ = unix.Madvise(buffer, unix.MADV_DONTNEED)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % hugePageSize)
	buffer = buffer[start:][:capacity:capacity]
	_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE)
	return buffer
}
