package priority

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransfersArePacedOnlyAfterADelayedCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateWithBacklog(0)
		measureTransfers := func(ctx context.Context, count int) time.Duration {
			startTime := time.Now()
			for range count {
				gate.WaitForTransfer(ctx, pacedTransferRate/4)
			}
			return time.Since(startTime)
		}
		require.Zero(t, measureTransfers(t.Context(), 100))

		gate.ReportDelayedCommit()
		require.Equal(t, time.Second, measureTransfers(t.Context(), 4))
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		require.Zero(t, measureTransfers(cancelled, 1))
		require.Equal(t, transferPacingTime-time.Second, measureTransfers(t.Context(), 100))
	})
}

func TestTransferStartsBeforeItsCallTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := transferPacer{pacedUntil: time.Now().Add(time.Hour)}
		pacer.reserveTime(time.Hour)
		require.Equal(t, maxTransferWait, pacer.getWait(pacer.reserveTime(time.Second)))
	})
}
