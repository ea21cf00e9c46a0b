package upstream

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

const (
	// An attempt's arrival time is at most maxArrivalDelay, and at most half a window, after its start.
	maxArrivalDelay = 4 * time.Second
	// attemptTimeout exceeds maxArrivalDelay plus the time after which a node gives up a commit.
	attemptTimeout = 13 * time.Second

	// clockDriftDivisor bounds the rate at which cluster time can fall behind the agent's clock.
	clockDriftDivisor = 100

	// The time between unrequested probes is up to idleProbeInterval. Until the node's state is settled, it doubles from
	// firstProbeInterval to maxProbeInterval.
	idleProbeInterval = 2 * time.Minute
	// returnProbeInterval replaces it for a primary outside the zone of the agent.
	returnProbeInterval = 30 * time.Second
	firstProbeInterval  = time.Second
	maxProbeInterval    = 12 * time.Second
	// A requested probe follows the previous one after minProbeInterval, or overloadProbeInterval on an overloaded node.
	minProbeInterval      = 100 * time.Millisecond
	overloadProbeInterval = 2 * time.Second
	probeTimeout          = 5 * time.Second
	// credentialsInterval is the least time between two probes that read the credentials.
	credentialsInterval = time.Minute

	// A node is silent once its probe has been pending for silentTickCount ticks after another node has responded.
	// A tick is a request's slow duration over silenceTickDivisor. Those that this process misses in a pause do not count.
	silenceTickDivisor = 6
	silentTickCount    = 4

	// avoidanceDuration is how long requests prefer the other connection after it has served one in place of this one.
	avoidanceDuration = 30 * time.Second
)

var (
	errSilent     = errors.New("the node is silent while another responds")
	errEnded      = errors.New("the node has ended the connection")
	errSuperseded = errors.New("the agent has moved to another node")
)

// connection is a Session with what is known of its node.
type connection struct {
	pool       *Pool
	target     target
	session    Session
	createdAt  time.Time
	maxAge     time.Duration
	needsProbe notify.Signal
	// cancel ends monitor, which closes the session.
	cancel context.CancelFunc
	// Only probe uses these two.
	credentialsCheckedAt time.Time
	hasOldCredentials    bool

	// The other fields require Pool.mutex. topology is the latest probe's answer, which arrived at probedAt.
	topology              agentapi.Topology
	probedAt, respondedAt time.Time
	minRoundTrip          time.Duration
	avoidedUntil          time.Time
	attemptCount          int
	hasAcknowledged       bool
	// The node's clock had reached clockTime at clockReadAt.
	clockTime   model.Time
	clockReadAt time.Time
	// needsMove is true once the node has asked this agent to leave. The next probe then sets isLeaving, so that the slot
	// chooses from a current topology. isExpired is likewise set by a probe after maxAge or with hasOldCredentials.
	needsMove, isLeaving, isExpired bool
	// isRetired is true once the connection has left its slot. It closes with its last attempt.
	isRetired bool
	// isEndedByNode is true if it has left because the node's process closed it, which a restart does.
	isEndedByNode bool
}

// connect calls install, under mutex, once candidate has answered a probe. It closes the connection if that fails.
// dialContext and timeout bound only the call.
func (p *Pool) connect(
	ctx, dialContext context.Context, candidate target, timeout time.Duration, install func(*connection) error,
) error {
	dialContext, cancelDial := context.WithTimeout(dialContext, timeout)
	defer cancelDial()
	session, err := p.config.Dial(dialContext, candidate.Address, candidate.serverName)
	if err != nil {
		return err
	}
	connectionContext, cancel := context.WithCancel(ctx)
	c := &connection{
		pool: p, target: candidate, session: session, createdAt: time.Now(), needsProbe: notify.NewSignal(),
		maxAge: addJitter(maxConnectionAge), credentialsCheckedAt: time.Now(), cancel: cancel,
		minRoundTrip: math.MaxInt64,
	}
	err = c.probe(dialContext, timeout)
	p.mutex.Lock()
	p.dialCount++
	if err == nil {
		err = install(c)
	}
	p.mutex.Unlock()
	if err != nil {
		cancel()
		session.Close()
		return err
	}
	p.tasks.Go(func() {
		c.monitor(connectionContext)
		p.returnAfterRestart(ctx, c)
	})
	return nil
}

// isAvoided, isUsable and hasSpareCapacity require Pool.mutex.
func (c *connection) isAvoided() bool { return time.Now().Before(c.avoidedUntil) }

