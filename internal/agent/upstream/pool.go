package upstream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// Each request adds repeatShare to the repeat budget, and each repeat of a slow request takes 1. The requests that
// are pending on a node when the agent leaves it may overdraw the budget by maxRepeatDebt.
const (
	repeatShare         = 0.03
	initialRepeatBudget = 3
	maxRepeatBudget     = 16
	maxRepeatDebt       = 64
)

// The indexes of Pool.connections.
const (
	primarySlot = iota
	standbySlot
	slotCount
)

var slotNames = [slotCount]string{"primary", "standby"}

var outcomeNames = [...]string{
	Acknowledged: "acknowledged", Refused: "refused", Limited: "limited", Rejected: "rejected", Unconfirmed: "unconfirmed",
	Postponed: "postponed",
}

// Config configures a Pool.
type Config struct {
	// Endpoints has the "host:port" addresses from which the Pool learns the others.
	Endpoints []string
	Zone      string
	Dial      Dialer
	// Resolver, unless nil, expands the name of an endpoint to its addresses.
	Resolver host.Resolver
	// EncodeFrame returns the frame of the concatenation of requests that have frames, or nil.
	EncodeFrame func(request []byte) *frame.Frame
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Pool keeps an agent's connections and sends requests over them. It is safe for concurrent use.
type Pool struct {
	config         Config
	tasks          sync.WaitGroup
	attempts       *prometheus.CounterVec
	mergedRequests prometheus.Counter
	copyCount      atomic.Int64
	merger         merger

	// mutex also guards the mutable fields of every connection.
	mutex sync.Mutex
	// An element of connections is nil while its slot is empty.
	connections [slotCount]*connection
	// chosen is the latest primary that is not a promoted standby. It may be retired.
	chosen *connection
	// incarnation is that of the nodes in connections and in learned.
	incarnation incarnation
	// acceptedAt is the latest cluster time at which it has accepted spans, and formerTime that of its predecessor.
	acceptedAt, formerTime model.Time
	// learned has the nodes of the latest topology.
	learned  []target
	failures map[targetKey]failure
	// backoff is nil unless the nodes refuse. search is the history of the dials that have reached such nodes.
	backoff *refusalBackoff
	search  failure
	// suspectZone is that of the node that has last failed, at suspectedAt.
	suspectZone string
	suspectedAt time.Time
	// standbyReplacedAt is the time at which replaceUnresponsiveStandby has last acted.
	standbyReplacedAt time.Time
	// disconnected follows each loss of the last connection, which was to lastTarget.
	disconnected notify.Broadcast
	lastTarget   target
	// changed follows each change of a slot or of a connection's state.
	changed                              notify.Broadcast
	lastError                            error
	latency                              recentLatency
	repeatBudget                         float64
	attemptCount, repeatCount, dialCount int64
}

// NewPool returns a Pool. It connects once Run is called.
func NewPool(config Config) *Pool {
	factory := metric.NewFactory(config.Metrics, "flowdedup_agent_")
	p := &Pool{
		config: config, failures: map[targetKey]failure{},
		repeatBudget: initialRepeatBudget, lastError: errors.New("the first connection is being made"),
		attempts:       factory.NewCounterVector("attempts_total", "Requests sent to nodes, by outcome.", "outcome"),
		mergedRequests: factory.NewCounter("merged_requests_total", "Requests that shared a call with others."),
		merger:         merger{interval: 4 * maxMergeInterval},
	}
	factory.AddCounter("repeats_total", "Slow requests that were also sent to a second node.", nil,
		func() float64 { return float64(p.GetStatus().RepeatCount) })
	factory.AddGaugeVector("connection", "1 for each connection to a node.",
		[]string{"role", "address", "node", "zone"}, p.visitConnections)
	return p
}

func (p *Pool) visitConnections(emit func(value float64, labelValues ...string)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, c := range p.connections {
		if c != nil {
			emit(1, slotNames[index], c.target.Address, string(c.topology.Self.ID), c.topology.Self.Zone)
		}
	}
}

// Run keeps the slots filled until ctx ends, and then closes every connection.
func (p *Pool) Run(ctx context.Context) {
	for index := range slotCount {
		s := &slot{pool: p, index: index}
		s.warnings.Interval = warningInterval
		p.tasks.Go(func() { s.run(ctx) })
	}
	p.tasks.Wait()
}

// Status describes a Pool.
type Status struct {
	Zone string
	// Primary is zero without a connection.
	Primary         agentapi.Node
	ConnectionCount int
	// DialCount counts the dials that have succeeded.
	DialCount int64
	// AttemptCount counts the finished attempts.
	AttemptCount int64
	// RepeatCount counts the attempts that began while another was pending.
	RepeatCount int64
	// CopyCount counts the attempts that may have been saved, apart from one for each request.
	CopyCount int64
}

// GetStatus returns the current Status.
func (p *Pool) GetStatus() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := Status{
		Zone: p.config.Zone, DialCount: p.dialCount,
		AttemptCount: p.attemptCount, RepeatCount: p.repeatCount, CopyCount: p.copyCount.Load(),
	}
	if c := p.findConnection(); c != nil {
		status.Primary = c.topology.Self
	}
	for _, c := range p.connections {
		if c != nil {
			status.ConnectionCount++
		}
	}
	return status
}

