package stream_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoLogIsCopiedBeyondTheSpaceLimit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		time.Sleep(settleTime)
		limit := c.follower.service.GetStatus().StoredBytes * 3 / 4
		c.follower.checkCopySpace = func(storedBytes int64, _ bool) error {
			if storedBytes > limit {
				return syscall.ENOSPC
			}
			return nil
		}
		c.replaceDisk(c.follower)
		time.Sleep(time.Minute)
		require.Positive(t, c.follower.service.GetStatus().StoredBytes)
		require.LessOrEqual(t, c.follower.service.GetStatus().StoredBytes, limit)
		c.requireAcknowledgedRequests(c.standby)
	})
}
