package stream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySustainedReadsAreFrequent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ratio readRatio
		runLoad := func(seconds int, readsPerSecond float64) bool {
			for range seconds {
				time.Sleep(time.Second)
				ratio.addCounts(100, readsPerSecond)
			}
			return ratio.getRatio() > minFrequentReadRatio
		}
		require.False(t, runLoad(600, 10))
		require.False(t, runLoad(20, 100), "the start of a bucket")
		require.True(t, runLoad(60, 100))
		require.False(t, runLoad(60, 10))
	})
}
