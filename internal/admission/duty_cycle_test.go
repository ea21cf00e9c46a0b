package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/model"
)

const (
	modelStep      = 100 * time.Millisecond
	modelCapacity  = 1e6 // requests per second
	modelNormalLag = 4 * time.Second
)

// modelCluster is a fluid model of a DutyCycle in front of one CPU. Amounts are in seconds of capacity. Receiving
// has priority, and the rest of a span's work becomes due one window after it was received.
type modelCluster struct {
	dutyCycle DutyCycle
	// receiveCost is the part of a span's CPU time that precedes its acknowledgement.
	receiveCost float64
	window      time.Duration
	// hasRetries makes clients offer the refused spans again, about every 2 s.
	hasRetries bool

	percent                        int
	queued, awaitingRetry, refused float64
	lastLocalRefusal               time.Duration
	// unfinished has the received spans of each step. Those before cursor are finished.
	unfinished []float64
	cursor     int
}

type clusterResult struct {
	throughput, refused float64
	maxBacklog          time.Duration
}

func (c *modelCluster) getElapsed() time.Duration {
	return time.Duration(len(c.unfinished)) * modelStep
}

func (c *modelCluster) getTime() model.Time { return model.Time(0).Add(time.Hour + c.getElapsed()) }

func (c *modelCluster) getLag() time.Duration {
	return c.getElapsed() - c.window - time.Duration(c.cursor)*modelStep
}

func (c *modelCluster) runStep(loadFactor float64) (received float64) {
	retried := c.awaitingRetry * modelStep.Seconds() / 2
	offered, admitted := loadFactor*modelStep.Seconds()+retried, 0.0
	if IsAdmittedAt(c.getTime(), c.percent) {
		if admitted = min(offered, maxWait.Seconds()/c.receiveCost-c.queued); admitted < offered {
			c.lastLocalRefusal = c.getElapsed()
		}
	}
	if c.refused += offered - admitted; c.hasRetries {
		c.awaitingRetry += offered - admitted - retried
	}
	received = min(c.queued+admitted, 0.9*modelStep.Seconds()/c.receiveCost)
	c.queued += admitted - received
	c.unfinished = append(c.unfinished, received)
	for budget := (modelStep.Seconds() - received*c.receiveCost) / (1 - c.receiveCost); c.getLag() > 0; c.cursor++ {
		if budget -= c.unfinished[c.cursor]; budget < 0 {
			c.unfinished[c.cursor] = -budget
			break
		}
	}
	return received
}

// runLoad offers loadFactor times the cluster's capacity for duration.
func (c *modelCluster) runLoad(loadFactor float64, duration time.Duration) (result clusterResult) {
	c.refused = 0
	for range duration / time.Second {
		received := 0.0
		for range time.Second / modelStep {
			received += c.runStep(loadFactor)
		}
		backlog := max(c.getLag(), 0) - modelNormalLag
		normalCursor := c.getTime().Add(-c.window - modelNormalLag)
		c.percent = c.dutyCycle.UpdatePercent(ClusterLoad{
			Time: c.getTime(), AdmittedCount: int64(received * modelCapacity),
			RefusedCount: int64((c.refused - result.refused) * modelCapacity),
			Cursor:       normalCursor.Add(-backlog), NormalCursor: normalCursor,
			AreNodesRefusing: c.getElapsed()-c.lastLocalRefusal < overloadDuration, IsLagExcessive: backlog > 20*time.Second,
		})
		result.throughput += received / duration.Seconds()
		result.maxBacklog = max(result.maxBacklog, backlog)
		result.refused = c.refused
	}
	return result
}

// runModelClusters calls test for clusters with different costs and windows, each after a minute at 70% load.
func runModelClusters(t *testing.T, test func(*testing.T, *modelCluster)) {
	for _, receiveCost := range []float64{0.35, 0.55, 0.75} {
		for _, window := range []time.Duration{2 * time.Second, 30 * time.Second} {
			t.Run(fmt.Sprint(receiveCost, window), func(t *testing.T) {
				cluster := &modelCluster{receiveCost: receiveCost, window: window, percent: 100}
				require.Zero(t, cluster.runLoad(0.7, time.Minute).refused)
				test(t, cluster)
			})
		}
	}
}

