package usage

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

const fixedSpanRate = 100

// testAgent queues the requests of a service with a limit of fixedSpanRate, and discards the refused ones unless
// isRetrying.
type testAgent struct {
	t      *testing.T
	meter  *Meter
	policy quota.Policy
	queue  [][]testSpan

	clockOffset   time.Duration
	isRetrying    bool
	acceptedCount int
}

func newTestAgent(t *testing.T) *testAgent {
	meter, state := newTestMeter()
	state.FormatVersion = model.LatestFormatVersion
	state.ServiceLimits = map[string]*quota.Limit{
		"batch": {Mode: quota.Fixed, Since: meter.view.GetTime(), SpansPerSecond: fixedSpanRate, AdmittedShare: 1},
	}
	return &testAgent{t: t, meter: meter}
}

// runFor queues spanRate spans a second in ten requests, and delivers up to maxRequestRate requests a second.
func (a *testAgent) runFor(secondCount, spanRate, maxRequestRate int) {
	runPolicy(a.meter, &a.policy, secondCount, func(int) {
		endTime := pcommon.NewTimestampFromTime(time.Now().Add(a.clockOffset))
		span := testSpan{service: "batch", trace: uint64(endTime), endTime: endTime}
		if spanRate > 0 {
			a.queue = append(a.queue, slices.Repeat([]testSpan{span}, spanRate/10))
		}
		for range min(len(a.queue), maxRequestRate/10) {
			if recordSpans(a.t, a.meter, a.queue[0]...).HasOthers {
				a.acceptedCount += len(a.queue[0])
			} else if a.isRetrying {
				break
			}
			a.queue = a.queue[1:]
		}
	})
}

func TestBacklogOfAServiceBelowItsFixedLimitArrivesAtThatLimit(t *testing.T) {
	for _, drainRate := range []int{20, 100} {
		synctest.Test(t, func(t *testing.T) {
			agent := newTestAgent(t)
			agent.isRetrying = true
			agent.runFor(300, 50, 0)
			agent.runFor(150, 50, drainRate)
			require.InEpsilon(t, 150*fixedSpanRate, agent.acceptedCount, 0.15)
			agent.policy = quota.Policy{} // The leader changes.
			agent.runFor(200, 50, drainRate)
			require.Equal(t, 650*50, agent.acceptedCount)
		})
	}
}

func TestBacklogDoesNotRaiseTheAverageAboveAFixedLimit(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			agent := newTestAgent(t)
			agent.clockOffset = clockOffset
			agent.runFor(100, 300, 0)
			agent.runFor(200, 300, 20)
			require.InEpsilon(t, 200*fixedSpanRate, agent.acceptedCount, 0.1)
		})
	}
}

func TestIdleTimeDoesNotAdmitAFloodAboveAFixedLimit(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, time.Hour, -365 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			agent := newTestAgent(t)
			agent.runFor(100, 10, 0)
			agent.runFor(500, 0, 1000)
			agent.clockOffset, agent.acceptedCount = clockOffset, 0
			agent.runFor(100, 300, 10)
			require.InEpsilon(t, 100*fixedSpanRate, agent.acceptedCount, 0.15)
		})
	}
}

func TestLeaderChangeDoesNotLimitAServiceBelowItsFixedLimit(t *testing.T) {
	const batchSeconds, batchSize, termSeconds = 5, 450, 31
	for _, gapSeconds := range []int{4, 7, 20} {
		synctest.Test(t, func(t *testing.T) {
			agent := newTestAgent(t)
			view := agent.meter.view
			var deliveries quota.Deliveries
			var batch []testSpan
			for second := range 6 * termSeconds {
				time.Sleep(time.Second)
				span := testSpan{service: "batch", trace: 1, endTime: pcommon.NewTimestampFromTime(time.Now())}
				if batch = append(batch, slices.Repeat([]testSpan{span}, batchSize/batchSeconds)...); len(batch) == batchSize {
					require.True(t, recordSpans(t, agent.meter, batch...).HasOthers, "gap of %d s, second %d", gapSeconds, second)
					batch = nil
				}
				report := takeReport(agent.meter)
				deliveries.Add("batch", report.Deliveries["batch"])
				// A new leader collects reports, but runs no step until its predecessor is down.
				if second%termSeconds >= termSeconds-gapSeconds {
					agent.policy = quota.Policy{}
					continue
				}
				report.Deliveries, deliveries = deliveries, nil
				agent.policy.UpdateLimits(quota.Input{
					Time: view.GetTime(), Settings: view.GetState().Settings, Retention: time.Hour, Report: &report,
				}, view.GetState().ServiceLimits)
			}
		})
	}
}

func TestNewFixedLimitAcceptsTheBatchesOfAServiceBelowIt(t *testing.T) {
	const batchTickCount = 50
	for limitSecond := 10; limitSecond < 15; limitSecond++ {
		synctest.Test(t, func(t *testing.T) {
			agent, tick := newTestAgent(t), 0
			limits := agent.meter.view.GetState().ServiceLimits
			limit := limits["batch"]
			clear(limits)
			var batch []testSpan
			sendSpans := func(int) {
				spans := []testSpan{{service: "batch", trace: 1, endTime: pcommon.NewTimestampFromTime(time.Now())}}
				if batch, tick = append(batch, slices.Repeat(spans, 8)...), tick+1; tick%batchTickCount == 0 {
					spans, batch = append(spans, batch...), nil
				}
				require.True(t, recordSpans(t, agent.meter, spans...).HasOthers, "limit at %d s, tick %d", limitSecond, tick)
			}
			runPolicy(agent.meter, &agent.policy, limitSecond, sendSpans)
			limit.Since, limits["batch"] = agent.meter.view.GetTime(), limit
			runPolicy(agent.meter, &agent.policy, 60, sendSpans)
		})
	}
}

func TestOldReportOfAResumedNodeDoesNotAdmitAFloodAboveAFixedLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := newTestAgent(t)
		view := agent.meter.view
		pausedAt := view.GetTime()
		agent.runFor(500, 0, 0)
		agent.runFor(1, 150, 1000)
		agent.policy.UpdateLimits(quota.Input{Time: view.GetTime(), Retention: time.Hour, Report: &quota.Report{
			Deliveries: quota.Deliveries{"batch": {SpanCount: 1, FirstArrival: pausedAt}},
		}}, view.GetState().ServiceLimits)
		agent.runFor(100, 500, 1000)
		require.InEpsilon(t, 100*fixedSpanRate, agent.acceptedCount, 0.15)
	})
}
