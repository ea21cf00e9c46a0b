package consensus_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
)

func TestCallerTimeoutDoesNotStartASearchForTheLeader(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.client.GetMaxJitter = func() time.Duration { return 1000 * time.Hour }
		readKey := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := consensus.CallLeader(ctx, f.client, claimMethod, &claimRequest{Key: "key"}, time.Second)
			return err
		}
		require.ErrorIs(t, readKey(time.Microsecond), context.DeadlineExceeded)
		require.NoError(t, readKey(time.Second))
	})
}
