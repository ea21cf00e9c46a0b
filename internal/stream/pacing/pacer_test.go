package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// commitAfter simulates a group whose last request comes spread after the previous commit.
func commitAfter(pacer *Pacer, spread time.Duration) (delay time.Duration, isBatched bool) {
	time.Sleep(spread)
	group := Group{RequestCount: 4, SpanCount: 128, CreatedAt: time.Now(), UpdatedAt: time.Now()}
	return pacer.UpdateDelay(group, 0)
}

func TestReadsAreBatchedOnlyWhileClientsDoNotWaitForAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnaround = 200 * time.Microsecond
		pacer := Pacer{MaxDelay: 40 * time.Millisecond}
		for range 20 {
			commitAfter(&pacer, pacer.MaxDelay)
		}
		delay, isBatched := commitAfter(&pacer, pacer.MaxDelay)
		require.True(t, isBatched)
		require.Equal(t, pacer.MaxDelay, delay)

		for range 50 {
			delay, isBatched = commitAfter(&pacer, turnaround)
		}
		require.False(t, isBatched)
		require.Less(t, delay, 2*turnaround)
	})
}
