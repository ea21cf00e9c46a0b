package stream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeCommitsWithIdleTimeBetweenThemAreNoCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector congestionDetector
		for range 2 * congestedCommitCount {
			time.Sleep(2 * time.Second)
			detector.observeCommit(congestedBlockSize, time.Second)
		}
		require.False(t, detector.isCongested())
	})
}

func TestCongestionNeedsConsecutiveSlowCommitsAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector congestionDetector
		for range 2 {
			detector.observeCommit(congestedBlockSize, time.Millisecond)
			for range congestedCommitCount - 1 {
				detector.observeCommit(congestedBlockSize, time.Second)
			}
		}
		require.False(t, detector.isCongested())
		detector.observeCommit(congestedBlockSize, time.Second)
		require.True(t, detector.isCongested())
		time.Sleep(congestionDuration)
		require.False(t, detector.isCongested())
	})
}
