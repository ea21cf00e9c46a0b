package stream_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/priority"
)

type idleScheduler struct{}

func (idleScheduler) GetLoad() priority.SchedulerLoad {
	return priority.SchedulerLoad{HasIdleProcessor: true}
}

func (idleScheduler) WaitForNetworkPoll() {}

func TestCopiesAreRestoredPromptlyWhileCommitsAreLate(t *testing.T) {
	const requestCount, requestSize, timeout = 32, 1 << 20, 6 * time.Second
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		value := make([]byte, requestSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		c.appendCopies(requestCount, func(span ptrace.Span) { span.Attributes().PutEmptyBytes("value").FromRaw(value) })
		restoreCopy := func(areCommitsLate bool) error {
			c.follower.gate = priority.NewGateWithSchedulers(1, idleScheduler{}, idleScheduler{})
			c.replaceDisk(c.follower)
			for startTime := time.Now(); time.Since(startTime) < timeout; time.Sleep(time.Second) {
				if areCommitsLate {
					c.follower.gate.ReportDelayedCommit()
				}
			}
			if size := c.follower.service.GetStatus().StoredBytes; size < requestCount*requestSize {
				return fmt.Errorf("%d of %d bytes are restored after %s", size, requestCount*requestSize, timeout)
			}
			return nil
		}
		require.NoError(t, restoreCopy(false))
		require.NoError(t, restoreCopy(true))
	})
}
