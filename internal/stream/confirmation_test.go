package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/stream"
)

// sleepUntilMiddleOfEpoch keeps a clock error below 400 ms from changing the epoch.
func sleepUntilMiddleOfEpoch() {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1500 * time.Millisecond)))
}

func TestRequestOfAWriterWithAWrongClockIsNeitherAcknowledgedNorKept(t *testing.T) {
	for _, clockError := range []int64{-300, -110, -97, 97, 110, 300} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			sleepUntilMiddleOfEpoch()
			c.writer.clockError.Store(clockError)
			err := c.appendRequest()
			require.ErrorContains(t, err, "no follower's clock has confirmed the arrival time")
			require.NotErrorIs(t, err, stream.ErrRefused, "a seal can keep the block")
			require.Zero(t, c.writer.clockError.Load(), "the writer has not synchronized its clock")
			c.appendRequests()
			time.Sleep(settleTime)
			c.requireAcknowledgedRequests(c.standby)
			c.requireNoSeal()
		})
	}
}

func TestFollowerWithAWrongClockFailsNoRequest(t *testing.T) {
	for _, clockError := range []int64{-5000, -110, 110, 5000} {
		runWithCluster(t, func(_ *testing.T, c *testCluster) {
			c.follower.clockError.Store(clockError)
			for range 2 {
				c.appendRequests()
				time.Sleep(settleTime) // This ends the preference for the standby stream.
			}
			c.requireAcknowledgedRequests(c.standby)
			c.requireNoSeal()
		})
	}
}

func TestSlowSyncsAndSmallClockErrorsRefuteNoArrival(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for _, node := range []*testNode{c.writer, c.follower, c.standby} {
			node.delaySyncs(400 * time.Millisecond)
		}
		for _, clockError := range []int64{-90, 90} {
			sleepUntilMiddleOfEpoch()
			c.writer.clockError.Store(clockError)
			require.NoError(t, c.appendRequest())
		}
	})
}
