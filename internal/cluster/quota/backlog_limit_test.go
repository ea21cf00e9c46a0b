package quota

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

// testBacklog is the usual traffic that "checkout" queues for outage, and then delivers at up to 50 times that rate.
type testBacklog struct {
	usual  Usage
	outage time.Duration
	// hasConstantDelay models many agents that each deliver a whole queue in turn.
	hasConstantDelay bool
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
		if queuedSeconds++; limit == nil {
			delivered.Add(&backlog.usual, min(queuedSeconds, 50))
			if delivered[DelaySeconds] = delivered[Spans] * queuedSeconds; backlog.hasConstantDelay {
				delivered[DelaySeconds] = delivered[Spans] * backlog.outage.Seconds() / 2
			}
			queuedSeconds -= 50
		} else if !limit.IsForBacklog() {
			return errors.New(limit.GetReason())
		}
		c.services["checkout"] = delivered
		require.Less(t, c.runFor(time.Second), 1.0)
	}
	return nil
}

// checkBacklog is deliverBacklog, and requires that an error contains expectedReason.
func checkBacklog(t *testing.T, backlog testBacklog, expectedReason string) error {
	err := newTestCluster().deliverBacklog(t, backlog)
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
	err := checkBacklog(t, testBacklog{usual: usual, outage: time.Hour, hasConstantDelay: true}, string(SpanRate))
	knownissues.ExpectFailure(t, err)
}

// The usual traffic is a fifth of maxOneTraceRate.
func TestBacklogOfOneTraceIDIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 4000, Bytes: 4000, RepeatedSpans: 4000}
	err := checkBacklog(t, testBacklog{usual: usual, outage: time.Hour}, string(ConstantTraceID))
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

func TestBacklogThatExceedsTheStoringTimeIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 8000, Bytes: 8000, HubLinks: 8000}
	knownissues.ExpectFailure(t, newTestCluster().deliverBacklog(t, testBacklog{usual: usual, outage: time.Hour}))
}

// The service alone stays below the store's pace, so its backlog fits in the store.
func TestBacklogThatExceedsTheStoresPaceIsNotDiscarded(t *testing.T) {
	usual := Usage{Spans: 100, Bytes: 10_000, NovelBytes: 0.9 * testPace, NewStoredBytes: 0.9 * testPace}
	err := checkBacklog(t, testBacklog{usual: usual, outage: 24 * time.Hour}, string(StoreSpace))
	knownissues.ExpectFailure(t, err)
}
