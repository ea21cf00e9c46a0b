package control

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// BuildMigratedState returns the version that follows state, which has format version 3 or 4. Such a cluster
// has stored its Expiry outside the state. storedExpiry is that value, or nil.
func BuildMigratedState(state *state.State, storedExpiry *state.Expiry) *state.State {
	next := state.Clone()
	next.Version++
	if storedExpiry != nil && len(next.Expiry.Gaps) == 0 {
		next.Expiry = *storedExpiry
	}
	next.Version5From = state.Settings.GetEpochStart(state.Frontier + 1)
	if !state.AllowsFormat(model.FormatVersion4) {
		next.Version4From = next.Version5From
	}
	setFormatVersion(next, model.LatestFormatVersion)
	// These versions do not record every refusal, so one may have torn any trace that is open at the frontier.
	from := state.GetFinalRefusalsEnd()
	addRefusal(next, state, model.TimeRange{From: from, To: max(state.Time, from) + 1})
	return next
}
