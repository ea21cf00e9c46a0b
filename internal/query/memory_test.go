package query

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTopListKeepsTheFirstItemsInBoundedMemory(t *testing.T) {
	const itemCount = 100_000
	list, memory := topList[int]{limit: 5, compare: cmp.Compare[int]}, new(requestMemory)
	for _, item := range rand.New(rand.NewPCG(1, 0)).Perm(itemCount) {
		require.NoError(t, list.addItem(t.Context(), memory, item))
	}
	require.Equal(t, []int{0, 1, 2, 3, 4}, list.listItems())
	require.Equal(t, itemCount, list.count)
	require.Less(t, memory.usedSize, int64(minReservationSize))
}
