package epochlog

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// cacheLinkIndex caches an index of two partitions, of which TrimIndex keeps the first. Its content depends on epoch.
func cacheLinkIndex(t *testing.T, store *Store, epoch model.Epoch) Derivation {
	var batch summary.Batch
	for number := range 200 {
		batch.AddLink(model.TraceID{1, byte(number), byte(epoch)}, model.TraceID{2, byte(number)})
	}
	var block BlockSummary
	block.AddRecord(RecordLocation{}, 0, &batch, nil)
	builder := IndexBuilder{IsKept: []bool{true, false}}
	builder.AddBlock(0, &block, nil)
	derivation := Derivation{Key: Key{Stream: 1, Epoch: epoch}, PartitionCount: 2}
	_, err := store.CacheIndex(store.BuildIndex(&builder, derivation, summary.SingleLabel, func() {}))
	require.NoError(t, err)
	return derivation
}

func TestLaterIndexesDoNotOverwriteRunsThatAreKeptOrInUse(t *testing.T) {
	store, err := Open(vfs.NewMem(), "/streams", nil)
	require.NoError(t, err)
	useRuns := func(derivation Derivation, partitions []model.Partition, use func(sections [][]byte)) {
		require.NoError(t, store.UseIndex(derivation, func(index Index) error { return index.UseRuns(partitions, use) }))
	}
	cacheLaterIndexes := func(first model.Epoch) {
		for epoch := first; epoch < first+20; epoch++ {
			cacheLinkIndex(t, store, epoch)
		}
	}
	open := cacheLinkIndex(t, store, 1)
	useRuns(open, []model.Partition{0, 1}, func(sections [][]byte) {
		expected := slices.Concat(sections...)
		require.Positive(t, store.TrimIndex(open.Key))
		_, err := store.EvictIndex(open.Key)
		require.NoError(t, err)
		cacheLaterIndexes(100)
		require.Equal(t, expected, slices.Concat(sections...))
	})

	trimmed := cacheLinkIndex(t, store, 2)
	var expected []byte
	useRuns(trimmed, []model.Partition{0, 1}, func(sections [][]byte) { expected = slices.Clone(sections[0]) })
	require.Positive(t, store.TrimIndex(trimmed.Key))
	cacheLaterIndexes(200)
	useRuns(trimmed, []model.Partition{0}, func(sections [][]byte) { require.Equal(t, expected, sections[0]) })
}
