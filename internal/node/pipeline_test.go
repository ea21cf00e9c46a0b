package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAssemblyLeavesTheFixedMemoryOfASmallBudget(t *testing.T) {
	// A node in a takeover was measured at 255 MiB with 105 MiB for assembly.
	const measuredOverhead = 150 << 20
	for budget := int64(256 << 20); budget <= 1<<30; budget += 16 << 20 {
		require.LessOrEqual(t, getAssemblyBudget(budget)+measuredOverhead, budget)
		require.GreaterOrEqual(t, getAssemblyBudget(budget), budget/4)
		if budget >= 416<<20 {
			require.Equal(t, budget/2, getAssemblyBudget(budget))
		}
	}
}
