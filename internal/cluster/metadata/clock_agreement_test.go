package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
)

func TestWrongRateOfOneMachinesClocksReachesNoOtherNode(t *testing.T) {
	t.Parallel()
	const step = 10 * time.Millisecond
	// The clocks of a machine with an error of -100% have stopped.
	for _, errorPercent := range []int64{-100, -8, -2, 2, 30} {
		t.Run(fmt.Sprintf("%d percent", errorPercent), func(t *testing.T) {
			t.Parallel()
			runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
				for elapsed := step; elapsed <= time.Minute; elapsed += step {
					time.Sleep(step)
					faulty.server.AdvanceMonotonicClock(step * time.Duration(errorPercent) / 100)
					faulty.server.SetClockOffset(elapsed * time.Duration(errorPercent) / 100)
					for _, node := range others {
						require.InDelta(c, time.Now().UnixMilli(), int64(node.GetTime()), 100, "%s after %s", node.getID(), elapsed)
					}
				}
				time.Sleep(2 * state.MaxHeartbeatHold)
				c.requireCorrectArrivals(c.nodes...)
			})
		})
	}
}
