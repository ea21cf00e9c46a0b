package epochlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryCacheKeepsTheLastDirectoriesThatFit(t *testing.T) {
	const capacity, directoryCount = 3, 10
	directory := &Directory{Records: make([]RecordLocation, 100)}
	cache := NewDirectoryCache(capacity * directory.GetMemorySize())
	for LogSize := range int64(directoryCount) {
		cache.AddDirectory(DirectoryKey{LogSize: LogSize}, directory)
		cache.AddDirectory(DirectoryKey{LogSize: LogSize}, directory)
	}
	for LogSize := range int64(directoryCount) {
		isCached := cache.FindDirectory(DirectoryKey{LogSize: LogSize}) != nil
		require.Equal(t, LogSize >= directoryCount-capacity, isCached, "log size %d", LogSize)
	}
}
