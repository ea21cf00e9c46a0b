package quota

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"
)

// testBacklog is the usual traffic that "checkout" queues for outage, and then delivers at up to 50 times that rate.
type testBacklog struct {
	usual  Usage
	outage time.Duration
	// hasConstantDelay models many agents that each deliver a whole queue in turn.
	hasConstantDelay bool
	// limitDelay is the time until the nodes apply a limit.
	limitDelay time.Duration
}

// deliverBacklog returns an error if a limit rejects spans of backlog.
func (c *testCluster) deliverBacklog(t *testing.T, backlog testBacklog) error {
	c.services["checkout"] = &backlog.usual
	c.runFor(time.Hour)
	delete(c.services, "checkout")
	c.runFor(backlog.outage)
	for queuedSeconds, deadline := backlog.outage.Seconds(), c.now.Add(backlog.outage); queuedSeconds > 0; {
		require.Less(t, c.now, deadline)
		delivered, limit := new(Usage), c.limits["checkout"]
		if limit != nil && !limit.IsForBacklog() {
			return errors.New(limit.GetReason())
		}
		if queuedSeconds++; limit == nil || c.now.Sub(limit.Since) < backlog.limitDelay {
			delivered.Add(&backlog.usual, min(queuedSeconds, 50))
			if delivered[DelaySeconds] = delivered[Spans] * queuedSeconds; backlog.hasConstantDelay {
				delivered[DelaySeconds] = delivered[Spans] * backlog.outage.Seconds() / 2
			}
			queuedSeconds -= 50
		}
		c.services["checkout"] = delivered
		require.Less(t, c.runFor(time.Second), 1.0)
	}
	return nil
}

// checkBacklog is deliverBacklog, and requires that an error contains expectedReason.
func (c *testCluster) checkBacklog(t *testing.T, backlog testBacklog, expectedReason string) error {
	err := c.deliverBacklog(t, backlog)
	if err != nil {
		require.ErrorContains(t, err, expectedReason)
	}
	return err
}

func TestBacklogThatExceedsTheMemoryIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 40_000, Bytes: 40_000}
	require.NoError(t, newTestCluster().deliverBacklog(t, testBacklog{usual: usual, outage: time.Hour}))
}

func TestBacklogWithAConstantDelayIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 40_000, Bytes: 40_000}
	backlog := testBacklog{usual: usual, outage: time.Hour, hasConstantDelay: true}
	err := newTestCluster().checkBacklog(t, backlog, string(SpanRate))
	knownissues.ExpectFailure(t, err)
}

// The first queue drains for 20 minutes. Then an agent reconnects whose outage began after the first limit.
func TestBacklogOfAnOutageThatBeginsDuringAnotherBacklogIsNotDiscarded(t *testing.T) {
	var state deferral
	cluster := newTestCluster()
	input := Input{Time: cluster.now, Settings: model.Settings{Window: 30 * time.Second, Lookback: 5 * time.Minute}}
	for _, delaySeconds := range []float64{600, 450, 300, 150} {
		input.Time = input.Time.Add(5 * time.Minute)
		require.False(t, state.recordStart(input, delaySeconds))
	}
	var failure error
	if input.Time = input.Time.Add(5 * time.Minute); state.recordStart(input, 1000) {
		failure = errors.New("the delay of the second queue counts as growth of the first")
	}
	knownissues.ExpectFailure(t, failure)
}

// The delay of a flood stops growing when the agent's queue is full.
func TestFloodThatFillsItsQueueBeforeTheFirstLimitCountsAsGrowing(t *testing.T) {
	var state deferral
	cluster := newTestCluster()
	input := Input{Time: cluster.now, Settings: model.Settings{Window: 30 * time.Second, Lookback: 5 * time.Minute}}
	for seconds := 0.0; seconds <= 2100; seconds += 300 {
		input.Time = input.Time.Add(5 * time.Minute)
		require.Equal(t, seconds > 1800, state.recordStart(input, min(600+0.8*seconds, 1800)), seconds)
	}
}

// The usual traffic is a fifth of MaxOneTraceRate.
func TestBacklogOfOneTraceIDIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 4000, Bytes: 4000, RepeatedSpans: 4000}
	err := newTestCluster().checkBacklog(t, testBacklog{usual: usual, outage: time.Hour}, string(ConstantTraceID))
	knownissues.ExpectFailure(t, err)
}

// The retries of a Backlog limit would block the other services in the flood's queue.
func TestFloodOfANewServiceWithASlowClockIsNoBacklog(t *testing.T) {
	cluster := newTestCluster()
	cluster.runFor(time.Hour)
	cluster.services["flood"] = &Usage{Spans: 100_000, Bytes: 10e6, DelaySeconds: 100_000 * time.Hour.Seconds()}
	require.Less(t, cluster.runFor(3*time.Minute), 1.0)
	require.Equal(t, SpanRate, cluster.limits["flood"].Cause)
}

