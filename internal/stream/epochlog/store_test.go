package epochlog

import (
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
