package usage

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

// logCluster models logs that hold each span for 330 s, and that the service "steady" fills to 40%. The spans of the
// service "batch" pass through a queue, in one request for each second. It retries every refusal.
type logCluster struct {
	t      *testing.T
	meter  *Meter
	policy quota.Policy
	queue  [][]testSpan

	clockOffset time.Duration
	// A second client of "batch" has no outage. It sends directRate spans a second, and has directCount to retry.
	directRate, directCount int
	// peerFillRatio is the LogFill of a second node relative to that of the receiving one.
	peerFillRatio float64
	// loggedCounts has the accepted spans of each past second.
	loggedCounts []int
	refusalCount int
	maxFill      float64
}

func newLogCluster(t *testing.T) *logCluster {
	meter, state := newTestMeter()
	state.Settings = model.Settings{Window: 30 * time.Second, Lookback: 5 * time.Minute}
	state.ServiceLimits = map[string]*quota.Limit{}
	return &logCluster{t: t, meter: meter, peerFillRatio: 1}
}

// runFor queues spanRate spans a second, and delivers up to maxRequestRate requests a second.
func (c *logCluster) runFor(secondCount, spanRate int, maxRequestRate float64) {
	const steadyRate, logSeconds = 32, 330
	state, requestCredit := c.meter.view.GetState(), 0.0
	for range secondCount {
		endTime := pcommon.NewTimestampFromTime(time.Now().Add(c.clockOffset))
		span := testSpan{service: "batch", trace: uint64(endTime), endTime: endTime}
		c.queue = append(c.queue, slices.Repeat([]testSpan{span}, spanRate))
		recordSpans(c.t, c.meter, repeatSpan(steadyRate, "steady", 1+len(c.loggedCounts))...)
		loggedCount := steadyRate
		c.directCount += c.directRate
		for c.directCount > 0 && recordSpans(c.t, c.meter, slices.Repeat([]testSpan{span}, c.directRate)...).HasOthers {
			loggedCount, c.directCount = loggedCount+c.directRate, c.directCount-c.directRate
		}
		for requestCredit += min(maxRequestRate, float64(len(c.queue))); requestCredit >= 1; requestCredit-- {
			if !recordSpans(c.t, c.meter, c.queue[0]...).HasOthers {
				requestCredit, c.refusalCount = 0, c.refusalCount+1
				break
			}
			loggedCount += len(c.queue[0])
			c.queue = c.queue[1:]
		}
		time.Sleep(time.Second)
		c.loggedCounts = append(c.loggedCounts, loggedCount)
		report, now := takeReport(c.meter), c.meter.view.GetTime()
		for _, count := range c.loggedCounts[max(len(c.loggedCounts)-logSeconds, 0):] {
			report.LogFill += 0.4 * float64(count) / (steadyRate * logSeconds)
		}
		c.maxFill = max(c.maxFill, report.LogFill)
		sum := quota.Report{Services: map[string]*quota.Usage{}}
		sum.Add(&report)
		sum.Add(&quota.Report{LogFill: report.LogFill * c.peerFillRatio})
		state.ServiceHistory = c.policy.UpdateLimits(quota.Input{
			Time: now, Cursor: now, Settings: state.Settings, Retention: time.Hour, Report: &sum,
			Snapshot: state.ServiceHistory,
		}, state.ServiceLimits)
	}
}

func TestBacklogAfterAnOutageStartsNoAutomaticLimit(t *testing.T) {
	for _, test := range []struct {
		spanRate, outageSeconds int
		drainRate               float64
		hasNewLeader            bool
	}{
		{16, 120, 20, false}, {16, 120, 1000, false}, {16, 120, 20, true}, {16, 300, 10, false},
		{1, 3600, 200, false}, // Nodes do not report so small a service, so it has no baseline.
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newLogCluster(t)
			cluster.runFor(600, test.spanRate, 1)
			if cluster.runFor(test.outageSeconds, test.spanRate, 0); test.hasNewLeader {
				cluster.policy = quota.Policy{}
			}
			cluster.runFor(90, test.spanRate, test.drainRate)
			require.Empty(t, cluster.queue)
			require.Less(t, cluster.maxFill, 1.0)
			require.Zero(t, cluster.refusalCount, "%+v", test)
		})
	}
}

func TestFloodIsLimitedBeforeItFillsTheLogs(t *testing.T) {
	for name, test := range map[string]struct {
		clockOffset             time.Duration
		outageSeconds, spanRate int
		maxRequestRate          float64
	}{
		"timely":          {spanRate: 160, maxRequestRate: 1},
		"slow clock":      {clockOffset: -time.Hour, spanRate: 160, maxRequestRate: 1},
		"growing queue":   {spanRate: 320, maxRequestRate: 0.25},
		"after a backlog": {outageSeconds: 300, spanRate: 160, maxRequestRate: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newLogCluster(t)
			cluster.clockOffset = test.clockOffset
			cluster.runFor(1800, 16, 1)
			cluster.runFor(test.outageSeconds, 16, 0)
			cluster.runFor(90, 16, 20)
			cluster.runFor(3600, test.spanRate, test.maxRequestRate)
			require.Less(t, cluster.maxFill, 0.9, name)
			require.Positive(t, cluster.refusalCount, name)
			require.NotContains(t, cluster.meter.view.GetState().ServiceLimits, "steady", name)
		})
	}
}

func TestBacklogLeavesLogSpaceForTheUsualTraffic(t *testing.T) {
	for name, test := range map[string]struct {
		outageSeconds            int
		peerFillRatio, drainRate float64
	}{"growing logs": {300, 1, 10}, "uneven logs": {600, 0.5, 40}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newLogCluster(t)
				cluster.peerFillRatio = test.peerFillRatio
				cluster.runFor(1800, 32, 1)
				cluster.runFor(test.outageSeconds, 32, 0)
				cluster.runFor(330, 32, test.drainRate)
				require.Less(t, cluster.maxFill, 1.0)
			})
		})
	}
}

func TestBacklogThatExceedsTheLogsArrivesInBursts(t *testing.T) {
	for _, test := range []struct {
		spanRate, directRate, outageSeconds int
		drainRate                           float64
		hasNewLeaders                       bool
	}{
		{spanRate: 16, outageSeconds: 1800, drainRate: 20},
		{spanRate: 16, outageSeconds: 1800, drainRate: 100},
		{spanRate: 16, outageSeconds: 1800, drainRate: 20, hasNewLeaders: true},
		{spanRate: 8, directRate: 8, outageSeconds: 3000, drainRate: 40},
		{spanRate: 24, outageSeconds: 1200, drainRate: 40},
		{spanRate: 32, outageSeconds: 300, drainRate: 10},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newLogCluster(t)
				cluster.directRate = test.directRate
				cluster.runFor(600, test.spanRate, 1)
				cluster.runFor(test.outageSeconds, test.spanRate, 0)
				for minute := 0; len(cluster.queue) > 0; minute++ {
					require.Less(t, minute, 120)
					if cluster.runFor(60, test.spanRate, test.drainRate); test.hasNewLeaders && minute%3 == 1 {
						cluster.policy = quota.Policy{}
					}
				}
				cluster.runFor(400, test.spanRate, test.drainRate)
				require.Zero(t, cluster.directCount+len(cluster.queue))
				require.Less(t, cluster.maxFill, 1.0)
				require.Empty(t, cluster.meter.view.GetState().ServiceLimits)
			})
		})
	}
}
