//go:build !linux

package bufferpool

// adviseHugePages has no effect, because only Linux has transparent huge pages.
func adviseHugePages(_, _ []byte) {}
