package metadata

import (
	"maps"
	"slices"
)

// MaxQueuedServices is the number of services behind a limited one above which every record is marked.
const MaxQueuedServices = 64

// QueuedServices lists, for a key of State.ServiceLimits, the other services in the clients' queues that its refusals
// have blocked. A list is sorted, and has at most MaxQueuedServices+1 names. It is immutable, and nil if it is empty.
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

// RecordBlockedQueue follows RecordRejection if refusals by limitNames block a client's queue. It records a rejection
// for services, which are distinct, and for those that other nodes have reported, because the client may have moved.
// The caller repeats it while the queue stays blocked. Unless hasRetried, the client may have no queue, so a limit
// that has ended records nothing.
func (s *Service) RecordBlockedQueue(limitNames, services []string, hasRetried bool) {
	state := s.GetState()
	limitNames = slices.DeleteFunc(slices.Clone(limitNames), func(name string) bool {
		return !hasRetried && !state.ServiceLimits[name].IsActive()
	})
	if len(limitNames) == 0 {
		return
	}
	if s.GetTime() < state.GetStoredMarksStart() {
		s.RecordRefusal()
		return
	}
	for _, name := range limitNames {
		if all := state.Rejections.Queued.addServices(name, services)[name]; len(all) > MaxQueuedServices {
			s.RecordRefusal()
		} else {
			// The spans of name wait in the queue too. Its period also keeps its list in Rejections.Queued until the next retry.
			s.RecordRejection(append([]string{name}, all...))
		}
		s.refusals.mutex.Lock()
		s.refusals.pendingQueued = s.refusals.pendingQueued.addServices(name, services)
		s.refusals.mutex.Unlock()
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
