package metadata

import "flowdedup/internal/platform/model"

// withheldFields holds the fields of State that a replica of format version 4 would drop. Until version 5 they are
// only in the leader's memory, and the version that raises the format commits them.
type withheldFields struct {
	commands  map[uint64]*CommandResult
	evictions map[model.NodeID]*Eviction
	silences  []Silence
	// version3RefusalsEnd is committed as a period of State.Refusals.
	version3RefusalsEnd model.Time
}

// restoreTo adds the fields to a clone of the committed state.
func (w *withheldFields) restoreTo(state *State) {
	if !state.AllowsFormat(model.FormatVersion5) {
		state.Evictions = cloneMap(w.evictions)
		state.Commands = cloneMap(w.commands)
		state.Silences = w.silences
		state.version3RefusalsEnd = w.version3RefusalsEnd
	}
}

// takeFrom removes the fields from a state that is about to be proposed.
func (w *withheldFields) takeFrom(state *State) {
	if !state.AllowsFormat(model.FormatVersion5) {
		w.evictions, state.Evictions = state.Evictions, map[model.NodeID]*Eviction{}
		w.commands, state.Commands = state.Commands, map[uint64]*CommandResult{}
		w.silences, state.Silences = state.Silences, nil
		w.version3RefusalsEnd, state.version3RefusalsEnd = state.version3RefusalsEnd, 0
	}
}

// A restored backup of an earlier release needs State.Expiry to outlive the leader. Replicas of every release store an
// entry unchanged, so before version 5 each delta repeats the field. The snapshot that replaces a replica's entries
// omits it, as that of an earlier release does. The clusterRecord has a copy for a leader that starts from there.

// encodeStoredSnapshot is encodeSnapshot for the row that every replica derives itself.
func encodeStoredSnapshot(state *State) []byte {
	stored := *state
	if !state.AllowsFormat(model.FormatVersion5) {
		stored.Expiry = Expiry{}
	}
	return encodeSnapshot(&stored)
}

// getVersion4Expiry returns the value of clusterRecord.Version4Expiry.
func (s *State) getVersion4Expiry() *Expiry {
	if s.AllowsFormat(model.FormatVersion5) || len(s.Expiry.Gaps) == 0 {
		return nil
	}
	return new(s.Expiry)
}

// restoreExpiry completes a new leader's clone of the committed state.
func (r *clusterRecord) restoreExpiry(state *State) {
	if r.Version4Expiry != nil && !state.AllowsFormat(model.FormatVersion5) && len(state.Expiry.Gaps) == 0 {
		state.Expiry = *r.Version4Expiry
	}
}
