package hashsort_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/hashsort"
)

func TestSortEqualsComparisonSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actual, ignoredBits := rapid.SliceOf(rapid.Uint64()).Draw(t, "items"), rapid.IntRange(0, 64).Draw(t, "ignoredBits")
		expected := slices.Clone(actual)
		slices.Sort(expected)
		hashsort.Sort(actual, func(item *uint64) uint64 { return *item >> ignoredBits }, cmp.Compare)
		require.Equal(t, expected, actual)
	})
}
