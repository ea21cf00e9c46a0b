package stream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionNeedsRepeatedSlowCommitsWithoutIdleTimeAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector congestionDetector
		commitBlocks := func(count, size int, idleTime, latency time.Duration) (isCongested bool) {
			for range count {
				time.Sleep(idleTime + latency)
				detector.observeCommit(size, latency)
			}
			return detector.isCongested()
		}
		require.False(t, commitBlocks(100, congestedBlockSize-1, 0, time.Second), "small blocks")
		require.False(t, commitBlocks(100, congestedBlockSize, 0, time.Millisecond), "fast commits")
		require.False(t, commitBlocks(100, congestedBlockSize, 2*time.Second, time.Second), "idle time")
		require.False(t, commitBlocks(1, congestedBlockSize, 0, time.Minute), "one stall")
		require.True(t, commitBlocks(3, congestedBlockSize, 0, time.Second))
		time.Sleep(congestionDuration)
		require.False(t, detector.isCongested())
	})
}
