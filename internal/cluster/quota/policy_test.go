package quota

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

const (
	testCapacity = 1 << 30
	testPace     = testCapacity / (7 * 24 * 3600.0)
)

// testCluster models three nodes of four cores with a store of 1 GiB, 3 GB for logs and memory for 20 million spans.
type testCluster struct {
	policy   Policy
	limits   map[string]*Limit
	now      model.Time
	services map[string]*Usage
	// accepted has the total of each past second.
	accepted []Usage
	snapshot *Snapshot
	// storingDelay is added to the window, and storedBytes is the sum of NewStoredBytes.
	storingDelay int
	storedBytes  float64

	areLinksBehind bool
	// limitDelay is the time until the nodes apply a limit.
	limitDelay time.Duration
	// assemblyDelay is the number of seconds after which a span takes memory.
	assemblyDelay int
}

func newTestCluster() *testCluster {
	return &testCluster{limits: map[string]*Limit{}, services: map[string]*Usage{
		"gateway": {Spans: 12_000, Bytes: 1_200_000}, "checkout": {Spans: 8000, Bytes: 800_000},
	}}
}

func (c *testCluster) sumAccepted(measure Measure, secondCount int) (sum float64) {
	for _, usage := range c.accepted[max(len(c.accepted)-secondCount, 0):] {
		sum += usage[measure]
	}
	return sum
}

// runFor returns the highest fill of the logs and of the memory.
func (c *testCluster) runFor(duration time.Duration) (maxFill float64) {
	for range int(duration.Seconds()) {
		report := &Report{Services: map[string]*Usage{"flood": {}}, StoreCapacity: 3 << 30, CoreCount: 12}
		report.AreLinksBehind = c.areLinksBehind
		var accepted Usage
		for name, rates := range c.services {
			report.Services[name] = new(*rates)
			report.Total.Add(rates, 1)
			if limit := c.limits[name]; limit == nil || c.now.Sub(limit.Since) < c.limitDelay {
				accepted.Add(rates, 1)
			} else {
				accepted.Add(rates, limit.AdmittedShare)
				report.Deliveries.Add(name, Delivery{SpanCount: int(rates[Spans] * limit.AdmittedShare), FirstArrival: c.now})
			}
			if name != "flood" {
				accepted[NewStoredBytes] -= rates[NewStoredBytes]
			}
		}
		// The flood's accepted spans are stored a window later.
		delay := 30 + c.storingDelay
		stored := c.sumAccepted(NewStoredBytes, delay) - c.sumAccepted(NewStoredBytes, delay-1)
		report.Services["flood"][NewStoredBytes], c.storedBytes = stored, c.storedBytes+stored
		c.accepted, c.now = append(c.accepted, accepted), c.now.Add(time.Second)
		report.LogFill = c.sumAccepted(Bytes, 330) / 3e9
		report.MemoryFill = (c.sumAccepted(Spans, 30+c.assemblyDelay) - c.sumAccepted(Spans, c.assemblyDelay)) / 20e6
		maxFill = max(maxFill, report.LogFill, report.MemoryFill)
		c.snapshot = c.policy.UpdateLimits(Input{
			Time: c.now, Settings: model.Settings{Window: 30 * time.Second, Lookback: 5 * time.Minute},
			Retention: 7 * 24 * time.Hour, Report: report, Snapshot: c.snapshot,
			Cursor: c.now.Add(-time.Duration(delay) * time.Second), IsStoringBehind: c.storingDelay > 10,
		}, c.limits)
	}
	return maxFill
}

func (c *testCluster) listLimited() []string { return slices.Sorted(maps.Keys(c.limits)) }

func TestOnlyTheFloodIsLimitedUntilItsCauseEnds(t *testing.T) {
	for cause, flood := range map[Cause]Usage{
		UniqueNames:     *newUniqueNamesFlood(30_000),
		LargeSpans:      {Spans: 20, Bytes: 20e6},
		ConstantTraceID: {Spans: 200_000, Bytes: 1e6, RepeatedSpans: 200_000},
		HubOfLinks:      {Spans: 200_000, Bytes: 1e6, HubLinks: 200_000},
		SpanRate:        {Spans: 2_000_000, Bytes: 1e6},
	} {
		for index, warmUpTime := range []time.Duration{time.Minute, 2 * time.Hour, time.Minute, 2 * time.Hour} {
			cluster := newTestCluster()
			cluster.limitDelay = time.Duration(index/2) * 2 * time.Second
			cluster.runFor(warmUpTime)
			cluster.services["flood"] = &flood
			require.Less(t, cluster.runFor(15*time.Minute), 1.0, cause)
			require.Equal(t, []string{"flood"}, cluster.listLimited(), cause)
			require.Equal(t, cause, cluster.limits["flood"].Cause)
			require.Less(t, cluster.sumAccepted(NovelBytes, 900), 0.15*(1<<30)+flood[NovelBytes]*cluster.limitDelay.Seconds())

			cluster.policy = Policy{} // The leader changes.
			cluster.runFor(2 * time.Minute)
			require.Equal(t, []string{"flood"}, cluster.listLimited(), cause)

			cluster.services["flood"] = &Usage{Spans: 5000, Bytes: 500_000}
			cluster.runFor(time.Minute)
			require.Empty(t, cluster.limits, cause)
		}
	}
}