// CheckReadiness returns nil while a connected node accepts spans.
func (p *Pool) CheckReadiness() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.connections {
		if c != nil && c.topology.IsAvailable {
			return nil
		}
	}
	if p.findConnection() != nil {
		return errors.New("the connected nodes refuse spans or drain")
	}
	return p.describeDisconnection()
}

// describeDisconnection requires mutex.
func (p *Pool) describeDisconnection() error {
	return fmt.Errorf("the agent has no connection to a node: %w", p.lastError)
}

// findConnection returns the best connection other than excluded, or nil. It requires mutex.
func (p *Pool) findConnection(excluded ...*connection) (best *connection) {
	for _, c := range p.connections {
		if c != nil && !slices.Contains(excluded, c) && (best == nil || !best.isUsable() && c.isUsable()) {
			best = c
		}
	}
	return best
}

// promoteStandby exchanges the slots if only the standby is usable. The standbys of a node's agents are spread over the
// other zones, whereas the rest of its zone may lack the capacity for them. It undoes that if the standby refuses too.
// It requires mutex.
func (p *Pool) promoteStandby() {
	best, standby := p.findConnection(), p.connections[standbySlot]
	if standby != nil && (best == standby || standby == p.chosen && !standby.isAvoided() && !best.isUsable()) {
		p.swapSlots()
	}
}

// swapSlots requires mutex.
func (p *Pool) swapSlots() {
	slices.Reverse(p.connections[:])
	p.connections[primarySlot].needsProbe.NotifyOne() // That also updates its probe interval.
	p.changed.NotifyAll()
}

// acquireConnection returns the connection for a request's next attempt. Without one it returns an error, and a
// channel that is closed when there may be one.
func (p *Pool) acquireConnection() (*connection, <-chan struct{}, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.findConnection()
	if c == nil {
		return nil, p.changed.WatchNext(), p.describeDisconnection()
	}
	c.attemptCount++
	return c, nil, nil
}

// acquireAlternative returns a connection that is not in used and whose node has spare capacity, or nil. With isRepeat,
// an attempt on one of used is still pending, and the result is charged to the repeat budget.
func (p *Pool) acquireAlternative(used []*connection, isRepeat bool) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.findConnection(used...)
	if c == nil || !c.hasSpareCapacity() {
		return nil
	}
	if isRepeat {
		isLeaving := used[len(used)-1].isAvoided() && !c.isAvoided()
		if p.repeatBudget < 1 && (!isLeaving || p.repeatBudget < -maxRepeatDebt) {
			return nil
		}
		p.repeatBudget--
		p.repeatCount++
	}
	c.attemptCount++
	return c
}

func (p *Pool) addRepeatBudget(amount float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.repeatBudget = min(p.repeatBudget+amount, maxRepeatBudget)
}

// requestProbes follows a sign that the known state of suspect, which may be retired, or of an alternative is
// out of date. hasRefused means that suspect has answered with a refusal, which may agree with its known state.
func (p *Pool) requestProbes(suspect *connection, hasRefused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !hasRefused || suspect.hasSpareCapacity() {
		suspect.needsProbe.NotifyOne()
	}
	for _, c := range p.connections {
		if c != nil && c != suspect {
			c.needsProbe.NotifyOne()
		}
	}
}

// addJitter returns a random duration from half of a positive duration to all of it.
func addJitter(duration time.Duration) time.Duration { return duration - rand.N(duration)/2 }

// getBackoff doubles first failureCount times, up to limit.
func getBackoff(first time.Duration, failureCount int, limit time.Duration) time.Duration {
	return min(first<<min(failureCount, 16), limit)
}
