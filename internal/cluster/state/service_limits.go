package state

import (
	"maps"
	"slices"
)

// ListLimitedServices returns the names of the services whose limits reject spans, in ascending order.
func (s *State) ListLimitedServices() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.ServiceLimits)), func(name string) bool {
		return !s.ServiceLimits[name].IsActive()
	})
}