func TestLimitOutlastsTheBackoffOfClients(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["flood"] = newUniqueNamesFlood(30_000)
	cluster.runFor(time.Minute)
	limit := cluster.limits["flood"]
	for range 60 {
		delete(cluster.services, "flood")
		cluster.runFor(40 * time.Second)
		cluster.services["flood"] = newUniqueNamesFlood(512)
		cluster.runFor(time.Second)
		require.Same(t, limit, cluster.limits["flood"])
	}
}

func newUniqueNamesFlood(spanRate float64) *Usage {
	return &Usage{
		Spans: spanRate, NovelSpans: spanRate, NovelTraces: spanRate,
		NovelBytes: 600 * spanRate, NewStoredBytes: 600 * spanRate,
	}
}

func TestFloodsAreLimitedAlthoughTheLeaderKeepsChanging(t *testing.T) {
	for _, flood := range []*Usage{newUniqueNamesFlood(1000), {Spans: 200_000, Bytes: 20e6}} {
		cluster := newTestCluster()
		cluster.runFor(time.Hour)
		cluster.services["flood"] = flood
		for range 30 {
			cluster.policy = Policy{}
			require.Less(t, cluster.runFor(15*time.Second), 1.0)
		}
		require.Equal(t, []string{"flood"}, cluster.listLimited())
		require.Less(t, cluster.storedBytes, 0.15*testCapacity)
	}
}

func TestFloodThatPausesGetsFewResets(t *testing.T) {
	cluster := newTestCluster()
	for range 6 * 60 / 3 {
		cluster.services["flood"] = newUniqueNamesFlood(5000)
		cluster.runFor(time.Minute)
		cluster.services["flood"] = &Usage{Spans: 5000}
		cluster.runFor(2 * time.Minute)
	}
	require.Less(t, cluster.storedBytes, (incidentShare+0.02)*testCapacity+6*3600*testPace)
	cluster.runFor(2 * time.Minute)
	require.Empty(t, cluster.limits)
}

func TestWrongPredictionOfStoredBytesDoesNotAccumulate(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["flood"] = &Usage{Spans: 100, NovelSpans: 2, NovelBytes: 2 * 15_000, NewStoredBytes: 2 * 600}
	cluster.runFor(3 * time.Hour)
	require.Empty(t, cluster.limits)
}

func TestLimitOutlastsTheStoringOfItsFlood(t *testing.T) {
	cluster := newTestCluster()
	cluster.storingDelay, cluster.services["flood"] = 40, newUniqueNamesFlood(11_000)
	cluster.runFor(22 * time.Second)
	require.Equal(t, UniqueNames, cluster.limits["flood"].Cause)
	cluster.storingDelay, cluster.services["flood"] = 60, &Usage{Spans: 11_000}
	cluster.runFor(2 * time.Minute)
	require.Empty(t, cluster.limits)
}

func TestLimitForStoringTimeEndsAfterTheLag(t *testing.T) {
	cluster := newTestCluster()
	cluster.storingDelay, cluster.services["steady"] = 20, &Usage{Spans: 20_000, HubLinks: 20_000}
	cluster.runFor(time.Minute)
	require.Equal(t, []string{"steady"}, cluster.listLimited())
	cluster.storingDelay = 0
	cluster.runFor(retestTime)
	require.Empty(t, cluster.limits)
}

func TestHubIsLimitedOnceLinksAreBehind(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["steady"] = &Usage{Spans: 50_000, HubLinks: 50_000}
	cluster.runFor(10 * time.Minute)
	require.Empty(t, cluster.limits)
	cluster.areLinksBehind = true
	cluster.runFor(10 * time.Second)
	require.Equal(t, []string{"steady"}, cluster.listLimited())
	require.Equal(t, HubOfLinks, cluster.limits["steady"].Cause)
}

func TestNewFlowsWithKnownLabelsAreRetested(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["flood"] = &Usage{Spans: 1000, NewStoredBytes: 1e6}
	cluster.runFor(3 * time.Minute)
	require.Equal(t, NewFlows, cluster.limits["flood"].Cause)
	cluster.services["flood"] = &Usage{Spans: 1000}
	cluster.runFor(retestTime)
	require.Empty(t, cluster.limits)
}

func TestLastingFloodOfNewFlowsGetsOnlyThePaceOfTheStore(t *testing.T) {
	for _, rate := range []float64{10 * testPace, 500 * testPace} {
		cluster := newTestCluster()
		cluster.services["flood"] = &Usage{Spans: 1000, NewStoredBytes: rate}
		cluster.runFor(12 * time.Hour)
		// The limit and its one retest are each a window late.
		require.InDelta(t, incidentShare*testCapacity+12*3600*testPace, cluster.storedBytes, 0.006*testCapacity+2*31*rate)
	}
}

