package stream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// commitAfter simulates a group whose last request comes spread after the previous commit.
func commitAfter(pacer *commitPacer, spread time.Duration) (delay time.Duration, isBatched bool) {
	time.Sleep(spread)
	return pacer.updateDelay(&commitGroup{requestCount: 4, spanCount: 128, updatedAt: time.Now()}, 0)
}

func TestReadsAreBatchedOnlyWhileClientsDoNotWaitForAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnaround = 200 * time.Microsecond
		var pacer commitPacer
		for range 3 * batchedCommitCount / 2 {
			commitAfter(&pacer, maxCommitDelay)
		}
		delay, isBatched := commitAfter(&pacer, maxCommitDelay)
		require.True(t, isBatched)
		require.Equal(t, maxCommitDelay, delay)

		for range 2 * batchedCommitCount {
			if !isBatched { // A batch makes every request seem to come at the end of the delay.
				delay = turnaround
			}
			delay, isBatched = commitAfter(&pacer, delay)
		}
		require.False(t, isBatched)
		require.Less(t, delay, 2*spreadFactor*turnaround)
	})
}
