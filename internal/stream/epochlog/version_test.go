package epochlog

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/summary"
)

// A newer file must not count as damaged, because repair would replace it or declare its data lost.
func requireVersionError(t *testing.T, err error, maxVersion int) {
	t.Helper()
	require.ErrorContains(t, err,
		fmt.Sprintf("stream format version %d is not supported: this build reads version %d", maxVersion+1, maxVersion))
	require.NotErrorIs(t, err, ErrMissing)
}

func TestLogOfNewerVersionIsRefused(t *testing.T) {
	store, err := Open(vfs.NewMem(), "/streams", nil)
	require.NoError(t, err)
	key := Key{Stream: 1, Epoch: 1}
	block := NewBlock(nil, 0)
	block.AppendRecord(Record{Payload: []byte("request")})
	block.SetHeader(key, 0, 0)
	block[versionOffset] = sequencedVersion + 1
	binary.LittleEndian.PutUint32(block, block.computeChecksum(key, 0))
	require.NoError(t, store.NewAppender().Append(key, 0, block))

	_, err = store.MeasureLog(key)
	requireVersionError(t, err, sequencedVersion)
}

func TestIndexOfNewerVersionIsRefused(t *testing.T) {
	store, err := Open(vfs.NewMem(), "/streams", nil)
	require.NoError(t, err)
	derivation := Derivation{Key: Key{Stream: 1, Epoch: 1}, PartitionCount: 1}
	encoded, err := store.BuildIndex(new(IndexBuilder), derivation, summary.SingleLabel, func() {}).ReadAll()
	require.NoError(t, err)
	encoded[indexVersionOffset] = runlessVersion + 1
	binary.LittleEndian.PutUint32(encoded, computeHeaderChecksum(derivation.Key, encoded[:derivation.getHeaderSize()]))
	require.NoError(t, store.WriteIndex(derivation.Key, encoded))

	requireVersionError(t, store.UseIndex(derivation, func(Index) error { return nil }), runlessVersion)
}