func TestGrowthOfManyServicesIsNotLimited(t *testing.T) {
	cluster := newTestCluster()
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		cluster.services[name] = &Usage{Spans: 5000, Bytes: 500_000}
	}
	cluster.runFor(time.Hour)
	// The store's pace is 1,775 bytes/s, and each service adds 10 times that. The logs and the memory overflow.
	for _, rates := range cluster.services {
		*rates = Usage{Spans: 20 * rates[Spans], Bytes: 20 * rates[Bytes], NovelBytes: 17_750, NewStoredBytes: 17_750}
	}
	require.Greater(t, cluster.runFor(30*time.Minute), 1.0)
	require.Empty(t, cluster.limits)
}

func TestLargestServiceIsNotBlamedWhenAllGrowAlike(t *testing.T) {
	cluster := newTestCluster()
	cluster.runFor(time.Hour)
	for _, rates := range cluster.services {
		rates.Add(rates, 50)
	}
	require.Greater(t, cluster.runFor(5*time.Minute), 1.0)
	require.Empty(t, cluster.limits)
}

func TestServiceThatStartsWithAFloodIsNotBlamedAfterIt(t *testing.T) {
	cluster := newTestCluster()
	clear(cluster.services)
	cluster.runFor(10 * time.Minute)
	cluster.services = map[string]*Usage{"healthy": {Spans: 50_000, Bytes: 8e6}, "flood": {Spans: 20, Bytes: 20e6}}
	require.Greater(t, cluster.runFor(5*time.Minute), 0.9)
	require.Equal(t, []string{"flood"}, cluster.listLimited())
}

func TestHubThatFillsTheLogsSlowlyIsLimitedInANewCluster(t *testing.T) {
	cluster := newTestCluster()
	cluster.runFor(45 * time.Second)
	cluster.services["flood"] = &Usage{Spans: 50_000, Bytes: 8e6, HubLinks: 50_000}
	require.Less(t, cluster.runFor(10*time.Minute), 1.0)
	require.Equal(t, HubOfLinks, cluster.limits["flood"].Cause)
}

func TestUsuallyLargeServiceIsNotBlamedForANewcomer(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["large"] = &Usage{Spans: 100, Bytes: 2e6}
	cluster.runFor(3 * time.Hour)
	cluster.services["large"][Bytes] = 3.5e6
	cluster.runFor(3 * time.Hour)
	cluster.services["newcomer"] = &Usage{Spans: 100, Bytes: 4e6}
	require.Less(t, cluster.runFor(9*time.Minute), 1.0)
	require.Equal(t, []string{"newcomer"}, cluster.listLimited())
}

func TestLargeSpansAreLimitedInANewCluster(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["flood"] = &Usage{Spans: 20, Bytes: 20e6}
	require.Less(t, cluster.runFor(15*time.Minute), 1.0)
	require.Equal(t, []string{"flood"}, cluster.listLimited())
}

func TestSteadyServiceIsNotBlamedByANewLeader(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["gateway"] = &Usage{Spans: 650_000, Bytes: 9e6}
	for range 20 {
		cluster.policy = Policy{}
		cluster.runFor(time.Minute)
		require.Empty(t, cluster.limits)
	}
}

func TestUsuallyLargeSpansAreNotBlamedByANewLeader(t *testing.T) {
	cluster := newTestCluster()
	cluster.limits["large"] = &Limit{Mode: Unlimited, AdmittedShare: 1}
	cluster.services["large"] = &Usage{Spans: 100, Bytes: 6.5e6}
	require.Greater(t, cluster.runFor(2*time.Hour), 0.9)
	cluster.policy, cluster.limits = Policy{}, map[string]*Limit{}
	cluster.runFor(time.Minute)
	require.Empty(t, cluster.limits)
}

func TestOneFullDiskIsNoShortage(t *testing.T) {
	report := &Report{}
	for _, fill := range []float64{0.1, 1, 0.2} {
		report.Add(&Report{LogFill: fill})
	}
	require.InDelta(t, 0.2, report.LogFill, 0)
}

func TestPaceCountsOnlyTheReplicasThatExist(t *testing.T) {
	report := &Report{}
	for _, expectedPace := range []float64{1200, 1200, 1200, 1600} {
		report.Add(&Report{StoreCapacity: 1200})
		require.InDelta(t, expectedPace, getBuckets(Input{Retention: time.Second, Report: report})[0].rate, 0)
	}
}

func TestOperatorsOverrideThePolicy(t *testing.T) {
	cluster := newTestCluster()
	cluster.services["flood"] = newUniqueNamesFlood(30_000)
	cluster.limits["flood"] = &Limit{Mode: Unlimited, AdmittedShare: 1}
	cluster.limits["gateway"] = &Limit{Mode: Fixed, SpansPerSecond: 3000, AdmittedShare: 1}
	cluster.runFor(time.Minute)
	require.False(t, cluster.limits["flood"].IsActive())
	require.InEpsilon(t, 0.25, cluster.limits["gateway"].AdmittedShare, 0.1)
	cluster.services["gateway"][Spans] = 2000
	cluster.runFor(time.Minute)
	require.False(t, cluster.limits["gateway"].IsActive())
}
