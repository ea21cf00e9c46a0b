package ingest

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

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
	// maxReconnectTime is the time after a connection's last request in which another one may be its successor.
	maxReconnectTime = 5 * time.Minute
	// maxBlockDelay limits that part of a long window, because the frontier waits for it.
	maxBlockDelay = 4 * time.Second
	// maxSharedQueueServices bounds sharedQueues.byService.
	maxSharedQueueServices = 16 << 10
)

// clientQueue is what one connection has shown of its client's queue.
type clientQueue struct {
	mutex         sync.Mutex
	services      serviceSet
	lastRequestAt model.Time
	// deliveredAt is the time of the last request that was not refused.
	deliveredAt model.Time
	// client is that of the last refused request, or else of the first request.
	client metadata.ClientKind
	// key and userAgentHash are those of the first request.
	key           clientKey
	userAgentHash uint64
	// isProxied is true once a request has had a forwarding header or another user agent.
	isProxied bool
	// refusedSince is the time of the first refusal after the last timely delivery, or 0.
	refusedSince model.Time
	// refusedServices is usage.Rejection.Services of the last refusal.
	refusedServices map[string]bool
	// limitNames and refusedAt are those of the last refusal.
	limitNames []string
	refusedAt  time.Time
	// lastRefusalTime is refusedAt in cluster time.
	lastRefusalTime model.Time
	// hasRetried is true once a refusal has come at least the delay of blockTimer after refusedSince.
	hasRetried bool
	// blockTimer repeats from refusedSince until metadata.MaxRetryBackoff after refusedAt, because the client's backoff
	// may outlast a window. It is nil otherwise, and once recordDelivery has ruled out a blocked client.
	blockTimer *time.Timer
	// releaseFrontier is the result of holdFrontier at refusedSince.
	releaseFrontier func()
}

// scannedRequest is a request, with the part of it that service limits exclude.
type scannedRequest struct {
	data      []byte
	batch     *summary.Batch
	rejection usage.Rejection
	requestOrigin
}

// requestOrigin has the fields of grpcserver.Header that describe the client.
type requestOrigin struct {
	userAgent   string
	address     string
	isForwarded bool
}

// sharedQueues has, for each service, the last connection that has carried it and another service. A blocked client
// that reconnects sends only its retries, so its new connection does not show the other services.
type sharedQueues struct {
	window time.Duration
	// tracker may be nil.
	tracker CommitTracker
	// recordBlockedQueue receives a queue that is blocked while its client sends no retry.
	recordBlockedQueue func(metadata.BlockedQueue)
	// mutex may be acquired under that of a clientQueue.
	mutex     sync.Mutex
	byService map[string]*clientQueue
	clients   clientServices
}

func (s *sharedQueues) getBlockDelay() time.Duration {
	return min(s.window/blockedWindowDivisor, maxBlockDelay)
}

// recordRequest records a request of queue's connection, and reports whether it shows that queue is blocked.
func (s *sharedQueues) recordRequest(
	queue *clientQueue, request scannedRequest, now model.Time,
) (blocked metadata.BlockedQueue, isBlocked bool) {
	queue.mutex.Lock()
	if queue.services == nil || !request.rejection.HasOthers {
		queue.client = classifyUserAgent(request.userAgent)
	}
	userAgentHash := xxh3.HashString(request.userAgent)
	if queue.services == nil {
		queue.services, queue.userAgentHash = serviceSet{}, userAgentHash
		queue.key = newClientKey(request.address, queue.client)
	}
	queue.isProxied = queue.isProxied || request.isForwarded || userAgentHash != queue.userAgentHash
	if queue.lastRequestAt = now; queue.services.addServices(request.batch) > 0 {
		if s.clients.addServices(queue.key, request.batch); len(queue.services) > 1 {
			s.addQueue(queue)
		}
	}
	rejection := request.rejection
	if rejection.HasOthers {
		queue.mutex.Unlock()
		s.recordDelivery(queue, request, now)
		return blocked, false
	}
	queue.refusedServices, queue.limitNames, queue.refusedAt = rejection.Services, rejection.LimitNames, time.Now()
	if queue.lastRefusalTime = now; queue.refusedSince == 0 {
		queue.refusedSince, queue.releaseFrontier, queue.blockTimer = now, s.holdFrontier(), nil
	}
	if queue.blockTimer == nil {
		s.startBlockTimer(queue, now)
	}
	isBlocked, releaseFrontier := now.Sub(queue.refusedSince) >= s.getBlockDelay(), queue.releaseFrontier
	queue.hasRetried = queue.hasRetried || isBlocked
	queue.mutex.Unlock()
	if blocked = s.describeQueue(queue, now); len(blocked.Services) == 0 && blocked.Client != metadata.CollectorClient {
		releaseFrontier()
	}
	return blocked, isBlocked
}

