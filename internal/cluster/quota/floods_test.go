package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

// checkFill returns an error if the logs or the memory fill up within duration, so that every service is refused.
func (c *testCluster) checkFill(duration time.Duration) error {
	if fill := c.runFor(duration); fill >= 1 {
		return fmt.Errorf("the fill reaches %.2f, with limits for %q", fill, c.listLimited())
	}
	return nil
}

func TestFloodThatFillsTheLogsSlowlyIsLimitedInANewCluster(t *testing.T) {
	runFlood := func(idleTime, clusterAge time.Duration) error {
		cluster := newTestCluster()
		clear(cluster.services)
		cluster.runFor(idleTime)
		cluster.services = newTestCluster().services
		cluster.runFor(clusterAge)
		cluster.services["flood"] = &Usage{Spans: 100_000, Bytes: 10e6}
		return cluster.checkFill(10 * time.Minute)
	}
	require.NoError(t, runFlood(0, 2*time.Hour))
	require.NoError(t, runFlood(0, 30*time.Second))
	require.NoError(t, runFlood(time.Hour, 30*time.Second))
}

// checkSharedTrace returns the result of checkFill for a million spans a second of one trace.
func checkSharedTrace(serviceCount int) error {
	cluster, rate := newTestCluster(), 1e6/float64(serviceCount)
	cluster.runFor(2 * time.Hour)
	for index := range serviceCount {
		cluster.services[fmt.Sprint("job", index)] = &Usage{Spans: rate, RepeatedSpans: rate}
	}
	return cluster.checkFill(time.Minute)
}

func TestOneTraceOfManyServicesIsLimitedBeforeItFillsTheMemory(t *testing.T) {
	for _, serviceCount := range []int{1, 15, 100} {
		require.NoError(t, checkSharedTrace(serviceCount))
	}
}

func TestSmallOrSteadyServiceWithALongTraceIsNotBlamedForASharedOne(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["steady"] = &Usage{Spans: 15_000, RepeatedSpans: 15_000}
	cluster.runFor(2 * time.Hour)
	cluster.services["small"] = &Usage{Spans: 100, RepeatedSpans: 100}
	for index := range 15 {
		cluster.services[fmt.Sprint("job", index)] = &Usage{Spans: 70_000, RepeatedSpans: 70_000}
	}
	require.NoError(t, cluster.checkFill(time.Minute))
	require.NotContains(t, cluster.limits, "steady")
	require.NotContains(t, cluster.limits, "small")
}

func TestServicesThatConnectToANewClusterInTurnAreNotLimited(t *testing.T) {
	cluster := newTestCluster()
	for index := range 10 {
		cluster.runFor(10 * time.Second)
		cluster.services[fmt.Sprint("service", index)] = &Usage{Spans: 20_000, Bytes: 2e6}
	}
	require.Greater(t, cluster.runFor(10*time.Minute), 1.0)
	require.Empty(t, cluster.limits)
}

func TestGrowthOfAllOthersLimitsNoSteadyServiceInANewCluster(t *testing.T) {
	cluster := newTestCluster()
	clear(cluster.services)
	cluster.services["reports"] = &Usage{Spans: 700, Bytes: 7e6}
	for _, factor := range []float64{1, 10} {
		for index := range 10 {
			cluster.services[fmt.Sprint("service", index)] = &Usage{Spans: 1000 * factor, Bytes: 1e5 * factor}
		}
		for range 150 {
			cluster.runFor(time.Second)
			require.Empty(t, cluster.listLimited())
		}
	}
}

func TestFloodOfTheFirstServiceOfANewClusterIsLimited(t *testing.T) {
	for _, floodStart := range []time.Duration{2 * time.Minute, 10 * time.Minute} {
		cluster := newTestCluster()
		cluster.services = map[string]*Usage{"search": {Spans: 4000, Bytes: 4e5}}
		cluster.runFor(15 * time.Second)
		cluster.services["checkout"] = &Usage{Spans: 28_000, Bytes: 28e5}
		cluster.runFor(floodStart)
		cluster.services["search"] = &Usage{Spans: 96_000, Bytes: 96e5}
		for range 300 {
			require.Less(t, cluster.runFor(time.Second), 0.9)
			require.NotContains(t, cluster.limits, "checkout")
		}
		require.Equal(t, []string{"search"}, cluster.listLimited())
	}
}

func TestGrowthOfAnotherServiceDoesNotExemptAFloodInANewCluster(t *testing.T) {
	for _, byteRate := range []float64{1e4, 1e6} {
		cluster := newTestCluster()
		cluster.services = map[string]*Usage{
			"reports": {Spans: 1200, Bytes: 12e6}, "checkout": {Spans: byteRate / 100, Bytes: byteRate},
		}
		cluster.runFor(15 * time.Second)
		cluster.services["checkout"] = &Usage{Spans: 3 * byteRate / 100, Bytes: 3 * byteRate}
		require.NoError(t, cluster.checkFill(5*time.Minute), byteRate)
		require.Equal(t, []string{"reports"}, cluster.listLimited())
	}
}

func TestFastFloodThatPausesWhileItIsLimitedFillsNoSpace(t *testing.T) {
	for _, flood := range []Usage{{Spans: 100, Bytes: 100e6}, {Spans: 1e6, Bytes: 100e6}} {
		cluster := newTestCluster()
		cluster.limitDelay = 2 * time.Second
		cluster.runFor(time.Hour)
		for range 3600 {
			cluster.services["flood"] = &flood
			if limit := cluster.limits["flood"]; limit != nil && cluster.now.Sub(limit.Since) >= cluster.limitDelay {
				delete(cluster.services, "flood")
			}
			require.NoError(t, cluster.checkFill(time.Second))
		}
	}
}

// checkMemoryFlood returns the result of checkFill for a flood that fills the memory in fillTime.
func checkMemoryFlood(fillTime time.Duration) error {
	cluster := newTestCluster()
	cluster.limitDelay, cluster.assemblyDelay = 2*time.Second, 4
	cluster.runFor(time.Hour)
	cluster.services["flood"] = &Usage{Spans: 20e6 / fillTime.Seconds(), Bytes: 1e6}
	return cluster.checkFill(time.Minute)
}

func TestFloodIsLimitedAlthoughItsSpansTakeMemoryLate(t *testing.T) {
	require.NoError(t, checkMemoryFlood(20*time.Second))
}

func TestFloodThatFillsTheMemoryInFiveSecondsIsLimitedFirst(t *testing.T) {
	knownissues.ExpectFailure(t, checkMemoryFlood(5*time.Second))
}

// checkLogFlood starts a flood that fills the logs in 20 s, after clusterAge of a new cluster's usual traffic.
func checkLogFlood(clusterAge time.Duration) error {
	cluster := newTestCluster()
	cluster.runFor(clusterAge)
	cluster.services["flood"] = &Usage{Spans: 60_000, Bytes: 150e6}
	return cluster.checkFill(time.Minute)
}

func TestFloodAfterHalfAMinuteOfANewClusterIsLimitedFirst(t *testing.T) {
	require.NoError(t, checkLogFlood(30*time.Second))
}

func TestFloodFromTheFirstSecondOfANewClusterIsLimitedFirst(t *testing.T) {
	knownissues.ExpectFailure(t, checkLogFlood(0))
}
