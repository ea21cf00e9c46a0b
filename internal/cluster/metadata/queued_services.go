package metadata

import (
	"cmp"
	"maps"
	"slices"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

// MaxQueuedServices is the number of services behind a limited one above which every record is marked.
const MaxQueuedServices = 64

// QueuedServices lists, for a key of State.ServiceLimits, the other services in the clients' queues that its refusals
// have blocked, and for its getDelayKey those that they may have blocked. A list is sorted, and has at most
// MaxQueuedServices+1 names. It is immutable, and nil if it is empty.
type QueuedServices map[string][]string

func (q QueuedServices) listMissing(limitName string, services []string) []string {
	missing := slices.DeleteFunc(slices.Clone(services), func(service string) bool {
		_, isFound := slices.BinarySearch(q[limitName], service)
		return isFound
	})
	return missing[:min(len(missing), MaxQueuedServices+1-len(q[limitName]))]
}

// addServices requires that services are distinct.
func (q QueuedServices) addServices(limitName string, services []string) QueuedServices {
	if missing := q.listMissing(limitName, services); len(missing) > 0 {
		q = cloneMap(q)
		q[limitName] = slices.Sorted(slices.Values(append(missing, q[limitName]...)))
	}
	return q
}

func (q QueuedServices) deleteLists(isDeleted func(limitName string, services []string) bool) QueuedServices {
	q = maps.Clone(q)
	if maps.DeleteFunc(q, isDeleted); len(q) == 0 {
		return nil
	}
	return q
}

// ClientKind is what a client's user agent tells of its queue.
type ClientKind uint8

// The values of ClientKind.
const (
	UnknownClient   ClientKind = iota // may have no queue
	SDKClient                         // queues the spans of one process
	CollectorClient                   // may queue the spans of any service
)

// unknownServicesKey is the key of Rejections.Periods for the times in which a Collector is blocked.
const unknownServicesKey = "\x00"

// BlockedQueue is a client's queue that refusals by service limits block.
type BlockedQueue struct {
	LimitNames []string
	// Services has the distinct other services that are known to use the queue.
	Services []string
	Client   ClientKind
	// Since, unless zero, is the earlier time at which the period starts.
	Since model.Time
	// IsInBackoff is true if the client is known to retry. Otherwise a limit that has ended records nothing.
	IsInBackoff bool
	// BeforeRefusal, unless zero, is shortly before the last refusal. If the limit was rejecting spans by then, that
	// request may have been a retry after a reconnection, which counts as IsInBackoff.
	BeforeRefusal model.Time
	// IsDelivering is true if the connection has delivered timely spans since. They may be those of another client behind
	// a proxy, so Services may be waiting, but none is known to.
	IsDelivering bool
	// IsProxied is true if the connection is known to be a proxy's. With IsDelivering, any service may then be waiting.
	IsProxied bool
}

// RecordBlockedQueue follows RecordRejection. It records a rejection for the services of queue, and for those that
// other nodes have reported, because the client may have moved. The caller repeats it while the queue stays blocked.
func (s *Service) RecordBlockedQueue(queue BlockedQueue) {
	state, now := s.GetState(), s.GetTime()
	period := state.getRefusalPeriod(now)
	period.From = cmp.Or(queue.Since, now)
	for _, name := range queue.LimitNames {
		mayBeRetry := queue.BeforeRefusal != 0 &&
			state.Rejections.Periods[name].findRange(queue.BeforeRefusal).Contains(queue.BeforeRefusal)
		if !queue.IsInBackoff && !mayBeRetry && !state.ServiceLimits[name].IsActive() {
			continue
		}
		if queue.IsDelivering {
			s.recordDeliveringQueue(name, queue, period)
			continue
		}
		var all []string
		if queue.Client != SDKClient || len(queue.Services) > 0 {
			all = state.Rejections.Queued.addServices(name, queue.Services)[name]
		}
		// The spans of name wait in the queue too. Its period also keeps its list in Rejections.Queued until the next retry.
		rejected := []string{name}
		switch {
		case len(all) > MaxQueuedServices:
			s.addPendingRefusal(period)
		case queue.Client == CollectorClient:
			rejected = append(append(rejected, all...), unknownServicesKey)
		default:
			rejected = append(rejected, all...)
		}
		s.recordRejectionPeriod(rejected, period)
		s.addPendingQueuedServices(name, queue.Services)
	}
}

// addPendingQueuedServices requires a recorded period for key, which keeps the list in Rejections.Queued.
func (s *Service) addPendingQueuedServices(key string, services []string) {
	if s.GetTime() >= s.GetState().GetStoredMarksStart() {
		s.refusals.mutex.Lock()
		defer s.refusals.mutex.Unlock()
		s.refusals.pendingQueued = s.refusals.pendingQueued.addServices(key, services)
	}
}

// recordDeliveringQueue is RecordBlockedQueue for one limit of a queue with IsDelivering. It shares
// queue.Services under the limit's delay key, because a blocked service sends nothing to a restarted or different node.
func (s *Service) recordDeliveringQueue(limitName string, queue BlockedQueue, period model.TimeRange) {
	rejected, listKey, queued := []string{limitName}, getDelayKey(limitName), s.GetState().Rejections.Queued
	if queue.Client == SDKClient {
		s.recordRejectionPeriod(rejected, period)
		return
	}
	all := queued.addServices(listKey, queue.Services).addServices(listKey, queued[limitName])[listKey]
	if queue.IsProxied || len(all) > MaxQueuedServices {
		rejected = append(rejected, unknownServicesKey)
	} else {
		for _, service := range all {
			rejected = append(rejected, getDelayKey(service))
		}
	}
	s.recordRejectionPeriod(append(rejected, listKey), period)
	s.addPendingQueuedServices(listKey, queue.Services)
}

// extendRejections follows the end of a process, which would have renewed the periods of its blocked queues until their
// next retries. It extends the periods that are current in base.
func (s *State) extendRejections(base *State) {
	backoff := model.TimeRange{From: base.GetFinalRefusalsEnd(), To: s.Time.Add(MaxRetryBackoff)}
	hasActiveLimit := slices.ContainsFunc(slices.Collect(maps.Values(s.ServiceLimits)), (*quota.Limit).IsActive)
	for service, history := range s.Rejections.Periods {
		// After a limit, a rolling restart must not keep extending an earlier extension.
		current := history.findRange(backoff.From)
		if !current.Overlaps(backoff) || !hasActiveLimit && current.To > s.Time.Add(base.getLeaseDuration()) {
			continue
		}
		s.Rejections.Periods = s.Rejections.Periods.addRange(service, backoff, s)
		isListIncomplete := !isDelayKey(service) && len(s.Rejections.Queued[service]) > MaxQueuedServices
		if isListIncomplete && base.Refusals.findRange(backoff.From).Overlaps(backoff) {
			s.addRefusal(base, backoff)
		}
	}
}

// listPendingQueuedServices returns NodeStatus.QueuedServices.
func (s *Service) listPendingQueuedServices() QueuedServices {
	reported, recorder := s.GetState().Rejections, &s.refusals
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.pendingQueued = recorder.pendingQueued.deleteLists(func(name string, services []string) bool {
		isObsolete := recorder.pendingRejections[name] == nil && reported.Periods[name] == nil
		return isObsolete || len(reported.Queued.listMissing(name, services)) == 0
	})
	return recorder.pendingQueued
}
