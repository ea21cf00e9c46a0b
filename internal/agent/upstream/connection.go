package upstream

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

const (
	// An attempt's arrival time is at most maxArrivalDelay, and at most half a window, after its start.
	maxArrivalDelay = 4 * time.Second
	// attemptTimeout exceeds maxArrivalDelay plus the time after which a node gives up a commit.
	attemptTimeout = 13 * time.Second

	// The time between unrequested probes doubles from firstProbeInterval to maxProbeInterval.
	firstProbeInterval = time.Second
	maxProbeInterval   = 12 * time.Second
	// A requested probe follows the previous one after minProbeInterval, or overloadProbeInterval on an overloaded node.
	minProbeInterval      = 100 * time.Millisecond
	overloadProbeInterval = 2 * time.Second
	probeTimeout          = 5 * time.Second

	// A node is silent once its probe has been pending for silentTickCount ticks after another node has responded.
	// Ticks that this process misses in a pause do not count.
	silenceTick     = 50 * time.Millisecond
	silentTickCount = 4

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

	// The other fields require Pool.mutex. topology is the latest probe's answer, which arrived at probedAt.
	topology              agentapi.Topology
	probedAt, respondedAt time.Time
	minRoundTrip          time.Duration
	avoidedUntil          time.Time
	attemptCount          int
	// isRetired is true once the connection has left its slot. It closes with its last attempt.
	isRetired bool
}

// isAvoided, isUsable and hasSpareCapacity require Pool.mutex.
func (c *connection) isAvoided() bool { return time.Now().Before(c.avoidedUntil) }

func (c *connection) isUsable() bool { return c.topology.IsAvailable && !c.isAvoided() }

func (c *connection) hasSpareCapacity() bool {
	return c.topology.IsAvailable && !c.topology.IsOverloaded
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
	if result.Outcome == Acknowledged || result.RetryDelay > 0 {
		c.respondedAt = time.Now()
	}
	c.attemptCount--
	if c.isRetired && c.attemptCount == 0 {
		c.cancel()
	}
	return result
}

// getAttemptLimits needs no wall clock. The node read its clock before probedAt, so the estimate is never ahead of it,
// apart from a drift for which a twentieth of the delay remains.
func (c *connection) getAttemptLimits() (arrivalDeadline model.Time, timeout time.Duration) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.topology.Window == 0 {
		return 0, version5AttemptTimeout
	}
	delay := min(maxArrivalDelay, c.topology.Window/2)
	return c.topology.Time.Add(time.Since(c.probedAt) + delay - delay/20), attemptTimeout
}

func (c *connection) getState() (minRoundTrip time.Duration, hasSpareCapacity bool) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	return c.minRoundTrip, c.hasSpareCapacity()
}

// avoid makes requests prefer the other connection, and the slot look for another node.
func (c *connection) avoid() {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.avoidedUntil = time.Now().Add(avoidanceDuration)
	c.pool.changed.NotifyAll()
}

// retire empties the connection's slot, and lets its attempts finish.
func (c *connection) retire(cause error) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.retireLocked(cause)
}

func (c *connection) retireLocked(cause error) {
	for index, occupant := range c.pool.connections {
		if occupant == c {
			c.pool.connections[index], c.pool.lastError = nil, cause
			c.pool.config.Logger.Debug("left a node", "address", c.target.Address, "cause", cause)
		}
	}
	c.isRetired = true
	if c.attemptCount == 0 {
		c.cancel()
	}
	c.pool.changed.NotifyAll()
}

// probe updates the state of the node.
func (c *connection) probe(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	topology, err := c.session.Probe(ctx)
	if err != nil {
		return err
	}
	// A learned address can lead elsewhere from this host. A loopback address can even lead to this agent.
	if c.target.isLearned && topology.ClusterID != c.target.clusterID {
		return errors.New("the address does not lead to a node of the cluster that has named it")
	}
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.topology, c.probedAt, c.respondedAt = topology, time.Now(), time.Now()
	c.minRoundTrip = min(c.minRoundTrip, time.Since(start))
	if len(topology.Nodes) > 0 {
		c.pool.learned = listLearnedTargets(topology, c.target.serverName)
	}
	c.pool.changed.NotifyAll()
	return nil
}

// monitor probes the node until it fails or ctx ends. It then closes the session, which fails the pending attempts.
func (c *connection) monitor(ctx context.Context) {
	defer c.session.Close()
	defer c.cancel()
	c.pool.tasks.Go(func() {
		c.session.WaitForEnd(ctx)
		c.retire(errEnded)
	})
	for count := 0; c.waitForProbeTime(ctx, getBackoff(firstProbeInterval, count, maxProbeInterval)); count++ {
		if err := c.probeUnlessSilent(ctx); err != nil && ctx.Err() == nil {
			c.pool.config.Logger.Warn("a node has failed", "address", c.target.Address, "error", err)
			c.avoid()
			c.retire(err)
			return
		}
	}
}

// waitForProbeTime returns false if ctx ends.
func (c *connection) waitForProbeTime(ctx context.Context, interval time.Duration) bool {
	minInterval := minProbeInterval
	if _, hasSpareCapacity := c.getState(); !hasSpareCapacity {
		minInterval = overloadProbeInterval
	}
	timer := time.NewTimer(addJitter(interval))
	defer timer.Stop()
	_ = host.Sleep(ctx, minInterval)
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-c.needsProbe:
	}
	return ctx.Err() == nil
}

// probeUnlessSilent compares the node with the alternative. So neither a slow network nor an overload of the whole
// cluster moves the pending requests, which would add to the load.
func (c *connection) probeUnlessSilent(ctx context.Context) error {
	start, result := time.Now(), make(chan error, 1)
	c.pool.tasks.Go(func() { result <- c.probe(ctx, probeTimeout) })
	minRoundTrip, _ := c.getState()
	ticker := time.NewTicker(silenceTick + minRoundTrip/2)
	defer ticker.Stop()
	for count := 0; count < silentTickCount; {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
		if c.isOnlyAlternativeResponding(start) {
			count++
		}
	}
	return errSilent
}

// isOnlyAlternativeResponding requests a probe of the alternative if that has had none since start.
func (c *connection) isOnlyAlternativeResponding(start time.Time) bool {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	other := c.pool.findConnection(c)
	if other == nil || c.respondedAt.After(start) {
		return false
	}
	if other.probedAt.Before(start) {
		other.needsProbe.NotifyOne()
		return false
	}
	return other.hasSpareCapacity()
}
