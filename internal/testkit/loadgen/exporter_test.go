package loadgen

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExporterBoundsItsSendersAndItsQueue(t *testing.T) {
	for exporter, senderCount := range map[string]int{ExporterSDK: 1, ExporterCollector: 10} {
		synctest.Test(t, func(t *testing.T) {
			resumeTime := time.Now().Add(4 * time.Second)
			var earlyCount atomic.Int64
			config := newTestConfig(func(ctx context.Context, connection int, body []byte) Response {
				if time.Now().Before(resumeTime) {
					earlyCount.Add(1)
				}
				time.Sleep(time.Until(resumeTime))
				return acknowledgeRequest(ctx, connection, body)
			})
			config.Exporter, config.Hosts = exporter, 3
			summary := runGenerator(t, config).GetSummary()
			require.EqualValues(t, config.Hosts*senderCount, earlyCount.Load())
			require.Equal(t, exporter == ExporterSDK, summary.DroppedSpans > 0)
		})
	}
}

func TestTimeoutOfAnSDKIncludesItsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(func(ctx context.Context, _ int, _ []byte) Response {
			if SleepContext(ctx, 6*time.Second) != nil {
				return Response{Outcome: OutcomeUnknown}
			}
			return Response{Outcome: OutcomeRefused, RetryDelay: time.Second}
		})
		config.Exporter = ExporterSDK
		attempts := runGenerator(t, config).GetSummary().Attempts
		require.Positive(t, attempts.Refused)
		require.Equal(t, attempts.Refused, attempts.Unknown)
	})
}