func TestDutyCycleKeepsThroughputAndEnds(t *testing.T) {
	for _, loadFactor := range []float64{1.3, 3, 5} {
		runModelClusters(t, func(t *testing.T, cluster *modelCluster) {
			require.Greater(t, cluster.runLoad(loadFactor, 5*time.Minute).throughput, 0.9, "load factor %v", loadFactor)
			result := cluster.runLoad(loadFactor, 5*time.Minute)
			require.Greater(t, result.throughput, 0.9, "load factor %v", loadFactor)
			require.Less(t, result.maxBacklog, 30*time.Second, "load factor %v", loadFactor)
			cluster.runLoad(0.7, 50*time.Second)
			require.Zero(t, cluster.runLoad(0.7, 5*time.Minute).refused, "load factor %v", loadFactor)
		})
	}
}

func TestDutyCycleFindsCapacityAfterIdleTime(t *testing.T) {
	runModelClusters(t, func(t *testing.T, cluster *modelCluster) {
		cluster.runLoad(0, 10*time.Minute)
		require.Greater(t, cluster.runLoad(3, 5*time.Minute).throughput, 0.95)
	})
}

func TestNewLeaderResumesDutyCycle(t *testing.T) {
	cluster := &modelCluster{receiveCost: 0.55, window: 30 * time.Second, percent: 100}
	cluster.runLoad(3, 10*time.Minute)
	expected := cluster.percent
	cluster.dutyCycle = DutyCycle{}
	cluster.dutyCycle.ResumeAt(expected)
	for range 120 {
		cluster.runLoad(3, time.Second)
		require.InDelta(t, expected, cluster.percent, 3)
	}
}

func TestRetryBacklogDrains(t *testing.T) {
	runModelClusters(t, func(t *testing.T, cluster *modelCluster) {
		// The spare capacity is 0.3, so this backlog needs 100 s.
		cluster.hasRetries, cluster.awaitingRetry = true, 30
		require.NotZero(t, cluster.runLoad(0.7, 150*time.Second).refused)
		require.Zero(t, cluster.runLoad(0.7, 5*time.Minute).refused)
	})
}

func TestBacklogOfFailoverDoesNotStartDutyCycle(t *testing.T) {
	var dutyCycle DutyCycle
	for elapsed := range 60 {
		now := model.Time(0).Add(time.Hour + time.Duration(elapsed)*time.Second)
		load := ClusterLoad{Time: now, Cursor: now.Add(-time.Minute), NormalCursor: now, AdmittedCount: 1000}
		require.Equal(t, 100, dutyCycle.UpdatePercent(load))
	}
}

func TestDutyCycleEndsWithTheLagOfAFailure(t *testing.T) {
	var dutyCycle DutyCycle
	load := ClusterLoad{Time: model.Time(0).Add(time.Hour), AdmittedCount: 100, RefusedCount: 900}
	runWithLag := func(lag time.Duration) (percent int) {
		for range 2 * controlInterval / time.Second {
			load.Time = load.Time.Add(time.Second)
			load.Cursor, load.NormalCursor, load.IsLagExcessive = load.Time.Add(-lag), load.Time, lag > 0
			percent = dutyCycle.UpdatePercent(load)
		}
		return percent
	}
	require.Less(t, runWithLag(time.Minute), 20)
	require.Equal(t, 100, runWithLag(0))
}

func TestAdmissionIsOneIntervalOfEachPeriod(t *testing.T) {
	start := model.Time(0).Add(time.Hour)
	for offset := time.Duration(0); offset < 2*Period; offset += modelStep {
		require.Equal(t, offset%Period < Period*3/10, IsAdmittedAt(start.Add(offset), 30))
		require.Less(t, offset%Period+GetReadPause(start.Add(offset)), Period)
		require.False(t, IsAdmittedAt(start.Add(offset), 0))
		require.True(t, IsAdmittedAt(start.Add(offset), 100))
	}
}

func TestTransientMajorityOfRefusingNodesStartsNoBursts(t *testing.T) {
	var cycle DutyCycle
	start := model.Time(1_000_000)
	for elapsed := time.Duration(0); elapsed < 4*Period; elapsed += time.Second {
		now := start.Add(elapsed)
		require.Equal(t, 100, cycle.UpdatePercent(ClusterLoad{
			Time: now, Cursor: start, NormalCursor: now, AdmittedCount: 10, RefusedCount: 5,
			AreNodesRefusing: elapsed == time.Second,
		}), "after %s", elapsed)
	}
}
