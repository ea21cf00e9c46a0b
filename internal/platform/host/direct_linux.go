package host

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EnableDirectIO makes reads and writes of file bypass the page cache, where the file system allows
// it. Their offsets, sizes and memory addresses must then be multiples of 4,096.
func EnableDirectIO(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}

// DropCachedPages makes the next reads of the file at path reach the disk, whose damage the page cache would hide.
func DropCachedPages(disk vfs.FS, path string) {
	if file, err := disk.Open(path); err == nil {
		if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
			_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
		}
		_ = file.Close() // The file is read-only.
	}
}

// GetCachedVersion returns the version of the file at path if all of it is in the page cache, and otherwise zero. While
// that stays the same, a read returns the same bytes without reaching the disk.
func GetCachedVersion(disk vfs.FS, path string) FileVersion {
	file, err := disk.Open(path)
	if err != nil {
		return FileVersion{}
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	var status unix.Stat_t
	var cache unix.Cachestat_t
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd || unix.Fstat(int(descriptor), &status) != nil ||
		unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &cache, 0) != nil ||
		int64(cache.Cache)*int64(unix.Getpagesize()) < status.Size {
		return FileVersion{}
	}
	return FileVersion{inode: status.Ino, size: status.Size, changedAt: status.Ctim.Nano()}
}

func getInodeCounts(file vfs.File) InodeCounts {
	var usage unix.Statfs_t
	if descriptor := file.Fd(); descriptor == vfs.InvalidFd || unix.Fstatfs(int(descriptor), &usage) != nil {
		return InodeCounts{}
	}
	return InodeCounts{Free: usage.Ffree, Total: usage.Files}
}
