package upstream

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/platform/host"
)

// probe updates the state of the node.
func (c *connection) probe(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	topology, err := c.session.Probe(ctx, c.pool.getFormerTime())
	if err != nil {
		return err
	}
	roundTrip := time.Since(start)
	if time.Since(c.credentialsCheckedAt) >= credentialsInterval {
		c.credentialsCheckedAt, c.hasOldCredentials = time.Now(), c.session.HasOldCredentials()
	}
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if err := c.pool.checkIncarnation(c, getIncarnation(topology)); err != nil {
		return err
	}
	wasAvailable, wasRefusing := c.topology.IsAvailable, !c.probedAt.IsZero() && !c.hasSpareCapacity()
	c.topology, c.probedAt, c.respondedAt = topology, time.Now(), time.Now()
	if wasRefusing && c.hasSpareCapacity() {
		c.pool.recordRecovery()
	} else if wasAvailable && c.knowsOnlyRefusals() {
		c.pool.recordRefusingNode()
	}
	c.clockTime, c.clockReadAt = topology.Time, c.probedAt
	if topology.IsAvailable {
		c.pool.acceptedAt = max(c.pool.acceptedAt, topology.Time)
	}
	c.isLeaving, c.isExpired = c.needsMove, time.Since(c.createdAt) > c.maxAge || c.hasOldCredentials
	c.needsMove = false
	c.minRoundTrip = min(c.minRoundTrip, roundTrip)
	if len(topology.Nodes) > 0 {
		c.pool.learned = listLearnedTargets(topology, c.target.serverName)
	}
	c.pool.promoteStandby()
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
	for count := 0; ; count++ {
		isRequested := c.waitForProbeTime(ctx, c.getProbeInterval(count))
		err := c.probeUnlessSilent(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			c.pool.config.Logger.Warn("a node has failed", "address", c.target.Address, "error", err)
			c.avoid()
			c.retire(err)
			return
		case !isRequested:
			c.returnToZone()
		}
		c.endLikeVersion5Node()
	}
}

// getProbeInterval returns the longest time until the probe that follows probeCount others.
func (c *connection) getProbeInterval(probeCount int) time.Duration {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	// An idle connection loses at most a third of its arrival delay to the clock's drift.
	interval := min(idleProbeInterval, max(c.getArrivalDelay()*clockDriftDivisor/3, firstProbeInterval))
	if c.awaitsReplay() {
		interval = min(interval, leadInterval)
	} else if c.isOutsideZone() {
		interval = min(interval, returnProbeInterval)
	}
	switch isSettled := c.hasSpareCapacity() && c.topology.FrameVersion != 0 && len(c.topology.Nodes) > 1; {
	case c.topology.Window == 0:
		interval = maxProbeInterval
	case isSettled:
		return interval
	}
	return getBackoff(firstProbeInterval, probeCount, min(interval, maxProbeInterval))
}

// isOutsideZone reports whether c is the primary, although the agent's zone has other nodes. It requires Pool.mutex.
func (c *connection) isOutsideZone() bool {
	isInZone := func(node agentapi.Node) bool { return node.Zone == c.pool.config.Zone }
	return c == c.pool.connections[primarySlot] && c.target.isLearned &&
		!isInZone(c.topology.Self) && slices.ContainsFunc(c.topology.Nodes, isInZone)
}

// returnToZone follows an unrequested probe. So the agents of a failed node return to their zone one by one, and only
// while the nodes prefer it.
func (c *connection) returnToZone() {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.isOutsideZone() && c.topology.Nodes[0].Zone == p.config.Zone {
		c.isLeaving = true
		p.changed.NotifyAll()
	}
}

// waitForProbeTime returns after interval, after a request for a probe, or when ctx ends.
func (c *connection) waitForProbeTime(ctx context.Context, interval time.Duration) (isRequested bool) {
	minInterval := minProbeInterval
	if !c.checkSpareCapacity() {
		minInterval = overloadProbeInterval
	}
	timer := time.NewTimer(addJitter(interval))
	defer timer.Stop()
	_ = host.Sleep(ctx, minInterval)
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-c.needsProbe:
		return true
	}
	return false
}

// probeUnlessSilent compares the node with the alternative. So neither a slow network nor an overload of the whole
// cluster moves the pending requests, which would add to the load.
func (c *connection) probeUnlessSilent(ctx context.Context) error {
	start, result := time.Now(), make(chan error, 1)
	c.pool.tasks.Go(func() { result <- c.probe(ctx, probeTimeout) })
	ticker := time.NewTicker(c.pool.getSlowDuration(0) / silenceTickDivisor)
	defer ticker.Stop()
	for tickCount, silentCount := 1, 0; silentCount < silentTickCount; tickCount++ {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
		if c.isOnlyAlternativeResponding(start) {
			silentCount++
		} else if tickCount == silentTickCount {
			c.replaceUnresponsiveStandby(start)
		}
	}
	return errSilent
}

// replaceUnresponsiveStandby makes the slot dial a third node if c is the standby, and neither node has responded since
// start. Without that comparison, the requests of two failed nodes would wait for probeTimeout. A stall of the whole
// cluster causes at most one such dial in minConnectionLifetime.
func (c *connection) replaceUnresponsiveStandby(start time.Time) {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	primary := p.connections[primarySlot]
	if c != p.connections[standbySlot] || primary == nil || primary.attemptCount == 0 ||
		c.respondedAt.After(start) || primary.respondedAt.After(start) ||
		time.Since(p.standbyReplacedAt) < minConnectionLifetime {
		return
	}
	p.standbyReplacedAt = time.Now()
	c.avoidLocked()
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
