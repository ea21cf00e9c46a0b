package registry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeKeepsTheLongestRangesWithinTheBounds(t *testing.T) {
	stored := SequenceRanges{{From: 0, To: 8}, {From: 10, To: 11}, {From: 20, To: 22}, {From: 30, To: 90}}
	merged := stored.mergeRanges(SequenceRanges{{From: 22, To: 26}, {From: 31, To: 32}}, SequenceRange{From: 5, To: 40}, 3)
	require.Equal(t, SequenceRanges{{From: 5, To: 8}, {From: 20, To: 26}, {From: 30, To: 40}}, merged)
	require.EqualValues(t, 1+6+2, merged.CountSequences(7, 32))
	require.EqualValues(t, 22, stored[2].To)
}
