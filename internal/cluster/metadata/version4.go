package metadata

import "flowdedup/internal/platform/model"

// withheldFields holds the fields of State that a replica of format version 4 would drop. Until version 5 they are
// only in the leader's memory, and the version that raises the format commits them.
type withheldFields struct {
	expiry    Expiry
	commands  map[uint64]*CommandResult
	evictions map[model.NodeID]*Eviction
}

// restoreTo adds the fields to a clone of the committed state.
func (w *withheldFields) restoreTo(state *State) {
	if !state.AllowsFormat(model.FormatVersion5) {
		state.Expiry, state.Commands = w.expiry, cloneMap(w.commands)
		state.Evictions = cloneMap(w.evictions)
	}
}

// takeFrom removes the fields from a state that is about to be proposed.
func (w *withheldFields) takeFrom(state *State) {
	if !state.AllowsFormat(model.FormatVersion5) {
		w.expiry, w.commands = state.Expiry, state.Commands
		state.Expiry, state.Commands = Expiry{}, map[uint64]*CommandResult{}
		w.evictions, state.Evictions = state.Evictions, map[model.NodeID]*Eviction{}
	}
}
