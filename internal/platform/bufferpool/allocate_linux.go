package bufferpool

import "golang.org/x/sys/unix"

// adviseHugePages requests huge pages for aligned, a part of allocation, which is new and zero.
func adviseHugePages(allocation, aligned []byte) {
	// This discards any small pages, so the alignment padding is not resident. The content remains zero.
	_ = unix.Madvise(allocation, unix.MADV_DONTNEED)
	_ = unix.Madvise(aligned, unix.MADV_HUGEPAGE)
}
