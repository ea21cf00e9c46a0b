package resources

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentageFollowsScannableBytes(t *testing.T) {
	const budget = 16 << 30
	require.Equal(t, 100, getGCPercentage(0, 0, budget), "empty heap")
	require.Equal(t, 50+minGCPercentage, getGCPercentage(128<<20, 1<<20, budget), "small heap")
	require.Equal(t, minGCPercentage, getGCPercentage(8<<30, 32<<20, budget), "large pointer-free heap")
	require.Equal(t, 50+minGCPercentage, getGCPercentage(4<<30, 1<<30, budget), "large heap with pointers")
}

func TestOnlyAnIdleProcessCollectsEarly(t *testing.T) {
	require.True(t, isIdleCollectionDue(10*time.Second, 3<<20))
	require.False(t, isIdleCollectionDue(10*time.Second, 1<<20), "little garbage")
	require.False(t, isIdleCollectionDue(time.Minute, 100<<20), "under load")
}

func TestProcessesShareBudgets(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "not", "created")
	getDiskBudget := func(processCount int) (int64, error) { return GetDiskBudget(directory, processCount) }
	for _, getBudget := range []func(int) (int64, error){getDefaultMemoryBudget, getDiskBudget} {
		whole, err := getBudget(1)
		require.NoError(t, err)
		share, err := getBudget(4)
		require.NoError(t, err)
		require.InEpsilon(t, whole/4, share, 0.01)
	}
}
