package epochlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefinitionCacheStaysWithinItsMemoryBudget(t *testing.T) {
	const budget, entrySize, recordCount = 1 << 20, 64 << 10, 100
	var store Store
	store.SetDefinitionBudget(budget)
	cache := &store.recentDefinitions
	for offset := range int64(recordCount) {
		key := definitionKey{location: RecordLocation{Offset: offset}}
		cache.addEntries(key, [][]byte{make([]byte, entrySize)})
		require.NotNil(t, cache.findEntries(key))
		require.LessOrEqual(t, len(cache.records), budget/entrySize+1)
	}
}
