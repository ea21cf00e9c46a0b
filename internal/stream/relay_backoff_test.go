package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
)

func TestOnlyWideRetriesOfALargeClusterBackOff(t *testing.T) {
	relayed := &indexRead{cell: &metadata.RelayCell{}}
	var longest time.Duration
	for range 100 {
		require.Zero(t, drawRetryBackoff(relayed, maxPromptRetryCalls))
		require.Zero(t, drawRetryBackoff(&indexRead{}, 1000), "a replay")
		require.Zero(t, drawRetryBackoff(&serviceRead{}, 1000))
		longest = max(longest, drawRetryBackoff(relayed, 1000))
	}
	require.Greater(t, longest, maxBackoff/2)
	require.LessOrEqual(t, longest, maxBackoff)
}
