// Package admission decides which requests an overloaded node accepts.
//
// A Controller admits as many requests as keep the node's queue at a target, so the node is never idle while it
// refuses. Refusing some requests of a trace tears it into a new shape, which must be stored. A Ranker therefore keeps
// the set of admitted clients stable, so that the same shapes recur (journal/overload.md).
package admission

import (
	"errors"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/metric"
)

const (
	// overloadDuration is how long a node counts as overloaded after a refusal.
	overloadDuration   = 10 * time.Second
	heavyOverloadShare = 0.6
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
	// MemoryUsage is 1 if there is no memory for further requests.
	MemoryUsage float64
}

// Controller bounds the request queue of one node. It is safe for concurrent use, and does nothing while no requests
// arrive.
type Controller struct {
	getLoad func() Load

	mutex         sync.Mutex
	estimator     waitEstimator
	limiter       shareLimiter
	answeredCount int64
	lastRefusal   time.Time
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
	isOverloaded := now.Sub(c.lastRefusal) < overloadDuration
	pressure := getPressure(c.estimator.estimateWait(now, load, isOverloaded), load.MemoryUsage)
	// A stall says nothing about the node's capacity, and must not prolong the refusals.
	if pressure < 1 || load.AnsweredCount != c.answeredCount {
		c.answeredCount = load.AnsweredCount
		if share := c.limiter.updateShare(now, min(pressure, 1)); rank < share && pressure < 1 {
			return nil
		}
	}
	if !isOverloaded {
		c.limiter.startLimiting()
	}
	if c.lastRefusal = now; load.MemoryUsage > targetMemoryUsage {
		return errMemoryFull
	}
	return errQueueDelay
}

// IsOverloaded reports whether AdmitRequest has refused a request within overloadDuration.
func (c *Controller) IsOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastRefusal) < overloadDuration
}

// IsHeavilyOverloaded reports whether the admitted share has settled below heavyOverloadShare. A burst or a stall
// does not cause that.
func (c *Controller) IsHeavilyOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limiter.integral < math.Log(heavyOverloadShare)
}
