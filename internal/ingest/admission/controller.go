// Package admission decides which requests an overloaded node accepts.
//
// All nodes start to accept at the start of each slice of cluster time, and each stops once it has a slice of work. A
// node is therefore never idle while it refuses, and the spans that a trace sends within a moment are mostly accepted
// or refused together, whichever nodes they go to (journal/admission-slices.md).
package admission

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
)

const (
	// samplesPerSlice is the number of answer rates from which the node's capacity is estimated.
	samplesPerSlice = 5
	sampleInterval  = slicePeriod / samplesPerSlice
	// overloadDuration is how long a node counts as overloaded after a refusal.
	overloadDuration = 5 * slicePeriod
	// maxQueueDelay is below the OpenTelemetry Collector's default timeout of 5 s.
	maxQueueDelay = 4 * time.Second

	// A queue is full at a fill of 1. Below refillLevel it accepts at any time, which matters if memory bounds it.
	refillLevel = 0.25
	// A starved client is admitted up to starvedLevel.
	starvedLevel = 1.25
	// A client is starved after starvationTime in which it has had only refusals, and at least starvationCount.
	starvationTime  = 5 * time.Second
	starvationCount = 3
	// pauseCount consecutive refusals exceed what one exporter's new requests get in a slice.
	pauseCount = 12
)

var (
	errMemoryFull = errors.New("the node is overloaded: its memory for requests is in use")
	errQueueDelay = errors.New("the node is overloaded: requests wait too long to be scanned and saved")
	errPaced      = errors.New("the cluster is overloaded: it accepts spans only as fast as it decides their traces")
)

// Load describes the requests that have arrived at a node.
type Load struct {
	// QueueDelay is the time for which the oldest request has waited for its scan and its commit.
	QueueDelay time.Duration
	// PendingCount counts the unanswered requests, and AnsweredCount the others since the process started.
	PendingCount, AnsweredCount int64
	// SpanCount counts the spans of the answered requests.
	SpanCount int64
	// MemoryUsage is 1 if there is no memory for further requests.
	MemoryUsage float64
	// MaxSpanRate is metadata.State.MaxSpanRate.
	MaxSpanRate float64
}

// Client is the state of one connection, which the Controller protects. The zero value is ready.
type Client struct {
	refusedSince model.Time
	refusalCount int
}

// Controller bounds the request queue of one node. It is safe for concurrent use, and does nothing while no requests
// arrive.
type Controller struct {
	getLoad func() Load
	getTime func() model.Time

	mutex sync.Mutex
	// slice is the start of the current slice. closure is the reason for which it accepts no more requests, or nil.
	slice         model.Time
	closure       error
	admittedCount int64
	// arrivedCount counts the requests that had arrived before the slice.
	arrivedCount int64
	lastRefusal  model.Time
	// blockedSlice is the slice of the last CountRefusal.
	blockedSlice model.Time

	// sampled is the load at sampledAt, and answerRates has the latest requests per second first.
	sampled         Load
	sampledAt       model.Time
	answerRates     [samplesPerSlice]float64
	spansPerRequest float64
}

// New returns a Controller. getTime returns cluster time.
func New(getLoad func() Load, getTime func() model.Time) *Controller {
	return &Controller{getLoad: getLoad, getTime: getTime}
}

// RegisterMetrics must not precede the time from which getLoad works.
func (c *Controller) RegisterMetrics(registerer prometheus.Registerer) {
	metric.NewFactory(registerer, "flowdedup_admission_").AddGauge("queue_delay_seconds",
		"Time that a request waits for its scan and its commit.", func() float64 { return c.getLoad().QueueDelay.Seconds() })
}

