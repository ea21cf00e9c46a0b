// Package admission decides which requests an overloaded node or cluster accepts.
//
// Refusing some requests of a trace tears it into a new shape, which must be stored, so refusal itself adds load. An
// overloaded cluster therefore admits every request during a part of each period and none during the rest, which
// DutyCycle decides. Each node queues that burst, within the limits of its Controller (journal/overload.md).
package admission

import (
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/metric"
)

const (
	// The admitted share falls from one to zero between these waits of a new request. The upper one is below the
	// OpenTelemetry Collector's default timeout of 5 s.
	minRefusalWait = 2500 * time.Millisecond
	maxWait        = 3500 * time.Millisecond
	// It also does so between this fraction of the memory for requests and all of it.
	minRefusalMemoryUsage = 0.75

	// overloadDuration is how long a node counts as overloaded after a refusal.
	overloadDuration = 10 * time.Second
)

var (
	errMemoryFull = errors.New("the node is overloaded: its memory for requests is in use")
	errQueueDelay = errors.New("the node is overloaded: requests wait too long to be scanned and saved")
)

// Load describes the admitted requests of a node.
type Load struct {
	// QueueDelay is the time for which the oldest request has waited for its scan and its commit.
	QueueDelay time.Duration
	// SchedulerDelay is the time for which a runnable goroutine waits for a CPU.
	SchedulerDelay time.Duration
	// PendingCount counts the unanswered requests, and AnsweredCount the others since the process started.
	PendingCount, AnsweredCount int64
	// HasWaitingTransfers is true while some pending requests wait at their clients, which QueueDelay omits.
	HasWaitingTransfers bool
	// MemoryUsage is 1 if there is no memory for further requests.
	MemoryUsage float64
}

// Controller bounds the request queue of one node. It is safe for concurrent use, and does nothing while no requests
// arrive.
type Controller struct {
	getLoad func() Load

	mutex       sync.Mutex
	estimator   waitEstimator
	lastRefusal time.Time
}

// New returns a Controller.
func New(getLoad func() Load, registerer prometheus.Registerer) *Controller {
	c := &Controller{getLoad: getLoad}
	factory := metric.NewFactory(registerer, "flowdedup_admission_")
	factory.AddGauge("scheduler_delay_seconds", "Time that a runnable goroutine waits for a CPU.",
		func() float64 { return getLoad().SchedulerDelay.Seconds() })
	factory.AddGauge("queue_delay_seconds", "Time that a request waits for its scan and its commit.",
		func() float64 { return getLoad().QueueDelay.Seconds() })
	return c
}

// AdmitRequest returns the reason for which a request with the given Ranker rank is refused, or nil.
func (c *Controller) AdmitRequest(rank float64) error {
	load := c.getLoad()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	var err error
	switch wait := c.estimator.estimateWait(now, load, now.Sub(c.lastRefusal) < overloadDuration); {
	case rank >= (1-load.MemoryUsage)/(1-minRefusalMemoryUsage):
		err = errMemoryFull
	case rank >= float64(maxWait-wait)/float64(maxWait-minRefusalWait):
		err = errQueueDelay
	default:
		return nil
	}
	c.lastRefusal = now
	return err
}

// IsOverloaded reports whether AdmitRequest has refused a request within overloadDuration.
func (c *Controller) IsOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastRefusal) < overloadDuration
}