func TestFloodWithASlowClockAndAVaryingDelayIsNoBacklog(t *testing.T) {
	cluster := newTestCluster()
	cluster.runFor(time.Hour)
	for second := 0; cluster.limits["flood"] == nil; second++ {
		require.Less(t, second, 600)
		// The flood's queue adds half a second of delay in each second.
		delaySeconds := time.Hour.Seconds() + float64(second)/2
		cluster.services["flood"] = &Usage{Spans: 100_000, Bytes: 10e6, DelaySeconds: 100_000 * delaySeconds}
		cluster.runFor(time.Second)
	}
	var failure error
	if cluster.limits["flood"].IsForBacklog() {
		failure = errors.New("the flood has a retryable limit, which blocks the other services in its queue")
	}
	knownissues.ExpectFailure(t, failure)
}

func TestBacklogThatExceedsTheStoringTimeIsNotDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		usual          Usage
		areLinksBehind bool
	}{
		"links":         {usual: Usage{Spans: 8000, Bytes: 8000, HubLinks: 8000}},
		"new flows":     {usual: Usage{Spans: 8000, Bytes: 8000, NovelSpans: 8000, NovelTraces: 8000}},
		"lagging links": {usual: Usage{Spans: 8000, Bytes: 8000, HubLinks: 2000}, areLinksBehind: true},
		"short logs":    {usual: Usage{Spans: 8000, Bytes: 1.6e6, HubLinks: 20_000}},
	} {
		for _, limitDelay := range []time.Duration{0, 2 * time.Second} {
			cluster, maxRate := newTestCluster(), 12.0*storingRatePerCore
			if cluster.areLinksBehind = test.areLinksBehind; test.areLinksBehind {
				maxRate /= behindDivisor
			}
			backlog := testBacklog{usual: test.usual, outage: time.Hour, limitDelay: limitDelay}
			require.NoError(t, cluster.deliverBacklog(t, backlog), name)
			// The service may owe maxStoringBacklog, and what arrives until a limit applies.
			maxOwed := maxRate*maxStoringBacklog.Seconds() +
				50*(test.usual[HubLinks]+test.usual[NovelTraces])*(limitDelay+time.Second).Seconds()
			owed := 0.0
			for _, accepted := range cluster.accepted {
				owed = max(owed+accepted[HubLinks]+accepted[NovelTraces]-maxRate, 0)
				require.LessOrEqual(t, owed, maxOwed, name)
			}
			cluster.services["checkout"] = &test.usual
			cluster.runFor(7 * time.Minute)
			require.Empty(t, cluster.limits, name)
		}
	}
}

// The usual traffic takes two thirds of the storing time that a service has while links lag.
func TestBacklogOfAServiceNearTheStoringLimitIsNotDiscarded(t *testing.T) {
	cluster := newTestCluster()
	cluster.areLinksBehind = true
	usual := Usage{Spans: 8000, Bytes: 8000, HubLinks: 8000}
	err := cluster.checkBacklog(t, testBacklog{usual: usual, outage: time.Hour}, string(StoringTime))
	knownissues.ExpectFailure(t, err)
}

func TestFloodOfLinksIsNoBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		flood Usage
		// delaySeconds is the first delay of the spans, and delayChange its change in each second.
		delaySeconds, delayChange float64
	}{
		"timely":                  {flood: Usage{Spans: 400_000, HubLinks: 400_000}},
		"slow clock":              {Usage{Spans: 400_000, HubLinks: 400_000}, 3600, 0},
		"growing queue":           {Usage{Spans: 400_000, HubLinks: 400_000}, 0, 0.9},
		"more links in a backlog": {Usage{Spans: 80_000, HubLinks: 2_000_000}, 3600, -9},
	} {
		cluster := newTestCluster()
		cluster.runFor(time.Hour)
		for second := 0.0; cluster.limits["checkout"] == nil; second++ {
			require.Less(t, second, 10.0, name)
			test.flood[DelaySeconds] = test.flood[Spans] * (test.delaySeconds + second*test.delayChange)
			cluster.services["checkout"] = &test.flood
			cluster.runFor(time.Second)
		}
		require.Equal(t, HubOfLinks, cluster.limits["checkout"].Cause, name)
	}
}

func TestTimelyFloodOfLinksReplacesTheLimitOfABacklog(t *testing.T) {
	for _, flood := range []Usage{{Spans: 400_000, HubLinks: 400_000}, {Spans: 8000, HubLinks: 400_000}} {
		cluster := newTestCluster()
		cluster.runFor(time.Hour)
		for delaySeconds := 3600.0; cluster.limits["checkout"] == nil; delaySeconds -= 49 {
			require.Positive(t, delaySeconds)
			cluster.services["checkout"] = &Usage{Spans: 400_000, HubLinks: 400_000, DelaySeconds: 400_000 * delaySeconds}
			cluster.runFor(time.Second)
		}
		require.True(t, cluster.limits["checkout"].IsForBacklog())
		cluster.services["checkout"] = &flood
		cluster.runFor(10 * time.Second)
		require.Equal(t, HubOfLinks, cluster.limits["checkout"].Cause)
	}
}

// The service alone stays below the store's pace.
func TestBacklogThatExceedsTheStoresPaceIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 100, Bytes: 10_000, NovelBytes: 0.9 * testPace, NewStoredBytes: 0.9 * testPace}
	err := newTestCluster().checkBacklog(t, testBacklog{usual: usual, outage: 24 * time.Hour}, string(StoreSpace))
	knownissues.ExpectFailure(t, err)
}