// AdmitRequest returns the reason for which a request of client is refused, or nil.
func (c *Controller) AdmitRequest(client *Client) error {
	load := c.getLoad()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	c.takeSample(now, load)
	if slice := now.Truncate(slicePeriod); slice != c.slice {
		c.slice, c.closure, c.admittedCount, c.arrivedCount = slice, nil, 0, load.PendingCount+load.AnsweredCount
	}
	queueFill := c.predictWait(now, load).Seconds() / slicePeriod.Seconds()
	fill := max(queueFill, load.MemoryUsage)
	switch {
	case load.MaxSpanRate > 0 && float64(c.admittedCount)*c.spansPerRequest >= load.MaxSpanRate*slicePeriod.Seconds():
		c.closure = errPaced
	case load.MemoryUsage >= 1:
		c.closure = errMemoryFull
	case queueFill >= 1 || load.QueueDelay >= maxQueueDelay:
		c.closure = errQueueDelay
	case fill < refillLevel:
		c.closure = nil
	}
	isStarved := client.refusalCount >= starvationCount && now.Sub(client.refusedSince) >= starvationTime
	if c.closure == nil || isStarved && fill < starvedLevel && load.QueueDelay < maxQueueDelay {
		*client = Client{}
		c.admittedCount++
		return nil
	}
	client.addRefusal(now)
	c.lastRefusal = now
	return c.closure
}

// CountRefusal follows a refusal whose cause is not the queue, and lets GetReadPause bound its retries too.
func (c *Controller) CountRefusal(client *Client) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	client.addRefusal(now)
	c.blockedSlice = now.Truncate(slicePeriod)
}

func (c *Client) addRefusal(now model.Time) {
	if c.refusalCount++; c.refusalCount == 1 {
		c.refusedSince = now
	}
}

func (c *Controller) takeSample(now model.Time, load Load) {
	elapsed := now.Sub(c.sampledAt)
	if elapsed < sampleInterval {
		return
	}
	answeredCount := float64(load.AnsweredCount - c.sampled.AnsweredCount)
	copy(c.answerRates[1:], c.answerRates[:])
	if c.answerRates[0] = answeredCount / elapsed.Seconds(); load.SpanCount > c.sampled.SpanCount && answeredCount > 0 {
		c.spansPerRequest = float64(load.SpanCount-c.sampled.SpanCount) / answeredCount
	}
	c.sampled, c.sampledAt = load, now
}

// predictWait returns the wait of a new request. While requests arrive N times faster than they are answered, that is N
// times the wait of the oldest one.
func (c *Controller) predictWait(now model.Time, load Load) time.Duration {
	var rate float64
	switch {
	case now.Sub(c.lastRefusal) < overloadDuration:
		for _, sample := range c.answerRates {
			rate += sample / samplesPerSlice
		}
	case load.QueueDelay >= 2*sampleInterval:
		// The node has had a queue for a whole sample. A mean would include the time before, or a short stall.
		rate = slices.Max(c.answerRates[:])
	default:
		return load.QueueDelay
	}
	// The requests of this slice count before their bodies arrive, or a burst of headers would all be admitted.
	pendingCount := max(load.PendingCount, c.arrivedCount+c.admittedCount-load.AnsweredCount)
	return time.Duration(float64(pendingCount) / max(rate, 1) * float64(time.Second))
}

// GetReadPause returns a time for which a client that keeps being refused need not be read. That bounds the cost of
// its retries. The pause ends before the next slice, so that its requests do not displace those of that slice.
func (c *Controller) GetReadPause(client *Client) time.Duration {
	load := c.getLoad()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	slice := now.Truncate(slicePeriod)
	pause := slice.Add(slicePeriod).Sub(now)
	switch {
	case client.refusalCount < pauseCount:
		return 0
	case slice == c.blockedSlice:
	case slice != c.slice || c.closure == nil:
		return 0
	case !errors.Is(c.closure, errPaced):
		pause = min(pause, c.predictWait(now, load))
	}
	return max(pause-sampleInterval/2, 0)
}

// IsOverloaded reports whether AdmitRequest has refused a request within overloadDuration.
func (c *Controller) IsOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getTime().Sub(c.lastRefusal) < overloadDuration
}
