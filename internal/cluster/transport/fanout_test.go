package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFanOutIsPacedInBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		work := map[int]bool{}
		for peer := range 2*callsPerBurst + 1 {
			work[peer] = true
		}
		startTime, callCounts := time.Now(), map[time.Duration]int{}
		for range PaceFanOut(t.Context(), work) {
			callCounts[time.Since(startTime)]++
		}
		expected := map[time.Duration]int{0: callsPerBurst, burstInterval: callsPerBurst, 2 * burstInterval: 1}
		require.Equal(t, expected, callCounts)
	})
}