func (c *connection) isUsable() bool { return c.topology.IsAvailable && !c.isAvoided() }

func (c *connection) hasSpareCapacity() bool {
	return c.topology.IsAvailable && !c.topology.IsOverloaded
}

// excludesTarget reports whether a new connection to candidate would lead to the node that the agent leaves. It
// requires Pool.mutex.
func (c *connection) excludesTarget(candidate target) bool {
	return candidate.Address == c.target.Address && (c.isAvoided() || c.isLeaving && c.target.isLearned)
}

// export makes the attempt for which the connection was acquired.
func (c *connection) export(ctx context.Context, payload Payload) Result {
	arrivalDeadline, timeout := c.getAttemptLimits()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result := c.session.Export(ctx, payload, arrivalDeadline)
	c.pool.attempts.WithLabelValues(outcomeNames[result.Outcome]).Inc()
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if result.Outcome == Acknowledged {
		c.applyAcknowledgement(result)
	}
	if result.Outcome == Acknowledged || result.RetryDelay > 0 {
		c.respondedAt = time.Now()
	}
	c.attemptCount--
	c.pool.attemptCount++
	if c.isRetired && c.attemptCount == 0 {
		c.cancel()
	}
	return result
}

// applyAcknowledgement requires Pool.mutex. The chance to leave grows with the time since the previous response, so it
// is the same for a busy and a quiet agent.
func (c *connection) applyAcknowledgement(result Result) {
	c.pool.acceptedAt, c.hasAcknowledged = max(c.pool.acceptedAt, result.Arrival), true
	if result.Arrival > c.estimateClock() {
		c.clockTime, c.clockReadAt = result.Arrival, time.Now()
	}
	if !c.topology.IsAvailable {
		c.needsProbe.NotifyOne()
	}
	if rand.Float64() < result.LeaveRate*min(time.Since(c.respondedAt), maxProbeInterval).Seconds() {
		c.needsMove = true
		c.needsProbe.NotifyOne()
	}
}

// estimateClock is never ahead of the node's clock, and needs no wall clock. It requires Pool.mutex.
func (c *connection) estimateClock() model.Time {
	elapsed := time.Since(c.clockReadAt)
	return c.clockTime.Add(elapsed - elapsed/clockDriftDivisor)
}

// getArrivalDelay leaves a twentieth for steps of the node's clock. It requires Pool.mutex.
func (c *connection) getArrivalDelay() time.Duration {
	delay := min(maxArrivalDelay, c.topology.Window/2)
	return delay - delay/20
}

func (c *connection) getAttemptLimits() (arrivalDeadline model.Time, timeout time.Duration) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.topology.Window == 0 {
		return 0, version5AttemptTimeout
	}
	return c.estimateClock().Add(c.getArrivalDelay()), attemptTimeout
}

func (c *connection) checkSpareCapacity() bool {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	return c.hasSpareCapacity()
}

// avoid makes requests prefer the other connection, and the slot look for another node.
func (c *connection) avoid() {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.avoidLocked()
}

func (c *connection) avoidLocked() {
	c.avoidedUntil = time.Now().Add(avoidanceDuration)
	c.pool.promoteStandby()
	c.pool.changed.NotifyAll()
}

// retire empties the connection's slot, and lets its attempts finish.
func (c *connection) retire(cause error) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.retireLocked(cause)
	c.pool.promoteStandby()
}

func (c *connection) retireLocked(cause error) {
	for index, occupant := range c.pool.connections {
		if occupant == c {
			c.pool.connections[index], c.pool.lastError = nil, cause
			c.pool.config.Logger.Debug("left a node", "address", c.target.Address, "cause", cause)
			c.pool.recordConnectionEnd(c)
			c.isEndedByNode = errors.Is(cause, errEnded) || status.Code(cause) == codes.Unavailable
			if errors.Is(cause, errEnded) && c.topology.IsAvailable && c.attemptCount == 0 {
				// An idle agent's last probe can be minutes old.
				c.pool.acceptedAt = max(c.pool.acceptedAt, c.estimateClock())
			}
			if c.pool.findConnection() == nil && !errors.Is(cause, errSuperseded) {
				c.pool.lastTarget = c.target
				c.pool.disconnected.NotifyAll()
			}
		}
	}
	c.isRetired = true
	if c.attemptCount == 0 {
		c.cancel()
	}
	c.pool.changed.NotifyAll()
}
