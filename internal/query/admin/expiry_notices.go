package admin

import (
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/query/api"
)

// minNoticedClockError is the lead of cluster time over most wall clocks from which the status names it.
const minNoticedClockError = time.Minute

// listExpiryNotices describes why buckets are kept for longer than the retention, or have times in the future.
func listExpiryNotices(cluster *state.ClusterStatus, state *state.State) (notices []api.Problem) {
	if retention := state.GetEffectiveRetention(); retention != state.Limits.Retention {
		notices = append(notices, api.Problem{
			Description: fmt.Sprintf("The cluster was restored or stopped at %s, so a node's retention option of %v "+
				"applies until the earlier buckets have expired.", state.Expiry.RestoredBefore, retention),
			Remedy: fmt.Sprintf("To delete them now, run `flowdedup config set --retention %v`.", state.Limits.Retention),
		})
	}
	var skews []time.Duration
	for _, node := range cluster.Nodes {
		skews = append(skews, node.ClockSkew)
	}
	slices.Sort(skews)
	if len(skews) > 0 && -skews[len(skews)/2] >= minNoticedClockError {
		notices = append(notices, api.Problem{
			Description: fmt.Sprintf("Cluster time is %v ahead of most wall clocks.", -skews[len(skews)/2].Round(time.Second)),
			Remedy: "Correct the clocks if they are wrong. Otherwise cluster time returns by 1% of the elapsed time, " +
				"and no bucket expires early.",
		})
	}
	return notices
}
