package resources

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"flowdedup/internal/platform/bufferpool"
)

const hugePageSize = bufferpool.HugePageSize

// addressRange is a part of the process's address space.
type addressRange struct{ start, end uintptr }

// collapseResidentPages moves the anonymous memory whose small pages are all resident into huge pages, which saves TLB
// misses (journal/huge-pages.md). MADV_HUGEPAGE would also refill memory that the runtime has released, and so exceed
// the budget. It has no effect before Linux 6.1, or where huge pages are disabled.
func collapseResidentPages() {
	mode, modeError := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	mappings, mappingsError := os.ReadFile("/proc/self/maps")
	if modeError != nil || mappingsError != nil || bytes.Contains(mode, []byte("[never]")) {
		return
	}
	for _, mapping := range listAnonymousMappings(string(mappings)) {
		for _, resident := range listResidentRanges(mapping) {
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, resident.start, resident.end-resident.start, unix.MADV_COLLAPSE)
			if errno == unix.ENOMEM { // Each further attempt would compact the machine's memory again.
				return
			}
		}
	}
}

// listAnonymousMappings returns the whole huge pages of the private, writable mappings that have no file.
func listAnonymousMappings(mappings string) (ranges []addressRange) {
	for line := range strings.Lines(mappings) {
		var start, end uintptr
		if !strings.Contains(line, " rw-p 00000000 00:00 0 ") {
			continue
		}
		_, _ = fmt.Sscanf(line, "%x-%x", &start, &end)
		start, end = (start+hugePageSize-1)&^(hugePageSize-1), end&^(hugePageSize-1)
		if start < end {
			ranges = append(ranges, addressRange{start, end})
		}
	}
	return ranges
}

// listResidentRanges returns the runs of huge pages in mapping that have no missing small page.
func listResidentRanges(mapping addressRange) (ranges []addressRange) {
	residency := make([]byte, hugePageSize/os.Getpagesize())
	for start := mapping.start; start < mapping.end; start += hugePageSize {
		_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, start, hugePageSize, uintptr(unsafe.Pointer(&residency[0])))
		switch last := len(ranges) - 1; {
		case errno != 0 || bytes.IndexByte(residency, 0) >= 0:
		case last >= 0 && ranges[last].end == start:
			ranges[last].end += hugePageSize
		default:
			ranges = append(ranges, addressRange{start, start + hugePageSize})
		}
	}
	return ranges
}
