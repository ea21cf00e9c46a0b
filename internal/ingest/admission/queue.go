// Package admission decides when a node reads a request, and which requests an overloaded node refuses.
//
// A request that the node has no time for waits at its headers, which slows its client down and costs less than a
// refusal and a retry. If waiting does not suffice, all nodes empty their queues at the end of each slice of cluster
// time. They then serve the requests of the same moments, so that traces stay whole (journal/admission-queue.md).
package admission

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

const (
	// A request waits for at most a slice, and for at most timeoutShare of its client's timeout.
	timeoutShare = 0.7
	tickInterval = 100 * time.Millisecond
	// overloadDuration is how long a node counts as overloaded after the last sign of it.
	overloadDuration = 3 * slicePeriod
)

var (
	errOverloaded = errors.New("the node is overloaded: it had no time or memory for the request")
	errPaced      = errors.New("the cluster is overloaded: it accepts spans only as fast as it decides their traces")
)

// Client is the state of one connection, which the Queue protects. The zero value is a new connection.
type Client struct {
	// position, unless zero, is that of a refused request, and goes to the next one.
	position model.Time
	isKnown  bool
}

// takePosition returns the position of a request that arrives at now. A new connection may replace a refused one.
func (c *Client) takePosition(now model.Time) (position model.Time) {
	switch position = now; {
	case c.position != 0:
		position = c.position
	case !c.isKnown:
		position = now.Add(-slicePeriod)
	}
	*c = Client{isKnown: true}
	return position
}

type ticketState uint8

const (
	ended ticketState = iota
	waiting
	admitted
)

// Ticket is one request. The caller sets its exported fields before Queue.AddTicket.
type Ticket struct {
	Client *Client
	// Timeout is the client's, or zero if that is unknown.
	Timeout time.Duration
	Waiter  Waiter

	state                       ticketState
	position, arrival, deadline model.Time
}

// Waiter is told the decision on a request that has waited.
type Waiter interface {
	// EndWait gets nil or the reason for the refusal. It must neither block nor call the Queue.
	EndWait(refusal error)
}

// Queue has the waiting requests of one node. It is safe for concurrent use, and does nothing while none waits.
type Queue struct {
	getLoad    func() Load
	getTime    func() model.Time
	hasStarted notify.Signal

	mutex  sync.Mutex
	window window
	// tickets is in order of position. Those that have ended are removed by the next tick.
	tickets []*Ticket
	// firstWait and lastWait are the times at which a request had to wait since the window got a limit.
	firstWait, lastWait       model.Time
	lastRefusal, lastOverload model.Time
	lastTick                  model.Time
	// admittedCount belongs to the current slice.
	admittedCount          int
	hasAnswered, isStopped bool
}

// NewQueue returns a Queue, whose Run the caller must call. getTime returns cluster time.
func NewQueue(getLoad func() Load, getTime func() model.Time, registerer prometheus.Registerer) *Queue {
	q := &Queue{getLoad: getLoad, getTime: getTime, hasStarted: notify.NewSignal()}
	factory := metric.NewFactory(registerer, "flowdedup_admission_")
	factory.AddGauge("overloaded", "1 while this node keeps delaying requests, or lacks the time or memory for some.",
		func() float64 { return metric.ConvertBool(q.IsOverloaded()) })
	factory.AddGauge("queue_delay_seconds",
		"Time that a request waits for its admission, its scan and its commit.", func() float64 {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			return (q.getLongestWait(getTime()) + getLoad().Delay).Seconds()
		})
	return q
}

// AddTicket admits a request, refuses it with an error, or lets it wait. EndTicket must follow.
func (q *Queue) AddTicket(ticket *Ticket) (isWaiting bool, err error) {
	load := q.getLoad()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.admitTickets(load)
	if load.Refusal != nil {
		return false, load.Refusal
	}
	if q.window.hasRoom() {
		q.admitTicket(ticket)
		return false, nil
	} else if q.isStopped {
		return false, errOverloaded
	}
	now, maxWait := q.getTime(), slicePeriod
	if ticket.Timeout > 0 {
		maxWait = min(maxWait, time.Duration(timeoutShare*float64(ticket.Timeout)))
	}
	ticket.state, ticket.position = waiting, ticket.Client.takePosition(now)
	ticket.arrival, ticket.deadline = now, now.Add(maxWait)
	index := len(q.tickets)
	if ticket.position < now {
		index = sort.Search(index, func(index int) bool { return q.tickets[index].position > ticket.position })
	}
	q.tickets = slices.Insert(q.tickets, index, ticket)
	if q.lastWait = now; q.firstWait == 0 {
		q.firstWait = now
	} else if now.Sub(q.firstWait) > slicePeriod {
		q.lastOverload = now
	}
	return true, nil
}