// recordDelivery records a request that was not refused. A timely span shows that its own client is not blocked, but a
// proxy carries several clients on one connection, so the refused one may still be.
func (s *sharedQueues) recordDelivery(queue *clientQueue, request scannedRequest, now model.Time) {
	queue.mutex.Lock()
	queue.deliveredAt = now
	refusedSince := queue.refusedSince
	if refusedSince == 0 || !queue.hasTimelySpan(request.data, request.batch, now, s.window/timelyWindowDivisor) {
		queue.mutex.Unlock()
		return
	}
	defer queue.releaseFrontier()
	// An unknown client may have no queue, so it counts only with a service besides the refused ones and the timely one.
	mayBeBlocked := queue.client != metadata.UnknownClient || len(queue.services) > len(queue.refusedServices)+1
	if queue.refusedSince, queue.refusedServices, queue.hasRetried = 0, nil, false; !mayBeBlocked {
		queue.blockTimer = nil
	}
	queue.mutex.Unlock()
	if mayBeBlocked {
		blocked := s.describeQueue(queue, now)
		blocked.Since, blocked.IsDelivering = refusedSince, true
		s.recordBlockedQueue(blocked)
	}
}

// holdFrontier keeps the traces that are open at a first refusal undecided until it is known whether the queue is
// blocked. Its result may be called more than once.
func (s *sharedQueues) holdFrontier() (release func()) {
	if s.tracker == nil {
		return func() {}
	}
	start := s.tracker.BeginCommitWait()
	return sync.OnceFunc(func() { s.tracker.EndCommitWait(start, true) })
}

// startBlockTimer requires the mutex of queue.
func (s *sharedQueues) startBlockTimer(queue *clientQueue, now model.Time) {
	delay, isFirst, releaseFrontier := s.getBlockDelay(), now == queue.refusedSince, queue.releaseFrontier
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		defer releaseFrontier()
		queue.mutex.Lock()
		isBlocked := queue.blockTimer == timer
		if isBlocked {
			if queue.blockTimer = nil; time.Since(queue.refusedAt) < metadata.MaxRetryBackoff {
				s.startBlockTimer(queue, now.Add(delay))
			}
		}
		queue.mutex.Unlock()
		if isBlocked {
			blocked := s.describeQueue(queue, now.Add(delay))
			if isFirst {
				blocked.Since = now
			}
			s.recordBlockedQueue(blocked)
		}
	})
	queue.blockTimer = timer
}

// describeQueue lists the services that may be waiting in queue behind those of its last refusal.
func (s *sharedQueues) describeQueue(queue *clientQueue, now model.Time) metadata.BlockedQueue {
	queue.mutex.Lock()
	blocked := metadata.BlockedQueue{LimitNames: queue.limitNames, Client: queue.client, IsProxied: queue.isProxied}
	blocked.IsInBackoff = queue.hasRetried ||
		blocked.Client == metadata.CollectorClient && time.Since(queue.refusedAt) < metadata.FirstRetryBackoff
	services, refusedSince := slices.Collect(maps.Keys(queue.services)), queue.refusedSince
	blocked.BeforeRefusal = queue.lastRefusalTime.Add(-s.getBlockDelay())
	queue.mutex.Unlock()
	if blocked.IsDelivering = refusedSince == 0; blocked.IsDelivering {
		services = append(services, s.clients.listServices(queue.key)...)
		slices.Sort(services)
		blocked.Services = slices.Compact(services)
		return blocked
	}
	// A client that reconnects stays of its kind, and a connection that has delivered since the refusal is not blocked.
	idleFrom := max(refusedSince, now.Add(-s.window/timelyWindowDivisor))
	mayBeSameClient := func(previous *clientQueue) bool {
		return previous.deliveredAt <= idleFrom &&
			(blocked.Client != metadata.SDKClient || previous.client == metadata.SDKClient)
	}
	for _, name := range blocked.LimitNames {
		if previous := s.getQueue(name); previous != nil {
			services = append(services, previous.renewServices(now, mayBeSameClient)...)
		}
	}
	slices.Sort(services)
	// A longer list keeps its length, which shows that it is incomplete.
	if blocked.Services = slices.Compact(services); len(blocked.Services) <= metadata.MaxQueuedServices {
		blocked.Services = slices.DeleteFunc(blocked.Services, func(service string) bool {
			return slices.ContainsFunc(blocked.LimitNames, func(name string) bool { return quota.IsNamedBy(service, name) })
		})
	}
	return blocked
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

// hasRefusal reports whether q has had no timely delivery since a refusal.
func (q *clientQueue) hasRefusal() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.refusedSince != 0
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

// renewServices returns the services of q and restarts maxReconnectTime, unless that has passed or isSelected, which
// is called under mutex, is false.
func (q *clientQueue) renewServices(now model.Time, isSelected func(*clientQueue) bool) []string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.lastRequestAt) > maxReconnectTime || !isSelected(q) {
		return nil
	}
	q.lastRequestAt = now
	return slices.Collect(maps.Keys(q.services))
}
