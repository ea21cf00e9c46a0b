package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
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

	// A target is skipped after a failure, for a time that doubles up to a limit. The limit depends on whether the slot
	// has a connection, only the other slot has one, or neither does.
	firstTargetBackoff     = 100 * time.Millisecond
	maxConnectedBackoff    = 5 * time.Minute
	maxEmptySlotBackoff    = 10 * time.Second
	maxDisconnectedBackoff = time.Second

	// A connection that ends within minConnectionLifetime counts as a failure of its target.
	minConnectionLifetime = 10 * time.Second
	// A slot chooses again after half of maxConnectionAge to all of it, so that added and restarted nodes get agents,
	// and so that renewed credentials are used.
	maxConnectionAge = 3 * time.Minute
	// warningInterval is the least time between two warnings of a slot.
	warningInterval = 30 * time.Second
)

var errNoImprovement = errors.New("the node is no better than those that the agent has")

// slot fills one element of Pool.connections. Only its own goroutine uses it.
type slot struct {
	pool  *Pool
	index int
	// installed is the slot's latest connection, until the slot has noticed its end.
	installed *connection
	failures  map[targetKey]failure
	// prefersEndpoints is true after a failed dial of a learned address, so that an empty slot alternates between the
	// two kinds. Behind a load balancer, no learned address may be reachable.
	prefersEndpoints bool
	warnings         rate.Sometimes
}

// failure is the history of a target.
type failure struct {
	count    int
	failedAt time.Time
	backoff  time.Duration
}

func (s *slot) run(ctx context.Context) {
	for failureCount := 0; ctx.Err() == nil; {
		s.recordConnectionEnd()
		candidate, retryDelay, changed := s.chooseTarget(ctx)
		if candidate == nil {
			waitContext, cancel := context.WithTimeout(ctx, retryDelay)
			_ = notify.Wait(waitContext, changed)
			cancel()
			continue
		}
		if err := s.connect(ctx, *candidate); err != nil {
			s.recordDialFailure(ctx, *candidate, err)
			failureCount++
		} else {
			s.prefersEndpoints = s.prefersEndpoints && !candidate.isLearned
			failureCount = 0
		}
		_ = host.Sleep(ctx, addJitter(getBackoff(firstDialPause, failureCount, maxDialPause)))
	}
}

// chooseTarget returns a random one of the best targets that outrank the slot's connection. Without one, it returns
// the time after which, and a channel after whose closing, there may be one.
func (s *slot) chooseTarget(ctx context.Context) (best *target, retryDelay time.Duration, changed <-chan struct{}) {
	p := s.pool
	var candidates []target
	if s.getRank() > endpointRank {
		candidates = p.listEndpointTargets(ctx)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	candidates = slices.Concat(candidates, p.learned)
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	current := p.connections[s.index]
	bestRank, maxBackoff := p.rankConnection(s.index, current), s.getMaxBackoff()
	retryDelay = maxBackoff
	for _, candidate := range candidates {
		rank, history := p.rankTarget(s.index, candidate), s.failures[candidate.getKey()]
		if current == nil && s.prefersEndpoints && candidate.isLearned {
			rank = max(rank, unusableRank)
		}
		if rank >= bestRank || current != nil && candidate.Address == current.target.Address && current.isAvoided() {
			continue
		}
		if remaining := time.Until(history.failedAt.Add(min(history.backoff, maxBackoff))); remaining > 0 {
			retryDelay = min(retryDelay, remaining)
		} else {
			best, bestRank = &candidate, rank
		}
	}
	return best, retryDelay, p.changed.WatchNext()
}

func (s *slot) getRank() int {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	return s.pool.rankConnection(s.index, s.pool.connections[s.index])
}

// getMaxBackoff requires Pool.mutex.
func (s *slot) getMaxBackoff() time.Duration {
	switch current := s.pool.connections[s.index]; {
	case current != nil && current.isUsable():
		return maxConnectedBackoff
	case s.pool.findConnection(nil) != nil:
		return maxEmptySlotBackoff
	}
	return maxDisconnectedBackoff
}

// connect replaces the slot's connection only once the new one has answered.
func (s *slot) connect(ctx context.Context, candidate target) error {
	p := s.pool
	session, err := p.config.Dial(candidate.Address, candidate.serverName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	c := &connection{
		pool: p, target: candidate, session: session, createdAt: time.Now(), needsProbe: notify.NewSignal(),
		maxAge: addJitter(maxConnectionAge), cancel: cancel, minRoundTrip: math.MaxInt64,
	}
	err = c.probe(ctx, getBackoff(firstDialTimeout, s.failures[candidate.getKey()].count, maxDialTimeout))
	if err == nil {
		err = s.installConnection(c)
	}
	if err != nil {
		cancel()
		session.Close()
		return err
	}
	s.recordConnectionEnd()
	s.installed = c
	p.tasks.Go(func() { c.monitor(ctx) })
	return nil
}

func (s *slot) installConnection(c *connection) error {
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.connections[s.index]
	if p.rankConnection(s.index, c) >= p.rankConnection(s.index, previous) {
		return errNoImprovement
	}
	if previous != nil {
		previous.retireLocked(errSuperseded)
	}
	p.connections[s.index] = c
	p.changed.NotifyAll()
	p.config.Logger.Debug("connected to a node",
		"role", slotNames[s.index], "address", c.target.Address, "node", c.topology.Self.ID, "zone", c.topology.Self.Zone)
	return nil
}

// recordConnectionEnd updates the history of the installed connection's target, if the connection is retired.
func (s *slot) recordConnectionEnd() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	c := s.installed
	if c == nil || !c.isRetired {
		return
	}
	s.installed = nil
	if time.Since(c.createdAt) >= minConnectionLifetime {
		delete(s.failures, c.target.getKey())
	} else {
		s.addFailure(c.target, 0)
	}
	if c.isAvoided() {
		s.addFailure(c.target, avoidanceDuration)
	}
}

func (s *slot) addFailure(failed target, minBackoff time.Duration) {
	maps.DeleteFunc(s.failures, func(_ targetKey, history failure) bool {
		return time.Since(history.failedAt) > 2*maxConnectedBackoff
	})
	count := s.failures[failed.getKey()].count
	backoff := max(getBackoff(firstTargetBackoff, count, maxConnectedBackoff), minBackoff)
	s.failures[failed.getKey()] = failure{count: count + 1, failedAt: time.Now(), backoff: addJitter(backoff)}
}

func (s *slot) recordDialFailure(ctx context.Context, failed target, err error) {
	s.addFailure(failed, 0)
	if errors.Is(err, errNoImprovement) || ctx.Err() != nil {
		s.prefersEndpoints = false
		return
	}
	s.prefersEndpoints = failed.isLearned
	s.warnings.Do(func() {
		s.pool.config.Logger.Warn("cannot connect to a node", "address", failed.Address, "error", err)
	})
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.pool.lastError = fmt.Errorf("%s: %w", failed.Address, err)
}
