package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"
)

const (
	// A slot pauses after each dial. The pause doubles with each failure in a row.
	firstDialPause = 10 * time.Millisecond
	maxDialPause   = time.Second
	// The timeout of a dial and its first probe doubles with each failure of the target.
	firstDialTimeout = time.Second
	maxDialTimeout   = 8 * time.Second
	// soleTargetDialTimeout covers a full queue of connections at a node with one core.
	soleTargetDialTimeout = 20 * time.Second

	// A target is skipped after a failure, for a time that doubles up to a limit. The limit depends on whether the slot
	// has a connection, only the other slot has one, or neither does.
	firstTargetBackoff     = 100 * time.Millisecond
	maxConnectedBackoff    = 3 * time.Minute
	maxEmptySlotBackoff    = 10 * time.Second
	maxDisconnectedBackoff = time.Second

	// A connection that ends within minConnectionLifetime counts as a failure of its target, unless that is an endpoint
	// which has served requests. A proxy ends a connection after a number of them.
	minConnectionLifetime = 10 * time.Second
	// A slot chooses again after half of maxConnectionAge to all of it, so that standbys and the agents of a nearly idle
	// cluster reach new nodes too.
	maxConnectionAge = 10 * time.Minute
	// warningInterval is the least time between two warnings of a slot.
	warningInterval = 30 * time.Second
)

var errNoImprovement = errors.New("the node is no better than those that the agent has")

// slot fills one element of Pool.connections. Only its own goroutine uses it.
type slot struct {
	pool  *Pool
	index int
	// prefersEndpoints is true after a failed dial of a learned address, so that an empty slot alternates between the
	// two kinds. Behind a load balancer, no learned address may be reachable.
	prefersEndpoints bool
	// dialTimeout is for the latest result of chooseTarget.
	dialTimeout time.Duration
	warnings    rate.Sometimes
}

// failure is the history of a target.
type failure struct {
	count    int
	failedAt time.Time
	backoff  time.Duration
}

func (s *slot) run(ctx context.Context) {
	if s.index == standbySlot {
		s.waitForFirstPrimary(ctx)
	}
	for ctx.Err() == nil {
		s.searchUntilDisconnection(ctx)
		s.pool.mutex.Lock()
		s.prefersEndpoints = !s.pool.lastTarget.isLearned
		s.pool.mutex.Unlock()
	}
}

// searchUntilDisconnection dials better targets until the agent loses its last connection. That ends a dial or a pause
// in progress, which may be long because no request was waiting for it.
func (s *slot) searchUntilDisconnection(ctx context.Context) {
	searchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	s.pool.mutex.Lock()
	disconnected := s.pool.disconnected.WatchNext()
	s.pool.mutex.Unlock()
	s.pool.tasks.Go(func() {
		_ = notify.Wait(searchContext, disconnected)
		cancel()
	})
	for failureCount := 0; searchContext.Err() == nil; {
		candidate, retryDelay, changed := s.chooseTarget(searchContext)
		if candidate == nil {
			waitContext, cancel := context.WithTimeout(searchContext, retryDelay)
			_ = notify.Wait(waitContext, changed)
			cancel()
			continue
		}
		err := s.pool.connect(ctx, searchContext, *candidate, s.dialTimeout, s.installConnection)
		other, isOther := errors.AsType[incarnationError](err)
		switch {
		case err == nil:
			s.prefersEndpoints = s.prefersEndpoints && !candidate.isLearned
			failureCount = 0
		case isOther && !candidate.isLearned && s.pool.followEndpoint(searchContext, other), searchContext.Err() != nil:
			continue
		default:
			s.recordDialFailure(*candidate, err)
			failureCount++
		}
		_ = host.Sleep(searchContext, addJitter(getBackoff(firstDialPause, failureCount, s.getMaxDialPause())))
	}
}

// waitForFirstPrimary spares the endpoints a second connection, and lets the primaries of all agents connect first.
func (s *slot) waitForFirstPrimary(ctx context.Context) {
	for ctx.Err() == nil {
		s.pool.mutex.Lock()
		hasConnected, changed := s.pool.findConnection() != nil || s.pool.lastTarget != target{}, s.pool.changed.WatchNext()
		s.pool.mutex.Unlock()
		if hasConnected {
			break
		}
		_ = notify.Wait(ctx, changed)
	}
	_ = host.Sleep(ctx, addJitter(firstDialTimeout))
}

