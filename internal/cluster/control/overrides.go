package control

import (
	"maps"
	"slices"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Overrides holds the results of operators' commands that state.Configuration lacks. It is part of the cluster record,
// which every node stores at each change, so that a recovery from an older state keeps them.
type Overrides struct {
	// Both lists are in ascending order of name.
	DrainingNodes []model.NodeID       `cbor:",omitempty"`
	ServiceLimits []ServiceLimitChange `cbor:",omitempty"`

	KeepRules *model.KeepRules `cbor:",omitempty"`
	Masking   *model.Masking   `cbor:",omitempty"`
	Erasures  *model.Erasures  `cbor:",omitempty"`
}

// GetOverrides returns those of state.
func GetOverrides(state *state.State) *Overrides {
	current := &Overrides{KeepRules: state.KeepRules, Masking: state.Masking, Erasures: state.Erasures}
	for _, member := range state.ListMembers() {
		if member.IsDraining {
			current.DrainingNodes = append(current.DrainingNodes, member.Process.Node)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(state.ServiceLimits)) {
		if limit := state.ServiceLimits[name]; limit.Mode != quota.Automatic {
			current.ServiceLimits = append(current.ServiceLimits, ServiceLimitChange{name, limit.Mode, limit.SpansPerSecond})
		}
	}
	return current
}

// SetOverrides replaces those of state, which must be a clone.
func SetOverrides(state *state.State, later *Overrides) {
	state.KeepRules, state.Masking, state.Erasures = later.KeepRules, later.Masking, later.Erasures
	for node := range state.Members {
		markDraining(state, node, slices.Contains(later.DrainingNodes, node))
	}
	earlier := GetOverrides(state)
	for _, limit := range earlier.ServiceLimits {
		if !slices.Contains(later.ServiceLimits, limit) {
			delete(state.ServiceLimits, limit.Service)
		}
	}
	for _, limit := range later.ServiceLimits {
		if !slices.Contains(earlier.ServiceLimits, limit) {
			_ = setServiceLimit(state, &limit) // It has accepted the same number of limits before.
		}
	}
}
