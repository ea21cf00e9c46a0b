package ingest

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// A Collector that retries the refused requests of a limited service delays the other services in its queue, whose
// spans then miss their windows. A node infers those services from what the client's connection has carried.

const (
	// A connection is blocked once 1/blockedWindowDivisor of a window has passed since a refusal, without a span of
	// another service that was delayed by less than 1/timelyWindowDivisor of a window.
	blockedWindowDivisor, timelyWindowDivisor = 8, 4
	// Beyond maxExactNameCount services of a connection, further ones are represented by their patterns.
	maxExactNameCount = metadata.MaxQueuedServices * 3 / 4
	// maxReconnectTime is the time after a connection's last request in which another one may be its successor.
	maxReconnectTime = 5 * time.Minute
	// maxRetryBackoff is a Collector's longest default wait before a retry: 30 s plus 50% of jitter.
	maxRetryBackoff = 45 * time.Second
	// maxSharedQueueServices bounds sharedQueues.byService.
	maxSharedQueueServices = 16 << 10
)

// clientQueue is what one connection has shown of its client's queue.
type clientQueue struct {
	mutex sync.Mutex
	// services has up to metadata.MaxQueuedServices+1 results of quota.NormalizeName or quota.GetNamePattern.
	services      map[string]bool
	lastRequestAt model.Time
	// refusedSince is the time of the first refusal after the last timely delivery, or 0.
	refusedSince model.Time
	// refusedServices is usage.Rejection.Services of the last refusal.
	refusedServices map[string]bool
	// limitNames and refusedAt are those of the last refusal.
	limitNames []string
	refusedAt  time.Time
	// hasRetried is true once a refusal has come at least the delay of blockTimer after refusedSince.
	hasRetried bool
	// blockTimer repeats from refusedSince until maxRetryBackoff after refusedAt, because the client's backoff may
	// outlast a window. It is nil otherwise.
	blockTimer *time.Timer
}

// sharedQueues has, for each service, the last connection that has carried it and another service. A blocked client
// that reconnects sends only its retries, so its new connection does not show the other services.
type sharedQueues struct {
	window time.Duration
	// recordBlockedQueue receives the services of a queue that is blocked while its client sends no retry.
	recordBlockedQueue func(limitNames, services []string, hasRetried bool)
	// mutex may be acquired under that of a clientQueue.
	mutex     sync.Mutex
	byService map[string]*clientQueue
}

// recordRequest records a scanned request of queue's connection. If that shows that queue is blocked, services lists
// those that may be waiting in it.
func (s *sharedQueues) recordRequest(
	queue *clientQueue, request []byte, batch *summary.Batch, rejection usage.Rejection, now model.Time,
) (services []string, isBlocked bool) {
	queue.mutex.Lock()
	if queue.lastRequestAt = now; queue.addServices(batch) && len(queue.services) > 1 {
		s.addQueue(queue)
	}
	if !rejection.HasOthers {
		queue.refusedServices, queue.limitNames, queue.refusedAt = rejection.Services, rejection.LimitNames, time.Now()
		if queue.refusedSince = cmp.Or(queue.refusedSince, now); queue.blockTimer == nil {
			s.startBlockTimer(queue, now)
		}
	} else if queue.refusedSince != 0 && queue.hasTimelySpan(request, batch, now, s.window/timelyWindowDivisor) {
		queue.refusedSince, queue.refusedServices, queue.blockTimer, queue.hasRetried = 0, nil, nil, false
	}
	isBlocked = !rejection.HasOthers && now.Sub(queue.refusedSince) >= s.window/blockedWindowDivisor
	queue.hasRetried = queue.hasRetried || isBlocked
	queue.mutex.Unlock()
	if !isBlocked {
		return nil, false
	}
	return s.listQueuedServices(queue, rejection.LimitNames, now), true
}

// startBlockTimer requires the mutex of queue.
func (s *sharedQueues) startBlockTimer(queue *clientQueue, now model.Time) {
	delay := s.window / blockedWindowDivisor
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		queue.mutex.Lock()
		isBlocked, limitNames, hasRetried := queue.blockTimer == timer, queue.limitNames, queue.hasRetried
		if isBlocked {
			if queue.blockTimer = nil; time.Since(queue.refusedAt) < maxRetryBackoff {
				s.startBlockTimer(queue, now.Add(delay))
			}
		}
		queue.mutex.Unlock()
		if isBlocked {
			s.recordBlockedQueue(limitNames, s.listQueuedServices(queue, limitNames, now.Add(delay)), hasRetried)
		}
	})
	queue.blockTimer = timer
}

// listQueuedServices returns the services that may be waiting in queue behind those of limitNames.
func (s *sharedQueues) listQueuedServices(queue *clientQueue, limitNames []string, now model.Time) []string {
	services := queue.renewServices(now)
	for _, name := range limitNames {
		if previous := s.getQueue(name); previous != nil {
			services = append(services, previous.renewServices(now)...)
		}
	}
	slices.Sort(services)
	if services = slices.Compact(services); len(services) > metadata.MaxQueuedServices {
		return services // The length shows that the list is incomplete.
	}
	return slices.DeleteFunc(services, func(service string) bool {
		return slices.ContainsFunc(limitNames, func(name string) bool { return quota.IsNamedBy(service, name) })
	})
}

// addQueue requires the mutex of queue.
func (s *sharedQueues) addQueue(queue *clientQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byService == nil || len(s.byService) > maxSharedQueueServices {
		s.byService = map[string]*clientQueue{}
	}
	for name := range queue.services {
		s.byService[name] = queue
	}
}

func (s *sharedQueues) getQueue(service string) *clientQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byService[service]
}

// addServices requires mutex. It reports whether batch has added a name.
func (q *clientQueue) addServices(batch *summary.Batch) bool {
	if q.services == nil {
		q.services = map[string]bool{}
	}
	previousCount := len(q.services)
	for _, service := range batch.Services {
		if len(q.services) <= metadata.MaxQueuedServices && !q.services[service.Name] {
			name := quota.NormalizeName(service.Name)
			if len(q.services) >= maxExactNameCount {
				name = quota.GetNamePattern(name)
			}
			q.services[name] = true
		}
	}
	return len(q.services) > previousCount
}

// hasTimelySpan requires mutex. It reports whether request has a span of a service that was not refused, whose delay is
// unknown or at most maxDelay.
func (q *clientQueue) hasTimelySpan(request []byte, batch *summary.Batch, now model.Time, maxDelay time.Duration) bool {
	delays := usage.MeasureDelays(request, now)
	return slices.ContainsFunc(batch.Services, func(service summary.Service) bool {
		name := quota.NormalizeName(service.Name)
		return !q.refusedServices[name] && delays[name].Min <= maxDelay
	})
}

// renewServices returns the services of q and restarts maxReconnectTime, unless that has passed.
func (q *clientQueue) renewServices(now model.Time) []string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.lastRequestAt) > maxReconnectTime {
		return nil
	}
	q.lastRequestAt = now
	return slices.Collect(maps.Keys(q.services))
}
