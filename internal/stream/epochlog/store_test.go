package epochlog

import (
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func TestIndexOfSeveralChunksIsWrittenWhole(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir(), nil)
	require.NoError(t, err)
	data, _ := getAlignedBuffer(3 * writeChunkSize)
	for _, index := range [][]byte{data, data[1:], data[:2*writeChunkSize+1]} {
		_, _ = rand.NewChaCha8([32]byte{}).Read(index)
		require.NoError(t, store.WriteIndex(Key{}, index))
		written, err := host.ReadFile(store.disk, store.getPath(File{Kind: IndexFile}))
		require.NoError(t, err)
		require.Equal(t, index, written[:len(index)])
		require.Equal(t, alignUp(int64(len(index))), store.GetStoredBytes())
	}
}

func TestFilesThatAnotherProgramDeletesAreNotCounted(t *testing.T) {
	disk := vfs.NewMem()
	store, err := Open(disk, "/streams", nil)
	require.NoError(t, err)
	destination, err := Open(disk, "/retained", nil)
	require.NoError(t, err)
	files := []File{{Key{Epoch: 1}, IndexFile}, {Key{Epoch: 2}, IndexFile}, {Key{Epoch: 3}, IndexFile}}
	for _, file := range files {
		require.NoError(t, store.WriteIndex(file.Key, make([]byte, blockAlignment)))
	}
	require.NoError(t, store.MoveFile(files[0], destination))
	require.EqualValues(t, blockAlignment, destination.GetStoredBytes())
	require.NoError(t, disk.Remove(destination.getPath(files[0])))
	require.ErrorIs(t, destination.RemoveFile(files[0]), fs.ErrNotExist)
	require.Zero(t, destination.GetStoredBytes())

	require.NoError(t, disk.Remove(store.getPath(files[1])))
	_, err = store.ListFiles()
	require.NoError(t, err)
	require.EqualValues(t, blockAlignment, store.GetStoredBytes())
}
