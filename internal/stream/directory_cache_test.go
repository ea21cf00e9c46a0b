package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/stream/epochlog"
)

func TestDirectoryCacheKeepsTheLastDirectoriesThatFit(t *testing.T) {
	const capacity, directoryCount = 3, 10
	directory := &epochlog.Directory{Records: make([]epochlog.RecordLocation, 100)}
	cache := newDirectoryCache(capacity * directory.GetMemorySize())
	for logSize := range int64(directoryCount) {
		cache.addDirectory(directoryKey{logSize: logSize}, directory)
		cache.addDirectory(directoryKey{logSize: logSize}, directory)
	}
	for logSize := range int64(directoryCount) {
		isCached := cache.findDirectory(directoryKey{logSize: logSize}) != nil
		require.Equal(t, logSize >= directoryCount-capacity, isCached, "log size %d", logSize)
	}
}