// chooseTarget returns the first of the best targets that outrank the slot's connection. Without one, it returns
// the time after which, and a channel after whose closing, there may be one.
func (s *slot) chooseTarget(ctx context.Context) (best *target, retryDelay time.Duration, changed <-chan struct{}) {
	p := s.pool
	if delay, changed := s.getSearchDelay(); delay > 0 {
		return nil, delay, changed
	}
	var candidates []target
	if s.getRank() > endpointRank {
		candidates = p.listEndpointTargets(ctx)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	current := p.connections[s.index]
	candidates = slices.Concat(candidates, p.listCandidates(current == nil || !current.isUsable()))
	bestRank, maxBackoff := p.rankConnection(s.index, current), s.getMaxBackoff()
	retryDelay = maxBackoff
	for _, candidate := range candidates {
		rank, history := p.rankTarget(s.index, candidate), p.failures[candidate.getKey()]
		if current == nil && s.prefersEndpoints && candidate.isLearned {
			rank = max(rank, unusableRank)
		}
		if rank >= bestRank || candidate.isLearned && s.keepsToEndpoints() ||
			current != nil && current.excludesTarget(candidate) {
			continue
		}
		if remaining := time.Until(history.failedAt.Add(min(history.backoff, maxBackoff))); remaining > 0 {
			retryDelay = min(retryDelay, remaining)
		} else {
			best, bestRank, s.dialTimeout = &candidate, rank, s.getDialTimeout(candidate, len(candidates))
		}
	}
	changed = p.changed.WatchNext()
	if best != nil && s.index == primarySlot && p.isStandbyFor(*best) {
		p.swapSlots()
		p.chosen = p.connections[primarySlot]
		return nil, retryDelay, changed
	}
	return best, retryDelay, changed
}

// keepsToEndpoints is true for one slot while the agent has lost its connections to an endpoint. Otherwise one failed
// dial of a load balancer could leave both slots waiting for unreachable nodes. It requires Pool.mutex.
func (s *slot) keepsToEndpoints() bool {
	return s.index == primarySlot && s.pool.findConnection() == nil && !s.pool.lastTarget.isLearned
}

func (s *slot) getSearchDelay() (delay time.Duration, changed <-chan struct{}) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	return s.pool.getSearchDelay(s.pool.connections[s.index]), s.pool.changed.WatchNext()
}

func (s *slot) getRank() int {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	return s.pool.rankConnection(s.index, s.pool.connections[s.index])
}

// getMaxDialPause is long while the other slot can send, and can also replace its own connection.
func (s *slot) getMaxDialPause() time.Duration {
	if s.pool.CheckReadiness() == nil {
		return maxEmptySlotBackoff
	}
	return maxDialPause
}

// getMaxBackoff requires Pool.mutex.
func (s *slot) getMaxBackoff() time.Duration {
	switch current := s.pool.connections[s.index]; {
	case current != nil && current.isUsable():
		return maxConnectedBackoff
	case s.pool.findConnection() != nil:
		return maxEmptySlotBackoff
	}
	return maxDisconnectedBackoff
}

// installConnection requires Pool.mutex.
func (s *slot) installConnection(c *connection) error {
	p := s.pool
	previous := p.connections[s.index]
	if !c.topology.IsAvailable {
		p.recordRefusingNode()
	}
	if p.rankConnection(s.index, c) >= p.rankConnection(s.index, previous) {
		return errNoImprovement
	}
	isSlow := c.minRoundTrip-minSlowDuration/2 > p.getMinRoundTrip()
	if isSlow && previous != nil && previous.isUsable() && previous.target.isLearned {
		return errNoImprovement
	}
	if previous != nil {
		previous.retireLocked(errSuperseded)
	}
	if s.index == primarySlot {
		p.chosen = c
	}
	p.fillSlot(s.index, c)
	return nil
}

// fillSlot requires mutex.
func (p *Pool) fillSlot(index int, c *connection) {
	p.connections[index] = c
	if c.hasSpareCapacity() {
		p.endBackoff()
	}
	p.promoteStandby()
	p.changed.NotifyAll()
	p.config.Logger.Debug("connected to a node",
		"role", slotNames[index], "address", c.target.Address, "node", c.topology.Self.ID, "zone", c.topology.Self.Zone)
}

// getDialTimeout is short only if the slot needs a connection and has another target. A node that is busy with the
// handshakes of a whole fleet would never finish them if the agents gave up and began again. It requires Pool.mutex.
func (s *slot) getDialTimeout(candidate target, candidateCount int) time.Duration {
	switch current := s.pool.connections[s.index]; {
	case candidateCount == 1:
		return soleTargetDialTimeout
	case current != nil && current.isUsable():
		return maxDialTimeout
	}
	return getBackoff(firstDialTimeout, s.pool.failures[candidate.getKey()].count, maxDialTimeout)
}

// recordConnectionEnd updates the history of the target of c. It requires mutex.
func (p *Pool) recordConnectionEnd(c *connection) {
	if time.Since(c.createdAt) >= minConnectionLifetime || c.hasAcknowledged && !c.target.isLearned {
		delete(p.failures, c.target.getKey())
	} else {
		p.addFailure(c.target, 0)
	}
	if c.isAvoided() {
		p.suspectZone, p.suspectedAt = c.topology.Self.Zone, time.Now()
		p.addFailure(c.target, avoidanceDuration)
	}
}

// addFailure requires mutex.
func (p *Pool) addFailure(failed target, minBackoff time.Duration) {
	maps.DeleteFunc(p.failures, func(_ targetKey, history failure) bool {
		return time.Since(history.failedAt) > 2*maxConnectedBackoff
	})
	count := p.failures[failed.getKey()].count
	backoff := max(getBackoff(firstTargetBackoff, count, maxConnectedBackoff), minBackoff)
	p.failures[failed.getKey()] = failure{count: count + 1, failedAt: time.Now(), backoff: addJitter(backoff)}
}

func (s *slot) recordDialFailure(failed target, err error) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.pool.addFailure(failed, 0)
	if errors.Is(err, errNoImprovement) {
		s.prefersEndpoints = false
		return
	}
	s.prefersEndpoints = failed.isLearned
	s.pool.suspectZone, s.pool.suspectedAt = failed.Zone, time.Now()
	s.warnings.Do(func() {
		s.pool.config.Logger.Warn("cannot connect to a node", "address", failed.Address, "error", err)
	})
	s.pool.lastError = fmt.Errorf("%s: %w", failed.Address, err)
}
