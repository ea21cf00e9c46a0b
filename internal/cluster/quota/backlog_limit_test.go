package quota

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

// deliverBacklog lets "checkout" queue its usual traffic for outage, and then deliver it at up to 50 times that rate.
// It returns an error if a limit rejects those spans.
func (c *testCluster) deliverBacklog(t *testing.T, usual Usage, outage time.Duration) error {
	c.services["checkout"] = &usual
	c.runFor(time.Hour)
	delete(c.services, "checkout")
	c.runFor(outage)
	for queuedSeconds, deadline := outage.Seconds(), c.now.Add(outage); queuedSeconds > 0; {
		require.Less(t, c.now, deadline)
		delivered, limit := new(Usage), c.limits["checkout"]
		if queuedSeconds++; limit == nil {
			delivered.Add(&usual, min(queuedSeconds, 50))
			delivered[DelaySeconds] = delivered[Spans] * queuedSeconds
			queuedSeconds -= 50
		} else if !limit.IsForBacklog() {
			return errors.New(limit.GetReason())
		}
		c.services["checkout"] = delivered
		require.Less(t, c.runFor(time.Second), 1.0)
	}
	return nil
}

func TestBacklogThatExceedsTheMemoryIsNotDiscarded(t *testing.T) {
	require.NoError(t, newTestCluster().deliverBacklog(t, Usage{Spans: 40_000, Bytes: 40_000}, time.Hour))
}

// The retries of a Backlog limit would block the other services in the flood's queue.
func TestFloodOfANewServiceWithASlowClockIsNoBacklog(t *testing.T) {
	cluster := newTestCluster()
	cluster.runFor(time.Hour)
	cluster.services["flood"] = &Usage{Spans: 100_000, Bytes: 10e6, DelaySeconds: 100_000 * time.Hour.Seconds()}
	require.Less(t, cluster.runFor(3*time.Minute), 1.0)
	require.Equal(t, SpanRate, cluster.limits["flood"].Cause)
}

func TestBacklogThatExceedsTheStoringTimeIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 8000, Bytes: 8000, HubLinks: 8000}
	knownissues.ExpectFailure(t, newTestCluster().deliverBacklog(t, usual, time.Hour))
}

// The service alone stays below the store's pace, so its backlog fits in the store.
func TestBacklogThatExceedsTheStoresPaceIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 100, Bytes: 10_000, NovelBytes: 0.9 * testPace, NewStoredBytes: 0.9 * testPace}
	err := newTestCluster().deliverBacklog(t, usual, 24*time.Hour)
	if err != nil {
		require.ErrorContains(t, err, string(StoreSpace))
	}
	knownissues.ExpectFailure(t, err)
}
