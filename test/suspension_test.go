//go:build long

package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestSuspendedMachineBackdatesNoArrival(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		for _, index := range []int{2, 0} {
			machine := c.Machines[index]
			machine.SetPaused(true)
			for range 800 {
				time.Sleep(time.Millisecond)
				machine.AdvanceMonotonicClock(-time.Millisecond)
			}
			machine.SetPaused(false)
			sentAt := time.Now()
			arrival := c.SendSpansTo(index, harness.Span{Trace: harness.NewTraceID(index)})
			assert.WithinDuration(t, sentAt, arrival, 110*time.Millisecond, "node %d after a suspension", index)

			machine.SetClockOffset(5 * time.Second)
			sentAt = time.Now()
			arrival = c.SendSpansTo(index, harness.Span{Trace: harness.NewTraceID(10 + index)})
			assert.WithinDuration(t, sentAt, arrival, 110*time.Millisecond, "node %d after a step of its wall clock", index)
			machine.SetClockOffset(0)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestSuspendedMachineWhoseNetworkResumesLaterBackdatesNoArrival(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		cutOffNode(c, 2)
		for range 500 {
			time.Sleep(time.Millisecond)
			c.Machines[2].AdvanceMonotonicClock(-time.Millisecond)
		}
		time.AfterFunc(450*time.Millisecond, c.World.Heal)
		sentAt := time.Now()
		arrival := c.SendSpansTo(2, harness.Span{Trace: harness.NewTraceID(1)})
		require.WithinRange(t, arrival, sentAt.Add(-10*time.Millisecond), time.Now())
	})
}

// checkArrivalIsNotEarly sends a span to the node at index, and returns an error if its arrival precedes the request.
func checkArrivalIsNotEarly(c *simcluster.Cluster, index int) error {
	sentAt := time.Now()
	if lag := sentAt.Sub(c.SendSpansTo(index, harness.Span{Trace: harness.NewTraceID(1)})); lag > 20*time.Millisecond {
		return fmt.Errorf("the arrival is %v before the request", lag)
	}
	return nil
}

func TestSuspensionOfBothClocksBackdatesNoArrival(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		require.NoError(t, checkArrivalIsNotEarly(c, 2))
		// The request must precede the next heartbeat response.
		cutOffNode(c, 2)
		for elapsed := time.Millisecond; elapsed <= 500*time.Millisecond; elapsed += time.Millisecond {
			time.Sleep(time.Millisecond)
			c.Machines[2].AdvanceMonotonicClock(-time.Millisecond)
			c.Machines[2].SetClockOffset(-elapsed)
		}
		time.AfterFunc(50*time.Millisecond, c.World.Heal)
		requireCorrectArrivals(t, c, 2)
	})
}

func TestNodeWhoseClocksWereSuspendedExplainsAnAcknowledgedTrace(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const suspension = 900 * time.Millisecond
		for round := range 9 { // Each node, at different times within an epoch.
			index, id := round%3, harness.NewTraceID(1+round)
			c.Machines[index].SetPaused(true)
			for elapsed := time.Millisecond; elapsed <= suspension; elapsed += time.Millisecond {
				time.Sleep(time.Millisecond)
				c.Machines[index].AdvanceMonotonicClock(-time.Millisecond)
				c.Machines[index].SetClockOffset(-elapsed)
			}
			c.SendSpansTo((index+1)%3, harness.Span{Trace: id})
			c.Machines[index].SetPaused(false)
			explanation, err := c.NewClient(index).ExplainTrace(t.Context(), id)
			require.NoError(t, err)
			require.Len(t, explanation.Windows, 1, "round %d: %s", round, explanation.Summary)
			c.Machines[index].SetClockOffset(0)
			time.Sleep(5070 * time.Millisecond)
		}
	})
}

// requireCorrectArrivals sends a span to each of the nodes at indexes, every 20 ms for 2 s. An acknowledged one must
// have an arrival within 100 ms of its request, and each node must acknowledge all from its fourth on.
func requireCorrectArrivals(t *testing.T, c *simcluster.Cluster, indexes ...int) {
	for round := range 100 {
		for _, index := range indexes {
			sentAt := time.Now()
			arrival, err := c.TrySendSpansTo(index, harness.Span{Trace: harness.NewTraceID(1)})
			if err != nil && round < 3 {
				require.ErrorContains(t, err, "status 504")
				continue
			}
			require.NoError(t, err)
			require.WithinRange(t, arrival, sentAt.Add(-100*time.Millisecond), time.Now().Add(100*time.Millisecond))
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestJumpBelowTheMinimumGapChangesNoArrival(t *testing.T) {
	t.Parallel()
	for index := range 3 { // One of them leads the metadata group.
		t.Run(fmt.Sprint("node ", index), func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				c.Machines[index].SetClockOffset(140 * time.Millisecond)
				c.Machines[index].AdvanceMonotonicClock(140 * time.Millisecond)
				requireCorrectArrivals(t, c, index, (index+1)%3, (index+2)%3)
			})
		})
	}
}

func TestLatencyInOneDirectionBackdatesNoArrival(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.StopNode(2)
		for _, machine := range c.Machines[:2] {
			machine.SetLink(simhost.Link{Delay: 150 * time.Millisecond})
		}
		c.RestartNode(2)
		c.WaitUntilReady()
		require.NoError(t, checkArrivalIsNotEarly(c, 2))
		time.Sleep(20 * time.Second)
		require.NoError(t, checkArrivalIsNotEarly(c, 2))
	})
}

func TestLatencyThatBeginsAfterTheStartBackdatesArrivalsByAtMostTheRoundTrip(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		for _, machine := range c.Machines[:2] {
			machine.SetLink(simhost.Link{Delay: 150 * time.Millisecond, Destinations: c.Machines[2:3]})
			machine.SetClockOffset(5 * time.Second)
		}
		time.Sleep(30 * time.Second)
		measureLead := func(index int) time.Duration {
			sentAt := time.Now()
			return c.SendSpansTo(index, harness.Span{Trace: harness.NewTraceID(1)}).Sub(sentAt)
		}
		require.LessOrEqual(t, (measureLead(0) - measureLead(2)).Abs(), (100+150)*time.Millisecond)
	})
}
