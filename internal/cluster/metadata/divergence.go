package metadata

import (
	"fmt"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Nodes can run a history that the cluster does not continue: old disks that have restarted together while they were
// cut off, or a majority that was declared lost. While their logs reach back to the divergence, they resend them, and
// old disks then rejoin. Afterwards only their shards have those traces, and rejoining would delete them. So a node
// checks each newer record before it adopts it, and otherwise stops until it is restored or emptied.

// getLogStart returns an arrival time from which no log is released. It is a window before that of GetBodyWatermark, so
// the record is stored first.
func getLogStart(state *state.State) model.Time { return state.Cursor.Add(-state.Settings.Lookback) }

// countReleasedTerms returns the number of terms whose first logs may be released. The stored record keeps it current.
func (r *clusterRecord) countReleasedTerms() (count int) {
	for _, term := range r.Configuration.Terms {
		if term.Time < r.LogStart {
			count++
		}
	}
	return count
}

// hasReleasedLogsOutside reports whether the history of r, in which self runs, has released logs that cluster lacks.
func (r *clusterRecord) hasReleasedLogsOutside(cluster *clusterRecord, self state.Replica) bool {
	// A forced recovery has marked what it lacks, and needs the replicas of the nodes that it has kept.
	isSurvivor := countRecoveries(cluster.Version) != countRecoveries(r.Version) &&
		!slices.Contains(cluster.Configuration.Removed, self)
	end := state.FindCommonEnd(r.Configuration.Terms, cluster.Configuration.Terms)
	return cluster.Version > r.Version && !isSurvivor && end.LastStreamID != state.NoDivergence && end.Time < r.LogStart
}

// checkDivergence returns a *RemovalError if this node must not follow cluster.
func (s *Service) checkDivergence(cluster *clusterRecord) error {
	self := s.config.Self.GetReplica()
	// After a restart, the local replica has a later LogStart than the stored record.
	if !s.record.Load().hasReleasedLogsOutside(cluster, self) &&
		!newClusterRecord(s.getStoredState()).hasReleasedLogsOutside(cluster, self) {
		return nil
	}
	return s.newDivergenceError(cluster)
}

func (s *Service) newDivergenceError(cluster *clusterRecord) error {
	return &RemovalError{
		Cluster: Incarnation{s.getIncarnationID(), cluster.buildState()}, record: cluster,
		reason: fmt.Sprintf("this node has stored records in a history that the cluster at %v lacks, so it keeps its "+
			"data directory: to read them, run `flowdedup restore` on the nodes of that history and start them as a "+
			"separate cluster; to rejoin, empty the directory", state.ListAddresses(cluster.Members)),
	}
}
