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
	group := &commitGroup{requestCount: 4, spanCount: 128, createdAt: time.Now(), updatedAt: time.Now()}
	return pacer.updateDelay(group, 0)
}

func TestReadsAreBatchedOnlyWhileClientsDoNotWaitForAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnaround = 200 * time.Microsecond
		pacer := commitPacer{maxDelay: 40 * time.Millisecond}
		for range 20 {
			commitAfter(&pacer, pacer.maxDelay)
		}
		delay, isBatched := commitAfter(&pacer, pacer.maxDelay)
		require.True(t, isBatched)
		require.Equal(t, pacer.maxDelay, delay)

		for range 50 {
			delay, isBatched = commitAfter(&pacer, turnaround)
		}
		require.False(t, isBatched)
		require.Less(t, delay, 2*turnaround)
	})
}
