package metadata

import (
	"maps"
	"slices"
	"strings"

	"flowdedup/internal/platform/model"
)

// A connection that delivers after a refusal is a healthy client's, or a proxy's that also carries a blocked client.
// Its services are then possibly delayed. Unlike a limit, that marks only the new flows which lack one of their spans.

// getDelayKey returns the key of Rejections.Periods for the times in which service is possibly delayed.
func getDelayKey(service string) string { return unknownServicesKey + service }

// isDelayKey reports whether key is the result of getDelayKey for a non-empty name.
func isDelayKey(key string) bool {
	return key != unknownServicesKey && strings.HasPrefix(key, unknownServicesKey)
}

// limitDelayKeys returns key, or unknownServicesKey if p would have over MaxQueuedServices results of getDelayKey.
func (p RejectionPeriods) limitDelayKeys(key string) string {
	if isDelayKey(key) && p[key] == nil && len(p)-len(p.ListServices()) >= MaxQueuedServices {
		return unknownServicesKey
	}
	return key
}

// ListServices returns the keys of p except for the results of getDelayKey, in ascending order.
func (p RejectionPeriods) ListServices() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p)), isDelayKey)
}

// ListDelayedServices returns the services that make IsNearSilence true for start. mayBeAny is true, and the list
// empty, if the spans of any service may be missing.
func (s *State) ListDelayedServices(start model.Time) (services []string, mayBeAny bool) {
	near := s.GetNearRange(model.TimeRange{From: start, To: start + 1})
	if s.Rejections.Periods[unknownServicesKey].findRange(near.From).Overlaps(near) ||
		slices.ContainsFunc(s.Silences, func(silence Silence) bool { return silence.Times.Overlaps(near) }) {
		return nil, true
	}
	for key, history := range s.Rejections.Periods {
		if isDelayKey(key) && history.findRange(near.From).Overlaps(near) {
			services = append(services, key[len(unknownServicesKey):])
		}
	}
	slices.Sort(services)
	return services, false
}
