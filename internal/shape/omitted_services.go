package shape

import (
	"maps"
	"slices"
)

const (
	// anyService stands for the services beyond maxOmittedServiceCount, and for names above maxOmittedServiceSize bytes.
	anyService             = ""
	maxOmittedServiceCount = 128
	maxOmittedServiceSize  = 128
)

// omittedServices has at least the services of the spans that a truncation has removed. A value is true if such a span
// may have no parent ID, so that it can be the root of a torn trace.
type omittedServices map[string]bool

// addService returns o, or a new map if o is nil.
func (o omittedServices) addService(service string, mayBeRoot bool) omittedServices {
	if o == nil {
		o = omittedServices{}
	}
	if _, isListed := o[service]; !isListed && (len(o) >= maxOmittedServiceCount || len(service) > maxOmittedServiceSize) {
		service = anyService
	}
	o[service] = o[service] || mayBeRoot
	return o
}

// addServices returns the union of o and others, which may be o.
func (o omittedServices) addServices(others omittedServices) omittedServices {
	for _, service := range slices.Sorted(maps.Keys(others)) {
		o = o.addService(service, others[service])
	}
	return o
}

// getOmittedServices returns nil unless s is truncated.
func (s *Shape) getOmittedServices() omittedServices {
	switch {
	case !s.IsTruncated():
		return nil
	case len(s.omitted) == 0: // The encoding predates truncatedVersion.
		return omittedServices{anyService: false}
	}
	return s.omitted
}

// listOmittedServices returns the services that s omits if only its first nodeCount nodes remain.
func (s *Shape) listOmittedServices(nodeCount int) omittedServices {
	omitted := maps.Clone(s.omitted)
	for _, node := range s.Nodes[nodeCount:] {
		omitted = omitted.addService(s.Labels[node.Label].Service, node.Parent == RootParent)
	}
	return omitted
}

// ListOmittedServices returns the services of the spans that a truncation has removed from s, in ascending order.
// omitsAny is true if the list is incomplete.
func (s *Shape) ListOmittedServices() (services []string, omitsAny bool) {
	services = slices.Sorted(maps.Keys(s.getOmittedServices()))
	if len(services) > 0 && services[0] == anyService {
		return services[1:], true
	}
	return services, false
}

// SetOmittedServices replaces the omitted services of s with a list of any length. spanCounts has the number of
// spans of each service in the trace of s, and is overwritten.
func (s *Shape) SetOmittedServices(spanCounts map[string]int) {
	for _, node := range s.Nodes {
		spanCounts[s.Labels[node.Label].Service]--
	}
	s.omitted = omittedServices{}
	for service, count := range spanCounts {
		if len(service) > maxStringSize { // A label has only its prefix.
			service = anyService
		}
		if count > 0 {
			s.omitted[service] = true
		}
	}
}

// MayHaveService reports whether a node of s, or a span that its truncation has removed, may be of a selected service.
func (s *Shape) MayHaveService(isSelected func(service string) bool) bool {
	for service := range s.getOmittedServices() {
		if service == anyService || isSelected(service) {
			return true
		}
	}
	return slices.ContainsFunc(s.Labels, func(label Label) bool { return isSelected(label.Service) })
}
