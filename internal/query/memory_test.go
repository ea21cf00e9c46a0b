package query

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTopListKeepsTheFirstItemsInBoundedMemory(t *testing.T) {
	const itemCount = 100_000
	list, memory := TopList[int]{Limit: 5, Compare: cmp.Compare[int]}, new(RequestMemory)
	for _, item := range rand.New(rand.NewPCG(1, 0)).Perm(itemCount) {
		require.NoError(t, list.AddItem(t.Context(), memory, item))
	}
	require.Equal(t, []int{0, 1, 2, 3, 4}, list.ListItems())
	require.Equal(t, itemCount, list.Count)
	require.Less(t, memory.usedSize, int64(MinReservationSize))
}
