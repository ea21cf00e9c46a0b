package loadgen

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestConfig(send SenderFunc) Config {
	return Config{
		Endpoints: []string{"a:1", "b:1", "c:1"}, Rate: 2000, Duration: 3 * time.Second, Flows: 10, BatchSize: 32,
		Window: time.Second, Sender: send,
	}
}

func runGenerator(t *testing.T, config Config) *Generator {
	generator, err := New(config)
	require.NoError(t, err)
	require.NoError(t, generator.Run(t.Context()))
	return generator
}

func acknowledgeRequest(context.Context, int, []byte) Response {
	return Response{Outcome: OutcomeAcknowledged, ArrivalMs: time.Now().UnixMilli()}
}

func TestSlowServerDoesNotReduceTheSendRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumeTime := time.Now().Add(5 * time.Second)
		var earlyCount atomic.Int64
		summary := runGenerator(t, newTestConfig(func(ctx context.Context, connection int, body []byte) Response {
			if time.Now().Before(resumeTime) {
				earlyCount.Add(1)
			}
			time.Sleep(time.Until(resumeTime))
			return acknowledgeRequest(ctx, connection, body)
		})).GetSummary()
		require.Equal(t, summary.AcknowledgedRequests, earlyCount.Load())
		require.InEpsilon(t, 5000, summary.Latency.MaxMs, 0.02)
		require.InEpsilon(t, 3500, summary.Latency.P50Ms, 0.1)
	})
}

func TestClosedLoopSendsAtTheRateOfTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(func(ctx context.Context, connection int, body []byte) Response {
			time.Sleep(100 * time.Millisecond)
			return acknowledgeRequest(ctx, connection, body)
		})
		config.Concurrency, config.Duration = 2, 30*time.Second
		summary := runGenerator(t, config).GetSummary()
		require.InEpsilon(t, 30, summary.ElapsedSeconds, 0.02)
		require.InEpsilon(t, 600, summary.AcknowledgedRequests, 0.02)
		require.Zero(t, summary.DroppedSpans)
	})
}

func TestRetryGoesToAnotherEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator := runGenerator(t, newTestConfig(func(ctx context.Context, connection int, body []byte) Response {
			if connection%3 == 0 {
				return Response{Outcome: OutcomeUnknown, Err: errors.New("connection reset")}
			}
			return acknowledgeRequest(ctx, connection, body)
		}))
		summary, retryCount := generator.GetSummary(), int64(0)
		for sequence := range generator.GetHistory().GetRequestCount() {
			deliveries := generator.GetHistory().AppendDeliveries(nil, sequence)
			require.True(t, deliveries[0].IsAcknowledged)
			require.LessOrEqual(t, len(deliveries), 2)
			retryCount += int64(len(deliveries) - 1)
		}
		require.Positive(t, retryCount)
		require.Equal(t, AttemptCounts{Unknown: retryCount}, summary.Endpoints[0].Attempts)
		require.Equal(t, "connection reset", summary.Endpoints[0].LastError)
	})
}

func TestAcknowledgementNamesTheFirstEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(func(ctx context.Context, connection int, body []byte) Response {
			if connection%3 == 1 {
				return Response{Outcome: OutcomeNotSent}
			}
			return acknowledgeRequest(ctx, connection, body)
		})
		var retryCount atomic.Int64
		config.OnAcknowledgement = func(acknowledgement Acknowledgement) {
			if acknowledgement.EndpointIndex == 1 && acknowledgement.Latency > 0 {
				retryCount.Add(1)
			}
		}
		failureCount := runGenerator(t, config).GetSummary().Attempts.NotSent
		require.Positive(t, failureCount)
		require.Equal(t, failureCount, retryCount.Load())
	})
}

func TestQueueIsBoundedWhileTheServerRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := runGenerator(t, newTestConfig(acknowledgeRequest)).GetSummary().AcknowledgedSpans
		config := newTestConfig(func(context.Context, int, []byte) Response {
			return Response{Outcome: OutcomeRefused, RetryDelay: time.Second}
		})
		maxQueuedSpans := 0
		config.MaxQueuedSpans = 500
		config.OnSample = func(sample Sample) { maxQueuedSpans = max(maxQueuedSpans, sample.QueuedSpans) }
		require.Equal(t, expected, runGenerator(t, config).GetSummary().DroppedSpans)
		require.InDelta(t, 500-16, maxQueuedSpans, 16)
	})
}

func TestIsolatedHostNeitherChangesItsConnectionNorFillsOtherQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(func(ctx context.Context, connection int, body []byte) Response {
			if connection == 0 {
				return Response{Outcome: OutcomeRefused, RetryDelay: time.Second}
			}
			return acknowledgeRequest(ctx, connection, body)
		})
		config.IsolateHosts, config.Hosts, config.MaxQueuedSpans = true, 3, 500
		generator, expected := runGenerator(t, config), 0
		for request := range generator.GetWorkload().IterateRequests() {
			if request.Host == 0 {
				expected += request.SpanCount
			}
		}
		require.Greater(t, expected, config.MaxQueuedSpans)
		require.EqualValues(t, expected, generator.GetSummary().DroppedSpans)
	})
}

func TestDuplicatesCountOnlyAsAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(acknowledgeRequest)
		config.DuplicateFraction = 1
		summary := runGenerator(t, config).GetSummary()
		require.Equal(t, 2*summary.AcknowledgedRequests, summary.Attempts.Acknowledged)
	})
}

func TestRejectionEndsTheRun(t *testing.T) {
	config := newTestConfig(func(context.Context, int, []byte) Response {
		return Response{Outcome: OutcomeRejected, Err: errors.New("invalid token")}
	})
	config.Duration = 0
	generator, err := New(config)
	require.NoError(t, err)
	require.ErrorContains(t, generator.Run(t.Context()), "invalid token")
}
