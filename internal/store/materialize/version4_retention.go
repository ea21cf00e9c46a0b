package materialize

import (
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
)

// version4ExpiryDelay lets a cluster that starts on an earlier release's data reach format version 5, and its nodes
// apply their options, before anything expires.
const version4ExpiryDelay = time.Minute

// getVersion4Horizon replaces the horizon that the metadata has from format version 5 on. The time and the retention
// are of one committed version, so neither a stale state nor this node's clock expires a bucket early.
func getVersion4Horizon(state *metadata.State, leadershipDuration time.Duration) model.Time {
	if leadershipDuration < version4ExpiryDelay {
		return 0
	}
	return state.GetRetentionStart()
}
