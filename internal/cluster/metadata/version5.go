package metadata

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// allowsReferrals reports whether every member reads heartbeatResponse.Source and serves memberDeltasMethod.
func allowsReferrals(current *state.State) bool { return current.AllowsFormat(model.FormatVersion6) }
