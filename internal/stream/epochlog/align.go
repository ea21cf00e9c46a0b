package epochlog

import (
	"unsafe"

	"flowdedup/internal/platform/bufferpool"
)

// Few bytes are ever read back from disk, so writes bypass the page cache (journal/disk-writes.md).
// That requires offsets, sizes and memory addresses that are multiples of blockAlignment.

func alignDown(offset int64) int64 { return offset &^ (blockAlignment - 1) }

func alignUp(offset int64) int64 { return alignDown(offset + blockAlignment - 1) }

// getMisalignment returns the distance from the start of buffer to the next aligned address.
func getMisalignment(buffer []byte) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockAlignment)
}

// getAlignedBuffer returns size bytes at an aligned address, and the bufferpool buffer that holds them.
func getAlignedBuffer(size int) (aligned, buffer []byte) {
	buffer = bufferpool.Get(size + blockAlignment)
	return buffer[getMisalignment(buffer):][:size], buffer
}