// EndTicket withdraws a waiting request or ends an admitted one. isAnswered is false if its body did not arrive.
func (q *Queue) EndTicket(ticket *Ticket, isAnswered bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch ticket.state {
	case waiting:
		// A request that is invalid or cancelled before its deadline is no sign of overload.
		ticket.state = ended
		if now := q.getTime(); now >= ticket.deadline {
			q.endWithoutAdmission(ticket, now)
		}
	case admitted:
		q.window.endRequest(isAnswered, len(q.tickets) > 0)
		if ticket.state, q.hasAnswered = ended, q.hasAnswered || isAnswered; len(q.tickets) > 0 {
			q.admitTickets(q.getLoad())
		}
	case ended:
	}
}

// admitTickets fills the window from the front of the queue.
func (q *Queue) admitTickets(load Load) {
	hasLimit := q.window.size > 0
	q.window.setLoad(load)
	if !hasLimit && q.window.size > 0 {
		q.lastWait = q.getTime()
		q.hasStarted.NotifyOne()
	}
	for load.Refusal == nil && len(q.tickets) > 0 && q.window.hasRoom() {
		ticket := q.tickets[0]
		if q.tickets[0], q.tickets = nil, q.tickets[1:]; ticket.state == waiting {
			q.admitTicket(ticket)
			ticket.Waiter.EndWait(nil)
		}
	}
}

func (q *Queue) admitTicket(ticket *Ticket) {
	ticket.state, *ticket.Client = admitted, Client{isKnown: true}
	q.window.requestCount++
	q.admittedCount++
}

func (q *Queue) endWithoutAdmission(ticket *Ticket, now model.Time) {
	if client := ticket.Client; client.position == 0 || ticket.position < client.position {
		client.position = ticket.position
	}
	ticket.state, q.lastRefusal, q.lastOverload = ended, now, now
}

// Run refuses the requests that have waited too long, until ctx ends. From then on no request waits.
func (q *Queue) Run(ctx context.Context) error {
	for notify.Wait(ctx, q.hasStarted) == nil {
		for hasLimit := true; hasLimit && host.Sleep(ctx, tickInterval) == nil; {
			hasLimit = q.runTick()
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStopped = true
	q.refuseTickets(q.getTime(), Load{Refusal: errOverloaded})
	return nil
}

// runTick reports whether the window still has a limit.
func (q *Queue) runTick() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasAnswered && len(q.tickets) > 0 {
		q.window.skipStalledUploads()
	}
	now := q.getTime()
	load := q.getLoad()
	q.refuseTickets(now, load)
	q.admitTickets(load)
	if q.lastTick, q.hasAnswered = now, false; len(q.tickets) == 0 && now.Sub(q.lastWait) > maxDelay {
		q.window.size, q.firstWait = 0, 0
	}
	return q.window.size > 0
}

func (q *Queue) refuseTickets(now model.Time, load Load) {
	endsSlice := false
	if now.Truncate(slicePeriod) > q.lastTick {
		// A burst is not refused before its deadline, and neither is a queue that the next slice can finish.
		endsSlice = now.Sub(q.lastRefusal) < overloadDuration && len(q.tickets) > q.admittedCount
		q.admittedCount = 0
	}
	reason := errOverloaded
	if load.Refusal != nil {
		reason = load.Refusal
	} else if load.MaxSpanRate > 0 {
		reason = errPaced
	}
	q.tickets = slices.DeleteFunc(q.tickets, func(ticket *Ticket) bool {
		if ticket.state == waiting && (endsSlice || load.Refusal != nil || now >= ticket.deadline) {
			q.endWithoutAdmission(ticket, now)
			ticket.Waiter.EndWait(reason)
		}
		return ticket.state != waiting
	})
}

func (q *Queue) getLongestWait(now model.Time) (wait time.Duration) {
	for _, ticket := range q.tickets {
		wait = max(wait, now.Sub(ticket.arrival))
	}
	return wait
}

// RecordOverload follows a refusal for overload that the Queue has not made.
func (q *Queue) RecordOverload() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastOverload = q.getTime()
}

// IsOverloaded reports whether the node has recently refused a request for overload, or had waiting ones for a slice.
func (q *Queue) IsOverloaded() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getTime().Sub(q.lastOverload) < overloadDuration
}
