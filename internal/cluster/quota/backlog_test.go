package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// deliverBacklog queues the usual traffic of "checkout" for outage, and then delivers it at up to 50 times that rate.
// Its client retries a tenth of a second's traffic while it is refused. It reports whether the service was limited.
func (c *testCluster) deliverBacklog(t *testing.T, usual Usage, outage time.Duration) (wasLimited bool) {
	c.services["checkout"] = &usual
	c.runFor(time.Hour)
	delete(c.services, "checkout")
	c.runFor(outage)
	for queuedSeconds, deadline := outage.Seconds(), c.now.Add(20*outage); queuedSeconds > 0; {
		require.Less(t, c.now, deadline, "%.0f s of the backlog remain", queuedSeconds)
		offered, limit := new(Usage), c.limits["checkout"]
		if limit == nil || c.now.Sub(limit.Since) < c.limitDelay {
			offered.Add(&usual, min(queuedSeconds, 50))
			queuedSeconds -= 50
		} else {
			offered.Add(&usual, 0.1)
			offered[RetriedSpans], offered[NewStoredBytes], wasLimited = offered[Spans], 0, true
		}
		c.services["checkout"] = offered
		require.Less(t, c.runFor(time.Second), 1.0)
		require.Subset(t, []string{"checkout"}, c.listLimited())
	}
	return wasLimited
}

func TestLargeBacklogArrivesWholeAndRefusesNoOtherService(t *testing.T) {
	for name, test := range map[string]struct {
		usual          Usage
		outage         time.Duration
		areLinksBehind bool
	}{
		"memory":        {Usage{Spans: 40_000, Bytes: 40_000}, time.Hour, false},
		"one trace ID":  {Usage{Spans: 4000, Bytes: 4000, RepeatedSpans: 4000}, time.Hour, false},
		"links":         {Usage{Spans: 8000, Bytes: 8000, HubLinks: 8000}, time.Hour, false},
		"new flows":     {Usage{Spans: 8000, Bytes: 8000, NovelSpans: 8000, NovelTraces: 8000}, time.Hour, false},
		"lagging links": {Usage{Spans: 8000, Bytes: 8000, HubLinks: 8000}, time.Hour, true},
		"short logs":    {Usage{Spans: 8000, Bytes: 1.6e6, HubLinks: 20_000}, time.Hour, false},
		"store's pace": {
			Usage{Spans: 100, Bytes: 10_000, NovelBytes: 0.9 * testPace, NewStoredBytes: 0.9 * testPace}, 24 * time.Hour, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, limitDelay := range []time.Duration{0, 2 * time.Second} {
				cluster := newTestCluster()
				cluster.areLinksBehind, cluster.limitDelay = test.areLinksBehind, limitDelay
				require.True(t, cluster.deliverBacklog(t, test.usual, test.outage))
			}
		})
	}
}

func TestBacklogThatFitsIsNotLimited(t *testing.T) {
	require.False(t, newTestCluster().deliverBacklog(t, Usage{Spans: 8000, Bytes: 800_000}, 10*time.Minute))
}

func TestNewLeaderEndsTheBacklogLimitOfFormatVersion5(t *testing.T) {
	cluster := newTestCluster()
	cluster.limits["checkout"] = &Limit{Mode: Automatic, Resource: LogSpace, Cause: "backlog", Threshold: 0.7}
	cluster.runFor(time.Second)
	require.Empty(t, cluster.limits)
}
