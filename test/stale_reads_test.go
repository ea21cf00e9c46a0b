//go:build long

package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestNodeThatReturnsFromAPartitionReadsCurrentMarks(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		cutOffNode(c, 2)
		time.Sleep(time.Second)
		arrival := c.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "torn"})
		buckets := c.WaitUntilSealed(arrival)
		expected := c.ReadRecords(buckets[0])["torn"].Flow
		require.True(t, expected.MayBePartial)

		time.AfterFunc(500*time.Millisecond, c.World.Heal)
		recordCount := 0
		for record, err := range c.NewClient(2).ListRepresentatives(t.Context(), buckets[0].Start, nil) {
			require.NoError(t, err)
			require.Equal(t, expected, record.Flow)
			recordCount++
		}
		require.Equal(t, 1, recordCount)
	})
}

func TestDeposedLeaderDoesNotServeItsConfiguration(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		status, err := c.Client.GetStatus(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, "a", status.Leader)
		cutOffNode(c, 0)
		// The leader does not know yet that it has no quorum, and a pause could let it believe so for any time.
		_, err = c.Client.GetConfig(t.Context())
		require.ErrorContains(t, err, "cannot reach the metadata leader")
		c.World.Heal()
	})
}

func TestExplanationIncludesEverySpanAcknowledgedBeforeIt(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const traceCount = 12
		for number := range traceCount {
			c.SendSpans(harness.Span{Trace: harness.NewTraceID(number), Name: "pay"})
		}
		time.Sleep(3 * time.Second)
		cutOffNode(c, 2)
		time.Sleep(5 * time.Second)
		for number := range traceCount {
			c.SendSpans(harness.Span{Trace: harness.NewTraceID(number), ID: 2, Parent: 1})
		}
		time.AfterFunc(500*time.Millisecond, c.World.Heal)
		explanations := make(chan *api.Explanation)
		for number := range traceCount {
			go func() {
				explanation, _ := c.NewClient(number%3).ExplainTrace(t.Context(), harness.NewTraceID(number))
				explanations <- explanation
			}()
		}
		lateCount := 0
		for range traceCount {
			if explanation := <-explanations; explanation != nil && explanation.Windows[0].HasLateSpans {
				lateCount++
			}
		}
		require.Equal(t, traceCount, lateCount)
	})
}

func TestStatusFindsTheSuccessorOfASilentLeader(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		cutOffNode(c, 0)
		defer c.World.Heal()
		status, err := c.NewClient(1).GetStatus(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, status.Leader, status.Summary)
	})
}
