package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"flowdedup/internal/platform/host"
)

const (
	pauseCheckInterval = time.Second
	// minPause is the default timeout of the OpenTelemetry Collector.
	minPause = 5 * time.Second
	// staleInputTime covers reading and refusing the input of a pause.
	staleInputTime       = 2 * time.Second
	minResumedRetryDelay = 500 * time.Millisecond
	maxResumedRetryDelay = 2 * time.Second
)

// ResumedError refuses a request after a pause.
type ResumedError struct {
	// RetryDelay is random, because the other nodes would otherwise get all of the waiting requests at once.
	RetryDelay time.Duration
}

func (e ResumedError) Error() string {
	return fmt.Sprintf("the node was paused, and the request may have timed out: retry in %s", e.RetryDelay)
}

// PauseDetector refuses the requests that waited in socket buffers while the process was paused. Their clients have
// sent them to other nodes, so they would arrive a second time, as late spans. The zero value is ready for use.
type PauseDetector struct {
	mutex                sync.Mutex
	checkedAt, resumedAt time.Time
}

// Run keeps the time between requests from counting as a pause, until ctx ends.
func (d *PauseDetector) Run(ctx context.Context) error {
	for host.Sleep(ctx, pauseCheckInterval) == nil {
		_ = d.CheckRequest()
	}
	return nil
}

// CheckRequest fails for staleInputTime after a pause. It is safe for concurrent use.
func (d *PauseDetector) CheckRequest() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.checkedAt.IsZero() && now.Sub(d.checkedAt) >= minPause {
		d.resumedAt = now
	}
	if d.checkedAt = now; now.Sub(d.resumedAt) < staleInputTime {
		jitter := rand.N(maxResumedRetryDelay - minResumedRetryDelay).Truncate(time.Millisecond)
		return ResumedError{RetryDelay: minResumedRetryDelay + jitter}
	}
	return nil
}
