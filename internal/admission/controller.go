// Package admission decides which requests an overloaded node accepts.
//
// A node that accepts more than it can process queues the excess in the Go scheduler or in its own queues. Heartbeats,
// replication and assembly wait for the same CPU and disk, so the Controller keeps both delays near a
// target (journal/overload.md).
package admission

import (
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/metric"
)

const (
	// Nothing is refused until a delay has exceeded maxDelay, so a burst or a failover only queues requests.
	maxDelay = 2 * time.Second
	// A commit or a heartbeat waits for the scheduler several times, so this target is far below their timeouts.
	// It is above the delay that background work causes by itself, which would otherwise prolong the refusals.
	targetSchedulerDelay = 100 * time.Millisecond
	// targetQueueDelay leaves a full group of requests waiting for each commit of a slow disk.
	targetQueueDelay = 400 * time.Millisecond

	// overloadDuration is how long a node counts as overloaded, and its limiter stays active, after a refusal.
	overloadDuration = 10 * time.Second
)

var (
	errSchedulerDelay = errors.New("the node is overloaded: requests wait too long for a CPU")
	errMemoryFull     = errors.New("the node is overloaded: its memory for requests is in use")
	errQueueDelay     = errors.New("the node is overloaded: requests wait too long to be scanned and saved")
)

// Controller is safe for concurrent use. It does nothing while no requests arrive.
type Controller struct {
	getQueueDelay     func() time.Duration
	isMemoryFull      func() bool
	getSchedulerDelay func() time.Duration

	mutex       sync.Mutex
	limiter     delayLimiter
	lastRefusal time.Time
}

// New returns a Controller. getQueueDelay returns the time that a request waits for its scan and its commit.
// isMemoryFull reports whether those queues are at their size limit, which counts like a delay above maxDelay.
func New(
	getQueueDelay, getSchedulerDelay func() time.Duration, isMemoryFull func() bool, registerer prometheus.Registerer,
) *Controller {
	c := &Controller{getQueueDelay: getQueueDelay, getSchedulerDelay: getSchedulerDelay, isMemoryFull: isMemoryFull}
	factory := metric.NewFactory(registerer, "flowdedup_admission_")
	factory.AddGauge("scheduler_delay_seconds", "Time that a runnable goroutine waits for a CPU.",
		func() float64 { return getSchedulerDelay().Seconds() })
	factory.AddGauge("queue_delay_seconds", "Time that a request waits for its scan and its commit.",
		func() float64 { return getQueueDelay().Seconds() })
	return c
}

// AdmitRequest returns the reason for which a request with the given Ranker rank is refused, or nil.
func (c *Controller) AdmitRequest(rank float64) error {
	queueDelay, isMemoryFull := c.getQueueDelay(), c.isMemoryFull()
	if isMemoryFull {
		queueDelay = max(queueDelay, maxDelay)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	schedulerDelay := c.getSchedulerDelay()
	isFull := isMemoryFull || max(schedulerDelay, queueDelay) > maxDelay
	if isFull {
		c.limiter.startLimiting(now)
	} else if now.Sub(c.lastRefusal) >= overloadDuration {
		c.limiter = delayLimiter{}
	}
	schedulerRatio := schedulerDelay.Seconds() / targetSchedulerDelay.Seconds()
	queueRatio := queueDelay.Seconds() / targetQueueDelay.Seconds()
	if share := c.limiter.updateShare(now, max(schedulerRatio, queueRatio)); rank < share && !isFull {
		return nil
	}
	switch c.lastRefusal = now; {
	case isMemoryFull:
		return errMemoryFull
	case schedulerRatio > queueRatio:
		return errSchedulerDelay
	default:
		return errQueueDelay
	}
}

// IsOverloaded reports whether AdmitRequest has refused a request within overloadDuration.
func (c *Controller) IsOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastRefusal) < overloadDuration
}
